# F165: an upload was completed with a part whose nodes had empty disks

- **Found by** a model-run test of multipart uploads.
- **Symptom.** After 4 nodes of a part had been replaced, ListParts listed it, the completion got 200, and the object was unreadable.
- **Cause.** The checks of [F25](f25-completion-with-lost-part.md) and [F108](f108-undecodable-part.md) knew only losses that the volume's record lists, and not the states of its nodes.
- **Fix.** A part is also lost if the shards outside lost and replaced nodes cannot decode it. Nodes that are only down still count, because `InvalidPart` makes most clients abandon the upload.
- **Cost.** The final answer was wrong for lost nodes that may return; see [F198](f198-invalid-part-during-outage.md).
- **Tests.** `TestPartOnGoneNodesIsNeitherListedNorCompleted`, `TestExtentIsGoneOnlyWithMoreGoneNodesThanParities`.
