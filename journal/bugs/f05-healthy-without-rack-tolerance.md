# F5: the cluster was healthy while data had lost its rack tolerance

**Found by** a model-run test of operator procedures. `wait healthy` returned with all bytes not rack tolerant, and one rack's loss then made up to 32 of 32 objects unreadable.

**Cause.** The repair backlog followed from a volume's next step. A relocation counted only from its Begin, and not during the seal, its delay and the audit before that. Nothing reported data that could not be relocated.

**Fix.** The backlog asks the state machine whether a relocation is possible, whatever the next step is. The index decides that again when free space changes. A relocation now precedes a conversion, which can be queued for days.
Bytes that cannot be relocated get a warning and an alert. They are no problem, because `wait healthy` would then never return on a cluster with too few racks.

**Cost.** A volume that awaits both a relocation and a merge may be relocated twice. A cluster with too few racks has a permanent warning.

**Test.** `TestRepairBacklogHasVolumeWhoseRelocationIsPossible` in `internal/control/controller`.
