# F1240: keys that the source hides from its listings

- **Found by** a model-run test of imports: `f1240_import_misses_minio_keys_below_an_object.py`. The keys of SeaweedFS were its lead.
- **Symptom.** Both commands exit with 0 without MinIO's `host1/...` beside the key `host1`, or SeaweedFS's keys in `x.versions/` and `.uploads/`.
- **Cause.** MinIO does not descend into the directory of an object. SeaweedFS reserves those names, but accepts and serves such keys.
- **Tried.** With MinIO of 2025-01-20, with and without versioning: ListObjects, ListObjectsV2 and ListObjectVersions, with and without a delimiter, for the prefixes `host1`, `host1/`, `host1/s`, `host1//` and `/host1/`; `start-after` within the directory; another delimiter; `max-keys=1`. None returns a key or common prefix below `host1/`. Only a prefix with a complete further directory does. With SeaweedFS 4.18, ListObjectVersions never returns those keys, and ListObjectsV2 only for a prefix that goes beyond the directory, whose name no listing has.
- **Result.** A limit in `docs/guide/import.md`. Each listing that can be derived from the listed names is that of a bucket without those keys, so a command would have to guess their names.
- **Rejected.** MinIO's counts of usage: they are no part of S3, need an administrator's key, and lag.

An independent model-run review found that the argument holds for MinIO and for `*.versions`. It does not for `.uploads` of SeaweedFS: the prefix `DIRECTORY/.uploads/` with one more character lists its keys. The import does not try that.
