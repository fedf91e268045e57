# F259: a swap of disks between stopped hosts narrows the policy (open)

- **Found by** a model-run test of the fixes of F247 and F248.
- **Symptom.** Of hosts with 3, 4, 3, 3 and 3 disks, the first two stopped and swapped a disk. The policy became 6+3, and a paused merge was cancelled. `convert` accepted the way back.
- **Cause.** Since the fix of F248, the deferred comparison runs at the first return of a node, in the middle of the swap. If only the two nodes stop, earlier code narrowed too.
- **No fix was tried,** and there is no test. The fix of F248 stays, because it prevents a loss.

The same run found a further case of F206, which the fix of F247 has reopened. A stopped host's disk moves to a host that has meanwhile got a new address.
That address is taken for the stopped host's own, so nothing is narrowed, and 12 of 12 new objects were unreadable without that host.
