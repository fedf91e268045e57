# F238: a restore retired the parity of a later split that the host tolerance needed

- **Found by** a model-run test of restore.
- **Symptom.** One or two racks have hosts of 5, 5, 5, 5 and 3 nodes, at 12+3. After a backup, a split, the removal of the small host and a restore, up to 7 of 16 objects were unreadable without one host.
- **Cause.** The rules of [F88](f88-restore-undoes-split.md) and [F126](f126-restore-misses-split-parity.md) compared only racks. So did the retirement of any merge, which missed a node that changed its host after the merge began.
- **Fix.** The hold, the repeated split and the restore's record of a split apply to racks and then to hosts. Hosts differ in one respect: a policy that cannot be host tolerant may merge a volume that is.
  Holding that parity would block the merge for ever. So it stays for hosts only if a restore has found it, or if the current nodes or those of the backup allow host tolerance at the wider profile.
  The repeated split and the check of a merge share the latter condition, so neither undoes the other.
- **Cost.** That of F88 and F126, now also with too few racks. A merge to a profile that cannot be host tolerant stays blocked if its old parity precedes a restore and has missed a scrub.
  The record of a split names no domain, and adding one would change its format. For hosts it is therefore written only if the reached nodes cannot be host tolerant at the wider profile.
  With 3 or 4 racks it then split the restored volumes for rack tolerance, which was [F258](f258-needless-split-and-blocked-drain.md).
- **Tests.** `TestRestoreKeepsTheHostToleranceOfALaterSplit`, `TestRestoreKeepsSplitParityThatFirstGaveHostTolerance`, `TestMergeKeepsOldParityOnlyIfHostToleranceIsRequired`
  and `TestSplitThatARestoreRepeatsForHostsIsNotMergedAgain` failed before.

## Other comparisons of racks only

This is from reading the code.

| Where | Consequence for hosts |
|---|---|
| The controller's decisions after a change of free space | A relocation begins up to a minute later |
| A drain's check of the target profile | None: the merge checks hosts itself |
| The advice | None: it also plans the wave, which checks hosts |
| `status` and the metrics | They count the bytes that are not rack tolerant, and not those that are not host tolerant |
