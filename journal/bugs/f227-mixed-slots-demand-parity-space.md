# F227: a lost parity slot made each data slot demand room for parity

- **Found by** a model-run test of the fix of [F203](f203-relocation-demands-parity-space.md).
- **Symptom.** A 6+3 volume lost a data node and a parity node. One spare node had room for a parity slot, and two for a data slot.
  The repair gave the large node the data slot, and the parity stayed unrepaired. A drain of both nodes was refused.
- **Cause.** `replaceSlots` offered the smaller nodes only if no parity slot was empty.
- **Fix.** A second attempt gives the empty parity slots to nodes with room for them, and then places the data slots on any node with room for the largest one.
  That includes a data slot that an earlier repair has put on the large node. The result is used only if each node has room for all of its new slots.
- **Cost.** A second placement for each volume that cannot be placed. The parity nodes are chosen greedily, without regard to cohorts, so a drain can miss a placement that exists.
- **Test.** `TestDataAndParitySlotsMoveToNodesOfDifferentSizes`.
