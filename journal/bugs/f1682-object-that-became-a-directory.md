# F1682: an import missed an object that had become a directory

**Found by** a model-run test of the fix of F1647, with SeaweedFS 4.18.

**How it showed.** `import` and `--verify` exited with 0 without the key `reports/2026`, which the source served beside `reports/2026/summary`.

**Cause.** That store turns the object's entry into a directory. It lists that as the key `K/` only if it has stored a content type, which it does not for `application/octet-stream`. The walk checked the ETag only of directories named `.uploads`.

**Fix.** If the HEAD of any subdirectory has an object's ETag, and its key is neither in the cluster nor has failed once the walk has visited it, both commands fail that key.

**Open.** An empty object with a content type is copied as `K/`. Its listing entry, and the status, ETag, size and type of its HEAD, are those of a directory marker with that type, so a report would also fail the markers. `f1682_import_takes_an_empty_object_for_a_marker.py` in `test/openbugs` shows that.
A test of the fix saw three more cases that exit with 0, and wrote no script for them: the marker `K/` is written after `K` and `K/x`; `K` or `.uploads` has a subdirectory with the probe's name `absent`; and `K` ends in `.versions`.

**Test.** The scenario "listed directory that is an object" of `TestImportFindsKeysThatRecursiveListingsHide`. The original script passes.

**Cost.** One listing of the cluster for each directory marker that the walk visits. The report stays as long as the source has the object.
