# F811: commands succeeded although their output was lost

- **Found by** a model-run test of the manual: `lost_secret_of_new_key_exits_with_zero.py`.
- **Symptom.** `key create > acme.env` on a full disk exited with 0, and left a valid key whose secret nobody had.
- **Cause.** The functions that print text return no error.
- **Fix.** Standard output keeps its first error, which fails any command. A secret is synced if it goes to a file. If that fails, `key create` revokes its key, and `init` initializes nothing.
- **Cost.** None.
- **Test.** `TestFailedOutputFailsTheCommand`, `TestKeyWhoseSecretCannotBeWrittenIsRevoked`.
