# F38: concurrent `settings` commands reverted each other

- **Found by** a model-run test of operators' procedures.
- **Symptom.** Both exited with 0, and one value was lost.
- **Cause.** The command read all settings and wrote all back.
- **Fix.** The root compares them with those that the command has read, and the command repeats its change after a conflict.
- **Cost.** None.
- **Test.** `TestConcurrentChangesOfSettingsKeepEachOther`.
