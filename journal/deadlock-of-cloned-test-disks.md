# A deadlock in tests that clone a running disk

- **Found by** a model's repeated runs of `internal/tablet` under load. One of about 25 hung in `TestCrashDuringManifestRotationOpensWithAllSyncedKeys`.
- **Cause.** `MemFS.ReuseForWrite` of Pebble 2.1.7 holds a read lock and calls `Rename`, which takes it again. A `CrashClone` between the two blocks both. Servers do not use `MemFS`.
- **Fix.** Those tests use `vfstest.CloneSafeFS`, which renames and opens in two steps.
- **The same mistake** is in `Lock` and `Link`, but not in `RemoveAll`. Those two cannot be split, so a mutex excludes them from `vfstest.CrashClone`. Without it `TestNestedOperationsDoNotDeadlockWithCrashClone` hangs.
