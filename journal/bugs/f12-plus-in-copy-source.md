# F12: `+` in a copy source was not read as a space

**Found by** a model-run test of real clients.

**Symptom.** `s5cmd mv 'report 2026.txt'` got 404. If `report+2026.txt` existed, it copied that object, deleted the source and exited with 0.

**Cause.** s5cmd encodes `x-amz-copy-source` like a query, with `+` for a space. The gateway decoded it like a path. CI moved only keys
without such characters.

**Fix.** The source is decoded like a query. Trying both forms was rejected, because it copies the wrong object whenever the right one is absent.

**Cost.** A client that sends a plus sign unencoded now names a key with a space. minio-go, rclone, s5cmd and the AWS CLI all send `%2B`. Nothing was run against AWS.

**Tests.** `TestPlusSignInCopySourceIsASpace`. `TestBackupClients` backs up and restores five keys that differ only in spaces, plus signs and their
encodings with all four clients, and moves them on the server with the three that can.
