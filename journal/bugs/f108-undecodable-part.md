# F108: an upload was completed with an undecodable part

- **Found by** a model-run test of the fix of F6.
- **Symptom.** `status` reported an undecodable block, `object damaged --unreadable` listed nothing, and a completion with that part got 200 for an unreadable object.
- **Cause.** The check of [F25](f25-completion-with-lost-part.md) knew only the rows that a restore has lost, and the listing scanned only versions.
- **Fix.** ListParts and completions also treat a part with an undecodable block as lost. `object damaged` lists unfinished uploads with their IDs.
- **Cost.** Both calls read the extents of their parts and the records of those volumes. These reads are no conditions of the transaction, or a wave could starve a large completion.
- **Tests.** `TestUndecodablePartIsNeitherListedNorCompleted`, `TestContentScanIncludesUnfinishedUploads`.
