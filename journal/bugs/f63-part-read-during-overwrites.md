# F63: a GET with `partNumber` or `If-Range` got 503 while its key was overwritten

**Found by** two model-run tests, of S3 semantics and of moves.

**Symptom.** With 4 writers, 16% of such reads failed with "was overwritten 8 times". With `gc`, they and GetObjectAttributes also failed with "has been freed".

**Cause.** The read chose its bytes from one lookup and needed a second one to find the same content. Parts came from a third call.

**Fix.** A lookup returns the selected parts from its own snapshot, and the read chooses its range from the version that it has found.

**Other loops with a fixed count.** Opening a download now counts attempts per content, so only a content that keeps failing ends it. For buckets
see [F67](f67-concurrent-configuration.md). Two counts stay, because other clients cannot use them up: 8 reads of one extent, each after its volume has
changed, and 32 placements of one row, each after a node has failed.

**Cost.** None; such reads make fewer calls.

**Test.** `TestConcurrentRequestsAreNotRefused/PartReadDuringOverwrites` overwrites the key after every lookup.
