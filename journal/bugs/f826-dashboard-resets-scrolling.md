# F826: each poll reset a table's scroll position, and a long name hid its figures

- **Found by** a model that watched the dashboard at a width of 390 px.
- **Cause.** A poll replaced each section with its scroll container. Cells never broke a word.
- **Fix.** The container stays in the document, and only its table is replaced. A cell takes at most 40% of the viewport.
- **Rejected.** Copying `scrollLeft` to a new container would remove the element under a drag in progress.
- **Test.** `TestDashboardKeepsScrollPositionsAndWrapsLongNames`.
- **Cost.** None.
