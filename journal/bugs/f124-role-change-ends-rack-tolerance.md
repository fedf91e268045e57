# F124: a node that lost its storage role ended the rack tolerance of writes

- **Found by** a model-run test of F107's fix.
- **Symptom.** A host of a rack with 3 nodes was deployed again as a gateway, without a drain. The next rack's loss took 10 of 16 new 12+3 objects.
- **Cause.** The required failure domain followed from the nodes with the storage role, and a registration changes roles without a check.
- **Fix.** The node's record notes the lost role (records format 3), and the node counts like a lost one: writes are narrowed, and its drain or removal needs a replacement first.
  A namesake that replaces it with an empty directory inherits that note.
  Refusing the registration was not chosen, because the host's other roles would stop too.
- **Cost.** Writes take the space of 6+3 until a node is added.
- **Test.** `TestLossOfStorageRoleKeepsTheRequiredRackTolerance`, which failed before.
