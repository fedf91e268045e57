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
A repair still waits for a source that it cannot do without, and for each builder's first batches of a minute.
`TestFirstRepairOfAnotherBuilderDecodesAroundASlowSource` is the expected failure.

**Replacing a slow target.** In the first 8 s of a repair, the leader pings each target once a second. If 4 replies report a transfer that has run for a second, the repair begins again without that node, if another can take the slot.
The second attempt is not checked, so it finishes even if every disk is slow. That costs up to 8 pings per target and 8 s of progress. A disk that becomes slow later, or a second slow target, is still waited for.
See `TestRepairReplacesATargetWithASlowDisk` in `test/crash`.
