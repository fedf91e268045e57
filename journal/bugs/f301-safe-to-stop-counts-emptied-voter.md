# F301: on over 64 nodes, `node safe-to-stop` counted an emptied voter

- **Found by** a model-run test of the fix of [F289](f289-healthy-before-any-snapshot.md).
- **Symptom.** One of 8 metadata servers was killed and emptied just before the command, and started during it. The command allowed the stop of 3 other voters while that server had 1 of 5 snapshots.
- **Cause.** `checkStop` asked for a report with a `maxAge` of a minute. With delegates, a reply from up to 2 s before the request then counts, here that of the killed process.
  The node was down under the report's map, so it was not listed as silent, and up in the client's later map. `node maintenance start` uses the same check.
- **Fix.** `maxAge` is the time since the check began, as in `wait healthy`.
- **Other callers.** The checks of `node drain` and `node remove`, `status` and `declare-lost` pass 0. The dashboard and the shell completion only display.
  The checks that end `gc --wait` and `convert --wait` pass a minute, but read neither of the results that depend on it: the silent or restarted nodes, and the current voters.
- **Cost.** None known: the check's own probes follow its start. No format or protocol changes.
- **Test.** `TestStopCheckAcceptsNoReplyFromBeforeItsStart`, which failed before.
