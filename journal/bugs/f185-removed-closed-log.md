# F185: a removed closed log went unnoticed

- **Found by** a model-run test of the fix of [F148](f148-removed-metadata-log.md).
- **Symptom.** After old `*.log` files were deleted on all running servers, each refused its next start.
- **Cause.** Pebble keeps closed logs until their memtables are flushed, and only the open one was checked.
- **Fix.** Each sync also checks the closed logs, and flushes if one is missing, replaced or truncated.
- **Cost.** One `stat` per closed log and sync.
- **Test.** `TestRestartSucceedsAfterRemovalOfAClosedLog`.
