# F813: `deploy` took typing errors for disks

- **Found by** a model-run test of input files: `deploy_takes_typing_errors_for_disks.py`.
- **Symptom.** `disks=/mnt/a,/mnt/b,rack=r1` gave a third node on the system disk, and no rack.
- **Cause.** Each of those texts is a valid path.
- **Fix.** A directory that looks like a field, a list with colons, an item of `disk_cohorts` or a range is refused, and so is a bare name among absolute paths. `--metadata-disk` and `--journal-disk` get the same check.
- **Cost.** A directory that really has such a name needs a final slash.
- **Test.** `TestParseHostsNamesTheCause`, `TestParseHostsAcceptsUnusualDisks`.
