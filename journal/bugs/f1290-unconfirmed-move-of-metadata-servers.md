# F1290: voters count in the recorded rack of a moved metadata server (open)

- **Found by** a model-run test of the limits of the fix of [F1185](f1185-renamed-racks-and-reboots.md). The code before that fix fails too, and the control passes.
- **Symptom.** The 3 metadata servers of one rack moved into another, without `node confirm`. Each tablet had 6 of its 12 voters there. `wait healthy` succeeded beside the warning of `status`, and the rack's loss made GET and PUT answer 503.
- **Cause.** They were half of their recorded rack, so the change is a move and no renaming. The rack conflict of [L9](l09-unconfirmed-rack.md) covers only storage nodes.
- **Not fixed.** Marking them down can take the root that must confirm. Joining both racks relocates shards for one wrong file of a server. A join for voters only, with a problem in `status` where no placement fits, was not built.
- **Test.** `test/openbugs/testdata/machines/f1290_unconfirmed_move_of_metadata_servers.py` is an expected failure.
