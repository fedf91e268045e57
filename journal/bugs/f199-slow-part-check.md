# F199: the part check of a very large completion exceeded its deadline

- **Found by** a model-run measurement: 1.1 s per 400,000 extents, which extrapolates to the 10 s of an attempt near 40 TB. No upload of that size has run.
- **Cause.** The check of [F108](f108-undecodable-part.md) read every extent of every part.
- **Fix.** After 4,096 extents it reads the tablet's volumes once. It lists their lost and undecodable rows, or all rows of a volume with too many gone nodes, and the member records of those rows lead to the upload's extents in them. It reads no other extent.
  A first version ended early only if no volume had such a row.
- **Cost.** For uploads from about 50 GB, that scan, and up to 262,144 row and member records while data is unreadable.
- **The limit.** All extents are read if the unreadable data takes more records than that, as a full volume of small objects on gone nodes does, or until the first packing pass has indexed the members of a new, upgraded or restored tablet.
  No record maps a part to its volumes, and adding one changes the format. Omitting the check could complete an unreadable object.
  Unreadable data needs more faults than the tolerance, and the timeout loses nothing, so the guarantees state it as a limit.
- **Tests.** `TestPartCheckIgnoresUnrelatedUnreadableVolume` and the two `TestPartCheckFinds...ByItsMembers` fail with the first version. `TestPartCheckFindsGonePartBesideUnreadableVolumeWithManyMembers` covers the full scan.
