# F193: servers that the seeds omitted counted as lost after 5 s

- **Found by** a model's reading of the fix of [F163](f163-empty-disks-at-new-addresses.md), before its release.
- **Symptom.** Five of 8 metadata servers started at new addresses, two of them on old disks, with seeds that named only those five. GETs soon returned overwritten versions,
  although the repair delay was an hour and nobody had declared the other three lost.
- **Cause.** A voter counted as replaced once all seeds had answered as other nodes. That shows only that the seeds are incomplete.
- **First fix.** The map had to list the voter as replaced. Before there was a map, the seeds had to have a server that had never joined for each member of the root that they omitted.
  That count could not tell an emptied server from an additional one, so with three additional seeds the root still lost writes after 5 s.
  It also did with additional servers at the voters' addresses, through the rule of [F70](f70-cold-start-with-empty-disks.md).
- **Fix.** In both cases, another node must have the voter's name. Before there is a map, a server reads the names from its own replica of the root, which needs no leader and no new format.
- **Cost.** A cold start waits for the repair delay or `declare-lost` if two or three servers were replaced under other names, even at the same addresses.
- **Renamed nodes.** A model-run test of that fix used `deploy`, which derives names from addresses. Three voters that took the addresses of three late ones thus replaced them.
  A node that the replica lists under another name now replaces nobody. `TestRenamedNodeReplacesNoRootMember` failed before.
  The map still marks a voter as replaced by such a node; see [F294](f294-renamed-node-replaces-voter.md).
- **What remains.** New servers with the names of absent voters give the same replies as those voters with empty directories, for which F70 requires a start.
  Waiting for both would only postpone the loss to the repair delay, as K2. `TestColdStartWaitsForServersWhoseNamesAdditionalServersHave` is expected to fail.
- **Tests.** `TestColdStartAtNewAddressesWaitsForServersThatTheSeedsOmit`, `TestColdStartWithAdditionalSeedsWaitsForServersThatTheSeedsOmit` and `TestColdStartWaitsForServersWhoseAddressesAdditionalServersHave`.
  `TestColdStartAtNewAddressesReplacesEmptiedServers` and `TestColdStartReplacesEmptiedServersThatTheSeedsOmit` cover F163 and F70 with unchanged names.

Closed: see the [fixed recovery quorum](../fixed-recovery-quorum.md).
