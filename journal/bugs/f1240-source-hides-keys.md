# F1240: keys that the source hides from its listings

- **Found by** a model-run test of imports: `f1240_import_misses_minio_keys_below_an_object.py`. The keys of SeaweedFS were its lead.
- **Symptom.** Both commands exit with 0 without MinIO's `host1/...` beside the key `host1`, or SeaweedFS's keys in `x.versions/` and `.uploads/`.
- **Cause.** MinIO does not descend into the directory of an object. SeaweedFS reserves those names, but accepts and serves such keys.
- **Tried.** With MinIO of 2025-01-20, with and without versioning: ListObjects, ListObjectsV2 and ListObjectVersions, with and without a delimiter, for the prefixes `host1`, `host1/`, `host1/s`, `host1//` and `/host1/`; `start-after` within the directory; another delimiter; `max-keys=1`. None returns a key or common prefix below `host1/`. Only a prefix with a complete further directory does. With SeaweedFS 4.18, ListObjectVersions never returns those keys, and ListObjectsV2 only for a prefix that goes beyond the directory, whose name no listing has.
- **First result.** A limit in `docs/guide/import.md`. Each listing that can be derived from the listed names is that of a bucket without those keys, so a command would have to guess their names.
- **Rejected.** MinIO's counts of usage: they are no part of S3, need an administrator's key, and lag.

An independent model-run review found that the argument holds for MinIO and for `*.versions`. It does not for `.uploads` of SeaweedFS: the prefix `DIRECTORY/.uploads/` with one more character lists its keys.

## What a listing can reveal

| Keys | The request that shows them | Now |
|---|---|---|
| SeaweedFS, `D/.uploads/...` | ListObjectsV2 with a `start-after` within that directory. A HEAD of `D/.uploads/` shows whether it exists | Copied. With versioning they are named, and the command fails, because ListObjectVersions never has them |
| SeaweedFS, `D/x.versions/...` | The same, if the name `x` is known | As above with `--prefix D/x.versions/`. Otherwise open |
| MinIO, `K/...` beside the keys `K` and `K/` | A prefix with the first characters of the name | `K/` is named, and the command fails |
| MinIO, `K/...` beside `K` alone | None without the whole key, or the whole name of a further directory | Open |
| versitygw 1.8, `D/.sgwtmp` and `D/.sgwtmp/...` | The same ([F1648](f1648-import-misses-sgwtmp.md)) | Open |

- **Fix.** A last pass, `directoryWalk`, lists the source with a delimiter, and asks each directory for its `.uploads`. It omits the directories of multipart uploads. It ends at the first directory that has keys and fails a HEAD, because that store has no real directories. The `Server` header was rejected for that decision, because a proxy can replace it.
- **What failed.** A `start-after` that equals the prefix: with a delimiter, SeaweedFS removes its final slash. The prefix and the byte 1: `rclone serve s3` repeats that byte as invalid XML, so an import with `--prefix x.versions/` failed. The prefix and a space skipped keys (F1602).
- **Rejected.** Copying the keys below MinIO's `K/`. The listing stops at the file `xl.meta`, so each prefix of that name must be extended by every character, which takes about 700 requests per directory. `K/.` is refused, so names that begin with a dot would need all of Unicode. The command therefore also fails if nothing is hidden there.
- **Why the rest is open.** MinIO's walk returns before it reads a base directory that has `xl.meta`, unless the key `K/` exists, and it never descends into an object. SeaweedFS skips `*.versions` without counting it, and its continuation token is the last entry that it counted. So no response has those names. `IsTruncated` can show a hidden entry only directly after a listed one. The expected failure `f1240_import_misses_keys_that_no_listing_names.py` compares 936 listings of MinIO before and after it writes such a key, and finds them equal.
- **Tests.** `TestImportFindsKeysThatRecursiveListingsHide`. With SeaweedFS 4.18, the import missed 1,106 of 2,206 keys without the pass, and none with it.
- **Cost.** A repeated import of 3,000 keys, with all processes on two cores, three alternating runs each. The first import took 13 s, and 20 s in the first row.

| Source | Keys per directory | Before | After |
|---|---|---|---|
| SeaweedFS | 1 | 2.1 to 2.3 s | 7.0 to 7.7 s |
| SeaweedFS | 100 | 1.0 to 1.1 s | 1.2 to 1.3 s |
| MinIO | 1 | 0.88 to 0.93 s | 0.95 to 1.01 s |
| MinIO | 100 | 0.65 to 0.76 s | 0.75 to 0.88 s |

A bucket without a slash in its keys, or with a key for each directory, is listed once more in any store.
