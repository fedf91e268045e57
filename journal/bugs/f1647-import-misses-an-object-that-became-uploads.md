# F1647: an import missed an object that is also the directory `.uploads`

**Found by** a model-run test of the fix of F1240, with SeaweedFS 4.18.

**How it showed.** Exit code 0 without the key `d/.uploads` beside `d/.uploads/file`, or without the marker `d/.uploads/`.

**Cause.** That store keeps such an object in the directory's entry, which no listing has. The walk visited only the entries within the directory.

**Fix.** If a HEAD finds a `.uploads` that its parent's listing omits, and its ETag is not that of a plain directory, which ends with `-0`, both commands fail that key. With a `--prefix` of exactly that directory, its marker is not checked.

**Rejected.** Copying it: the HEAD succeeds only with the final slash, for either key, so the name would be a guess.

**Tests.** Two scenarios of `TestImportFindsKeysThatRecursiveListingsHide`.

**Cost.** One HEAD request for each hidden directory, and another if it is an object. The report stays as long as the source has the object.
