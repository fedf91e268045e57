# F790, F1053: an import committed damaged bytes

**Found by** a model-run test with a mock (`import_skips_the_etag_check_after_one_503.py`). F1053 was a lead from reading, and part of L22.

**How it showed.** After one 503 for the size of a part, a damaged object was committed, and an intact one lost its parts (F790). A copy that failed its read-back stayed, and the next run counted it as present (F1053).

**Cause.** Every error meant that the source does not tell its parts. The read-back followed the commit.

**Fix.** Only 400, 405, 416 and 501 mean that. Other errors are retried or fail the key. Likewise, a 404 means an absent setting, tag or lock only if it has an S3 code that concerns neither the bucket nor the version.
Without a usable ETag, the source is read twice, and both digests and the target's must agree before the commit.

**Rejected.** Deleting a copy that differs: it may be locked, and the command may stop first.

**Test.** `TestImportChecksBytesBeforeCommit`.

**Cost.** None: the read-back read the source again too, and the target.
