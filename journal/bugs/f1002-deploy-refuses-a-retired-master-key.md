# F1002: `deploy` failed once a retired master key had been deleted

- **Found by** a model-run test of the operator's tools, `deploy_refuses_retired_master_key.py`.
- **How it showed.** After a rotation and the deletion of the former key's line, every `deploy` asked to put the key back.
- **Cause.** `loadMasterKeys` refused every key that only a host's copy had, and could not tell a retired key from a lost one.
- **Fix.** In that case it asks the cluster for its key ring. It drops the key only if no entry of the ring needs it, the administrator's file has the active key, and the key precedes the active one in the copy.
- **Options.** The order of the lines alone would drop the active key before `activate`. A note that `activate` leaves in the file is missing after rotations by earlier releases, and stale after a restore or another administrator's rotation.
- **Test.** `TestOnlyARetiredMasterKeyLeavesTheGateways`.
- **Cost.** The first `deploy` after the deletion needs a running cluster, and otherwise fails after 20 s without a change.
