# F147: a repeated restore gave one node two slots, which blocked the repair

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A repair in a quarantine had exchanged the slots of two nodes, and a second restore missed one of them. The volume stayed at tolerance 1, and 2 stopped nodes made 11 of 30 objects unreadable.
- **Cause.** The restore chose each slot's node independently. The placement of a repair refuses kept slots that share a node, and a relocation waits for the repair.
  Slots on the restore's placeholder node blocked a partial repair in the same way. A relocation also ignored shared slots while their volume was rack tolerant.
- **Fix.** The restore gives a node one slot per stripe, and lists its other files as retiring. A repair places its slots as if repeated nodes were distinct, and a relocation then separates them. That also heals existing volumes.
- **Cost.** The slot of such a file is rebuilt.
- **Tests.** `TestInferredSlotsOfAStripeHaveDistinctNodes`, `TestRepairProceedsBesideSlotsThatShareANode`, `TestSlotsOfOneLostNodeAreRepairedAsFarAsNodesAreFree`.
