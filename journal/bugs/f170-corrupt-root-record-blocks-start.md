# F170: a corrupt `root-record` kept its node from starting

- **Found by** a model's reading of the code.
- **Symptom.** The server exited with "the checksum is wrong" until an operator deleted the file.
- **Cause.** The start treated that file as irreplaceable, although the root's probes can replace it.
- **Fix.** The node starts. Treating the file as absent would be unsafe (K3), so the node refuses to answer as a witness until it has a record.
  A metadata server without its witnesses counts no silent member of the root as lost until it has a map, or an operator declares the loss. An unknown format still stops the node.
- **Tests.** `TestNodesReplaceTheirCorruptRootRecords`, `TestServerThatHasLostItsWitnessesKnowsNoMembershipOfTheRoot`.
