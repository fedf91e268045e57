# F312: an intact part counted as lost while renamed nodes had the names of its nodes

- **Found by** a model-run test of the fix of [F294](f294-renamed-node-replaces-voter.md).
- **Symptom.** Two groups of nodes exchanged their addresses and `deploy` names, and one started late. Meanwhile ListParts omitted an intact part, and a completion got `InvalidPart`.
- **Cause.** `IsExtentGone` took every replaced node for a final loss, also one that had only lost its name to a known node.
- **Fix.** A replaced node that may return with its disk counts as lost there, so the completion gets 503.
- **Cost.** If such nodes never return, or were replaced while draining, a completion that needs them gets 503 until the part is sent again or the upload is aborted.
- **Test.** `TestExtentMayRecoverWhileReplacedNodesMayReturnWithTheirDisks`, which failed before.
