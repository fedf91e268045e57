# F95: `object damaged` ignored silent nodes

**Found by** a model-run test of commands. It printed "No object matches" just after 5 of an object's nodes were paused.

**Cause.** It probed all nodes, and discarded the list of those that had not answered.

**Fix.** `object damaged` and `object locate` count those nodes as down.

**Cost.** Further probes while a node is silent.

**Test.** `TestListingOfDamagedObjectsCountsSilentNodesAsDown` in `test/crash` covers the tablet's side.
