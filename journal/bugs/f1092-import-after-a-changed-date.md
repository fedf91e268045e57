# F1092: an import never succeeds again once SeaweedFS has changed a version's lock (open)

- **Found by** a model-run test of imports, `import_fails_after_seaweedfs_extends_a_lock.py`, which is now in `test/openbugs`.
- **Cause.** SeaweedFS sets `LastModified` when a lock changes. `planKey` compares whole versions, so it counts that one as missing, and its PUT gets 412 before the key's later versions and locks are copied.
- **State.** Not attempted. The command exits with 1 and names the key.
