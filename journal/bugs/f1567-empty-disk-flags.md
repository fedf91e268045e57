# F1567, F1632: `deploy` ignored an empty `--journal-disk` or `--metadata-disk`

- **Found by** a model-run test of the operator's tools (F1567), and one of its first fix (F1632).
- **Symptom.** F1567: the files kept the directory of the earlier run, so after a restart no storage node started, or all metadata servers were on empty disks.
  F1632: an empty flag, as from an unset variable, dropped a `metadata_disk` that hosts had kept from their lines. The original command did not bring it back, and a restart was an outage.
- **Cause.** An empty option meant an omitted one, which keeps the directory of the node's file. The first fix dropped every directory that no line named.
- **Fix.** An empty value drops only the directory that the flag has in `flags.json`, except where a host's line names one.
- **Tests.** `TestEmptyDiskFlagDropsTheDiskOfAnEarlierRun`, `TestEmptyDiskFlagKeepsADiskThatItHasNotSet`.
- **Cost.** If an earlier release has already stored and ignored the empty value, pass the directory once more before you clear it.
