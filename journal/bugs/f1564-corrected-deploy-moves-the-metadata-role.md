# F1564, F1566, F1585, F1636: a corrected `deploy` does not undo a mistaken one (open)

- **Found by** model-run tests of the operator's tools (F1564, F1566) and of the attempted fix (F1636), and a model-run review of it (F1585).
- **Symptom.** F1564: `--disks a,b`, then `b`, then `a,b` leaves every metadata role on the empty disk `b`. After a restart of all hosts no tablet has a leader. `c` and then `a,b,c` also shifts all names.
  F1566: `--port 7101` and then `7100` leaves the seeds on 7101. A second move of `metadata_disk` changes the port of an unrelated node.
  F1585: the same outage follows a mistaken `roles=storage` or `metadata_disk` that is deleted from the lines again. See also [F1586](f1586-deleted-field-keeps-its-disk.md).
  F1636: an edited `link_bandwidth`, which the mistaken run overrides and names, does not return.
- **Cause.** The files of the last run are the only memory of a host, whether or not any server has run with them. The offset of a port is inferred from the new `--port`.
- **Why no rule suffices.** The same three runs are right when disk `a` is retired, and a new one is later mounted there. The role must then stay on `b`. Only the hosts know which files they run with.
- **Attempt.** 68d0a937 and 238556e8 recorded each host's `--port` and last 4 layouts in `layouts.json`. A host that returned to earlier disks was planned from that layout, unless the cluster's names and roles showed the newer one in use.
- **Why it was undone** (08f0609b). It guessed about history, and a wrong guess took a cluster down without any mistake. A model-run test found:

  | ID | Trigger | Result |
  |---|---|---|
  | F1630 | New disks at a retired path, deployed while the cluster is stopped | Silence counted as proof that the newer layout was never used. All metadata roles moved to empty disks |
  | F1634 | The same in a running cluster, with a pending change of roles | The comparison of role sets missed the running server, and its role moved |
  | F1631 | The released binary changes `--port` between two runs | The stale record exchanged the ports of each host's nodes |
  | F1633 | A mistaken `--port` in the first run on a released directory | The wrong offset was recorded |
  | F1636 | An edit in the file of a disk that stayed | The undo did not restore it |

  The scripts of the first four pass since the revert. [F1632](f1567-empty-disk-flags.md) and [F1635](f1568-rotation-skips-links.md) concerned other fixes.
- **Kept.** Every run that changes the directory of a host's metadata role prints the notice of [F774](f774-seeds-after-a-role-move.md), which only a new disk had. `TestEveryMoveOfTheMetadataRoleIsReported` shows it. That is no fix.
- **Remedy.** Run `deploy` with the original arguments, put the hosts' installed files back into `deployment/hosts`, and run it again; or restore a copy of the directory. On 13 hosts, after an omitted disk, another disk, a port, a `metadata_disk` and a `journal_disk`, each gave the first host files byte for byte, and a GET succeeded after a restart of all. Without the first of those runs, an edited `link_bandwidth` is lost.
- **Tests.** The expected failures in `test/openbugs/testdata/deploy`.
