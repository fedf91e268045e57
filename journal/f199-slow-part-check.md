# F199: the part check of a very large completion exceeded its deadline (partly fixed)

- **Found by** a model-run measurement: 1.1 s per 400,000 extents, which extrapolates to the 10 s of an attempt near 40 TB. No upload of that size has run.
- **Cause.** The check of [F108](f108-undecodable-part.md) read every extent of every part.
- **Fix.** After 4,096 extents it reads the tablet's volumes once, and ends if none can hold an unreadable row.
- **Cost.** That scan, for uploads from about 50 GB.
- **Still open.** While a volume of the tablet has unreadable data, all extents are read, because no record maps a part to its volumes. Omitting the check could complete an unreadable object.
- **Tests.** `TestPartCheckReadsBoundedExtentsUnlessAVolumeIsUnreadable`. `TestPartCheckIgnoresUnrelatedUnreadableVolume` is expected to fail.
