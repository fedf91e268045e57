# F180: repaired losses prevented every exclusion

- **Found by** a model-run test of the fix of F168, which caused it.
- **Symptom.** After a lost rack had been repaired, a later repair kept a target that no storage node could reach.
- **Cause.** Lost nodes counted towards the limit for exclusions until their removal.
- **Fix.** While a link is suspect and a node is not up, the root asks the tablets which nodes hold no current shards. Their failures do not count, and they can be excluded beside other failures.
- **Cost.** One call per tablet every 5 seconds meanwhile. Until all tablets have answered a new root leader, every failure counts.
- **Test.** `TestNodesWithoutShardsDoNotCountTowardsTheExclusionLimit` in `coordinator`.
