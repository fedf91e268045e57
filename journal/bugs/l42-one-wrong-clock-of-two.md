# L42: with only two machines, one wrong clock stops all writes

No fix is possible without a wrong answer. A model that did not write the cluster time wrote this argument, and no independent check has reviewed it.

**Two machines.** Let machine A show t, and B show t + d. In one history B is ahead by d, and in the other A is behind by d. Both have one wrong clock, and all processes see the same in both: the monotonic clocks do not help, because a suspension stops them too, and they do not outlast a reboot.

| Rule | The history that it breaks |
|---|---|
| Take the later time | B is ahead: a retention ends early, and a lifecycle rule removes a version early |
| Take the earlier time | A is behind: a default retention that starts now ends d too early, once the clock is right |
| Take the later time for starts, and the earlier for ends | Safe for locks. But a version has one `LastModified`, so B's error is stored, and no later version of that key can precede it. Signatures and deadlines would also be accepted for d longer |

So every rule that writes is wrong in one of the histories, and the refusal stays. It is not needed for a write that stores no time, but every version stores one. Such a cluster does not survive the loss of a machine either.

**One of several machines starts alone.** It has one clock, just after a boot, and nothing to compare it with. The same two histories apply, with the right time in place of B's. It also lacks all other machines, which exceeds the tolerance unless those are at most 3 nodes or one rack.
[Two machines](../two-machines.md) has the design and its tests.

An independent model-run review found that the argument holds after a boot. It overlooks two fixes, which are not built: two running machines can identify a step of one clock by comparing their monotonic clocks, and a permanent deletion of an unlocked version could use the later time.
The first needs the monotonic clock in each reading, which is a change of the protocol. `TestTimeOutlastsAStepOnOneOfTwoMachines` is an expected failure.
