# F234: a broken link of the root's leader stopped the sweep of a former storage node

- **Found by** a model's reading of the fix of [K20](k20-builds-across-broken-links.md), and shown by a test.
- **Symptom.** The root's leader could not reach a node without the storage role, and neither could be excluded. That node kept its rebuilt shards, and so their deleted bytes.
- **Cause.** The leader always ran that sweep itself.
- **Fix.** After a failure the next metadata server tries at once, and one that has succeeded keeps the node. After the last server the sweep waits for a minute or the next `gc`.
- **Cost.** A failing disk gets one attempt from each server in a minute, instead of one in all. `gc --wait` gives this sweep only 3 s, so the first one after a link breaks can still fail.
- **Test.** `TestNodeWithoutItsStorageRoleIsSweptAlthoughTheRootLeaderCannotReachIt` in `test/crash`.
