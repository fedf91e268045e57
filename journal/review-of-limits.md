# Review of the bugs that became limits

A model that wrote none of these changes checked each argument against the code. A limit must need more faults than the tolerance, and no simple refusal may avoid it.

| Bug | Faults that it needs | Could a refusal avoid it? | Verdict |
|---|---|---|---|
| [K4](bugs/k04-disks-copied-during-a-change.md) | 4 old disks. Five of 12 can miss a change, and a recovery needs 9 | The copies are byte for byte a power loss during the change. Refusing them ends the tablet after that power loss | Holds from 6 voters on |
| [K6](bugs/k06-unverified-merge.md) | Bad chunks of one row on 4 nodes | Only by reading all data, which `--verify` does, and which exceeds the traffic bound | Holds |
| [K8](bugs/k08-chunk-differs-from-digest.md) | 4 old disks from the first release, and a restore or second regression | Only by refusing all data of that release | Holds |
| [F278](bugs/f278-disk-failure-in-rack-outage.md) | A rack and a disk at once, and then a second rack before the relocation | Refusing the repair leaves the chunk missing, so the second rack is fatal too | Holds |

**K4 had a gap.** The argument took the copies to have a joint membership. A copy from the stage with learners has only the old voters, and if those are at most 3, their copies are a complete recovery.
That was [K3](record-before-recovery.md) in every tablet, and is closed once the growth is recorded. Its expected failure bypassed the recovery, so it could never pass.
`TestDisksCopiedDuringAChangeOfMembersElectNoLeader` replaces it for both stages. With a fourth old disk, the stage with learners fails in 13 of 13 seeds.

## Refusals

| Case | Verdict |
|---|---|
| 8 voters restart without 2 or 3 | A write is on 5 of 8, and 5 or 6 replies share only 2 or 3 with those. Serving would lose it to as many old disks, so this stays a limit of under 12 servers |
| One machine has the root's quorum, and two others stay off | Going on would trust one clock just after a boot, when it is most often wrong. The wait had no end if those machines were destroyed. A declaration now ends it |
| [K18](bugs/k18-full-server-stays-stalled.md) | A stalled server is one failed node, and refuses no client. It stays a known issue, because it needs an operator |

## The ported tests

Each replacement that the authors had listed was compared with the third release's test.

- Five host tests had come to declare their hosts. Each now has a case without, and so do half of the seeds of `TestHostMoveProperties`. Writes keep their host tolerance in all of them, and the property test passes 30,000 seeds.
- **Undeclared hosts can raise the failure domain for good.** If one of 2 hosts of 8 nodes changes its address node by node, 6+3 briefly fits 3 addresses. The domain becomes `host`, and volumes are then split to 3+3 until
  an operator lowers it. That costs space and no data. Not raising would leave a really added host unprotected, and the boot ID cannot decide, because containers share it. `nodes.md` says so.
- F249 and F266 had been closed by changing their premise: a restore no longer reverts confirmed racks. `TestRacksThatWereConfirmedSinceTheBackupOutlastAMissingNodeAndAnOutage` now runs both histories on nodes.
  F280's open case is the history "two replaced domains" of `TestVolumeKeepsTheFailureDomainUnderAWiderPolicy`, which also checks the tolerance afterwards.
- The third release also protected racks that were only reported, after a restore. Now a rack counts once it is confirmed, with or without a restore. A confirmation that the third release made after its backup
  is on no node until the upgraded cluster has run, so it must be repeated if that backup is restored first.
- Two tests of witnesses had passed without asking any. Every cold start now asks them.

The third release's binary was also stopped in a running merge, and killed in a running split, with 252 MiB on 18 nodes. This build finished both waves, and restored both backups from within them, without a wrong answer.

## The black-box scripts

Of 115 model-written reproductions of earlier bugs, 112 pass. The others assume 8 voters or a cold start that trusts names, and pass with another number of servers.

| Script | Why not | Passes with | Test |
|---|---|---|---|
| Cold start with empty disks | Two new node IDs leave 6 of 8 voters | 3 empty of 12 | `TestColdStartReplacesEmptiedServersThatTheSeedsOmit` |
| Full spare blocks a rebuild | All 12 servers are voters, so none can replace one | 14 | `TestFullMetadataServerDoesNotBlockOtherLearners` |
| Full disk blocks the shutdown | The server leaves its tablets before it stalls | 7 | `TestCloseReturnsWhileWritesWaitForAFlushOnAFullDisk` |

Two of those tests have [since been made stricter](black-box-scripts.md).
