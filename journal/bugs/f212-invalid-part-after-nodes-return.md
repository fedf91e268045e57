# F212: a completion got `InvalidPart` just after lost nodes had returned

- **Found by** a model-run test of the fix of [F198](f198-invalid-part-during-outage.md).
- **Symptom.** A part had a corrupt chunk beside 3 lost nodes. Between their return and the decoding of its blocks, ListParts omitted it, and a completion got the final answer `InvalidPart`. Later the same completion succeeded.
- **Cause.** An undecodable block counted as final once no node of its volume was in the state `lost`. That also held for a node that was down or in maintenance.
- **Fix.** It is final only if no node of the volume is down or lost, no shard awaits its audit, and the present sources have failed on all listed blocks. The last is the condition on which the Decode step ends, and both use one function.
- **Cost.** A part that is lost for good is listed, and gets 503, whenever its volume is in one of those states, as for a moment after each scrub.
- **Test.** `TestUndecodableExtentMayRecoverUntilAllItsSourcesHaveFailed` fails without the fix.
