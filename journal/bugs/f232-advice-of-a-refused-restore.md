# F232: a refused restore advised emptying the servers of another

- **Found by** a model's reading of the fix of [F217](f217-wrong-errors-during-a-restore.md), and reproduced with separate processes.
- **Symptom.** A restore that began just after another one advised moving `metadata/` away. That would discard the restored metadata and every write since.
- **Cause.** F217 changed only the errors after a restore's first claim. The inspection before it passed on each server's advice unchanged.
- **Fix.** That error now ends with "unless another restore is running or has just succeeded". It has no cost.
- **Test.** `TestRefusedRestoreWarnsOfAnotherRestore` failed without the fix.
