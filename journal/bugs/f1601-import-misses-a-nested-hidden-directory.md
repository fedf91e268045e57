# F1601: an import missed a hidden directory within another

**Found by** a model-run import of random trees from SeaweedFS 4.18.

**How it showed.** Exit code 0 without the key `b/.uploads/.uploads/zz`.

**Cause.** The walk of F1240's fix ended in a directory named `.uploads` without listed entries, so that a store which answers a HEAD of any directory could not make it endless. But the only entry may be hidden too.

**Fix.** It ends there only if a HEAD also finds a subdirectory that the empty listing rules out.

**Tests.** Two scenarios of `TestImportFindsKeysThatRecursiveListingsHide`.

**Cost.** One or two HEAD requests for each empty directory of that name.
