# F140: `release-quarantine` failed while the root had no leader

- **Found by** a model-run test, once, directly after a restore.
- **Cause.** The command made each of its calls once. Why that root had no leader was not traced.
- **Fix.** It repeats its checks and the release for up to 2 minutes of unavailability, as a change of settings does, [once it has reached the root](f224-commands-span-a-restore.md). A release whose reply was lost counts as a success.
- **Cost.** The command takes that long to fail on a cluster that goes down meanwhile.
- **Test.** `TestReleaseOutlastsAnOutageOfTheRoot`.
