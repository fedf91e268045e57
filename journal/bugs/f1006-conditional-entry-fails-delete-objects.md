# F1006: one conditional entry failed a whole DeleteObjects request

- **Found by** a model-run test of the S3 API, `conditional_entry_fails_whole_delete_objects.py`.
- **How it showed.** An entry with an ETag, on a key that the caller may not read, gave a 403 for the request.
- **Cause.** The right `read` was checked for all entries at once, apart from the other rights.
- **Fix.** `authorizeDeletion` checks it for each entry.
- **Test.** `TestConditionalEntryWithoutTheRightToReadFailsAlone`. It replaces a case of `TestOperationsNeedTheirRights` that required the 403, and still requires `AccessDenied` and an unchanged object, now for each kind of condition.
- **Cost.** None.
