# F1646: an import took a UUID in `.uploads` for a multipart upload

**Found by** a model-run test of the fix of F1240, with SeaweedFS 4.18.

**How it showed.** Exit code 0 without the key `.uploads/UUID/photo.jpg`.

**Cause.** The walk omits the directories of multipart uploads, and took each name of 36 or more hexadecimal digits, dashes and underscores for one.

**Fix.** It omits only names of the form of that store's upload IDs: 40 hexadecimal digits, an underscore, and 32 more. A client's keys below such a name remain with [F1240](f1240-source-hides-keys.md).

**Test.** A scenario of `TestImportFindsKeysThatRecursiveListingsHide`.

**Cost.** If a release of SeaweedFS has upload IDs of another form, the parts of its unfinished uploads are treated as keys.
