# F1290: voters counted in the recorded rack of a moved metadata server

- **Found by** a model-run test of the limits of the fix of [F1185](f1185-renamed-racks-and-reboots.md). The code before that fix fails too, and the control passes.
- **Symptom.** The 3 metadata servers of one rack moved into another, without `node confirm`. Each tablet had 6 of its 12 voters there. `wait healthy` succeeded beside the warning of `status`, and the rack's loss made GET and PUT answer 503.
- **Cause.** They were half of their recorded rack, so the change is a move and no renaming. The rack conflict of [L9](l09-unconfirmed-rack.md) covers only storage nodes.
- **Fix.** From level 5 on, the racks of servers whose files name the same rack count as one, for voters only (`Map.GetVoterRacks`). The tablets of the script shrink to 11 voters, with 5 in the joined rack.
  A join that leaves no rack-tolerant tablet is ignored and makes `status` degraded, as in [F1220](f1220-one-name-for-all-racks.md).
  The script still failed with that alone, because `wait healthy` returned before the change of voters. A tablet that would not survive a rack, and whose planned voters would, is now a problem in `status`. That also covers a confirmed move.
- **Rejected.** Marking the servers down can take the root that must confirm. Joining both racks for shards too relocates data for one wrong file of a server.
- **Cost.** One wrong file among 12 servers in 4 racks takes a voter from each tablet until its correction or confirmation ([F1431](f1430-f1431-mistyped-racks.md)).
- **Tests.** `TestVotersSurviveARackUnderBothNames` and `TestTabletIsDegradedUntilItsVotersSurviveARack`. The script passes.
