# F103: one slow disk held all repair workers

**Found by** a model-run test of repair.

**Symptom.** One disk took 3 s per operation, too little to count as failed. A node died in its cohort, and one in another cohort. After 60 s, over half of the other cohort's repairs had not begun.

**Cause.** A tablet has one pool of workers per class. Workers on the slow node outlasted the others, and so accumulated until they held the whole pool. The pools of conversions, audits and punches had the same mistake.

**Fix.** A node is congested if workers older than 5 s that use it hold more than half of a pool. The workers on congested nodes count only against the volumes that use one of them too.
The rule needs no verdict on which node is slow. Admitting a volume that avoids only some congested nodes was rejected: in a small cohort nearly every volume does, so the limit would not hold without any fault.

**Cost, and what remains.** A pool can have four times its usual workers. In a cohort of under about 30 nodes most nodes count as congested,
so its few volumes without the slow node keep their place in the queue.

**Test.** `TestWorkersOnASlowNodeBlockNoOtherRepair`.

**The slow node's name.** A node samples the age of its oldest disk call once a second, and `status` warns if over a third of the recent samples exceed a second. One slow sync therefore causes no warning, and neither does an idle disk. See `TestStatusNamesASlowDisk` in `test/crash`.

**Decoding around a slow source.** A source reports whether its latest disk call for a repair took a second. For a minute, that builder's repairs then omit it if that needs no more inputs. See `TestRepairDecodesAroundASlowSource` in `internal/storage`.
A builder that does not know yet asks: each second, once other sources could replace all pending inputs, it pings their nodes, and adds a plan without those whose oldest transfer has run for a second.
That costs up to 3 pings a second and 3 more inputs for a batch. See `TestFirstRepairDoesNotWaitForASlowSource`.
A source could refuse such a read at once, but the request has no room for a flag without a change of the wire format. So each builder still reads it, and waits for 1 to 2 s, once a minute:
`TestFirstRepairOfAnotherBuilderDecodesAroundASlowSource` is the expected failure. A repair must wait for a source that it cannot do without.

**Replacing a slow target.** During a repair, the leader pings each target once a second. Once half of all replies, and at least 4, have reported a transfer that has run for a second, the repair begins again without that node, if another can take the slot.
It has then waited for as long as the discarded progress took, so the rule at most doubles a repair's duration. At first only the first 8 s were sampled.
The second attempt is not checked, so it finishes even if every disk is slow, and neither is a build that was resumed, whose progress has an unknown age. Their slow targets are still waited for.
Doubling the threshold for each further replacement was rejected: it triples the duration of a repair when all disks are slow.
See `TestRepairReplacesATargetWithASlowDisk` in `test/crash`, and `TestTargetDiskIsSlowOnceHalfOfAllSamplesAre`.
