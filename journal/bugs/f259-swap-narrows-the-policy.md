# F259: a swap of disks between stopped hosts narrows the policy (open)

- **Found by** a model-run test of the fixes of F247 and F248.
- **Symptom.** Of hosts with 3, 4, 3, 3 and 3 disks, the first two stopped and swapped a disk. The policy became 6+3, and a paused merge was cancelled. `convert` accepted the way back.
- **Cause.** Since the fix of F248, the deferred comparison runs at the first return of a node, in the middle of the swap. If only the two nodes stop, earlier code narrowed too.
- **Avoidance.** Stop both hosts, and start the two moved nodes before the others. That narrowed in 0 of 600 random orders, and unrestricted orders in 7 of 600. `docs/nodes.md` gives this order.
- **Tests.** `TestSwapWithALateNodeKeepsThePolicy` is expected to fail. `TestSwapThatStartsTheMovedNodesFirstKeepsThePolicy` covers the documented order.

## Attempts that failed

| Attempt | Why not |
|---|---|
| Compare only once all silent nodes of the destination have answered | It fixes the swap, and reopens [F248](f248-failed-disk-blocks-deferred-narrowing.md): two cases of `TestFailedDiskDoesNotBlockTheDeferredNarrowing` lose the host tolerance |
| Count one silent node of the destination on the source, as if the swap were complete | It fixes the swap, but a failed disk on the destination counts there for ever. That case of the same test loses the tolerance |

The late half of a swap and a failed disk on the destination are both a silent node beside answering ones. Until it answers, new writes at 12+3 would not survive the loss of the destination in either case, so the narrowing stays.

Undoing the narrowing after the swap was not tried: it would widen a policy without an operator, and would not resume the cancelled wave.
A complete fix narrows only the writes, and needs the change of format that [F206](f206-host-change-ends-host-tolerance.md#what-remains) describes. That file also has the further case of F206 that the same run found.

Closed by the stored failure domain; see `failure-domain-setting.md`.
