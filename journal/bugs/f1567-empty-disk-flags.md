# F1567: `deploy` ignored an empty `--journal-disk` or `--metadata-disk`

- **Found by** a model-run test of the operator's tools.
- **Symptom.** The files kept the directory of the earlier run, so after a restart no storage node started, or all metadata servers were on empty disks.
- **Cause.** An empty option meant an omitted one, which keeps the directory of the node's file.
- **Fix.** An empty value on the command line drops that directory, except where a host's line names one. An empty value in `flags.json` does not: an earlier release has stored and ignored it, and the nodes may use the directory.
- **Test.** `TestEmptyDiskFlagDropsTheDiskOfAnEarlierRun`.
- **Cost.** A script that always passes the empty flag now also drops a directory that no flag or line names any more. `deploy` reports that.
