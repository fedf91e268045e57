# K15: a cold start without 2 or 3 of 8 servers waits

Fixed with [12 voters](../twelve-voters.md), and open with 8. Model-run fault tests showed it when recovery began to count replies. `TestColdStartWithThreeDeadVotersServesAtOnce` is expected to fail.

The wait is what protects acknowledged writes from two or three old disks whose holders only boot slowly, which is within the tolerance. The servers cannot tell that run from this one;
[K2](k02-old-disks-and-silent-voters.md) has the argument and the options. A short timeout would turn a refusal, which `restripe node declare-lost` ends, into a loss.

Servers that run with an empty disk [no longer count as absent](f70-cold-start-with-empty-disks.md).

Now a limit of fewer than 12 servers: see the [fixed recovery quorum](../fixed-recovery-quorum.md).
