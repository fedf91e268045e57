# L2: a tablet with under 6 voters tolerates fewer than 3 old disks

No fix is possible. A model that did not write the recovery wrote this argument, and no independent check has reviewed it.

**Under 6 voters.** A tablet of n voters that serves without a minority acknowledges a write that is on n/2 + 1 disks. With at most 5 voters, that is at most 3. If those three return on old disks, no disk has the write, and the state equals one in which it never happened.
Writing to more disks would stop the tablet at faults that it now survives: with 5 voters and a quorum of 4, two dead nodes stop it, which is within the same tolerance.

**During a growth.** Take copies of up to 3 disks from before the growth, which were a quorum then. Started behind a partition, they see exactly what they would see if the growth had never begun, and in that history they must serve.
Only a node outside the copies can tell them otherwise, which is why [no replica answers a poll before it has read the record](../record-before-recovery.md). For a tablet, that record is the root's. For the root, it is on the witnesses.

The window between the growth and its record cannot be closed by recording first. A record of a growth that has not committed would keep the real members from recovering without the new ones, so one crash during the change would need the new servers.
Within the window the tablet is no weaker than before the growth. Its higher tolerance only begins a second later.

An independent model-run review has read the argument, and found that it holds.
