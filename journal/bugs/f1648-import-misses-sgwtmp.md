# F1648: an import misses the keys that versitygw hides as `.sgwtmp`

**Found by** a model-run test of the fix of F1240, with versitygw 1.8.0. Release 1.12 is not affected.

**How it shows.** Exit code 0 without `d/.sgwtmp/file` and `e/.sgwtmp`, which the source serves.

**Cause.** That release skips the name of its temporary directory at every depth of a listing.

**Tried.** ListObjects, ListObjectsV2 and ListObjectVersions, with a delimiter or a marker within the directory, for the prefixes from `d/` to the whole key. None has `d/.sgwtmp/file`, and a HEAD of `d/.sgwtmp/` gets 404. Only a prefix with a complete further directory lists keys. A HEAD finds `e/.sgwtmp`, but that would take a request for each directory of every such source, and find no other key.

**Open**, as a case of [F1240](f1240-source-hides-keys.md), whose expected failure stands for it.
