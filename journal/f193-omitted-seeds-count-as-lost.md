# F193: servers that the seeds omitted counted as lost after 5 s

- **Found by** a model's reading of the fix of [F163](f163-empty-disks-at-new-addresses.md), before its release.
- **Symptom.** Five of 8 metadata servers started at new addresses, two of them on old disks, with seeds that named only those five. GETs soon returned overwritten versions,
  although the repair delay was an hour and nobody had declared the other three lost.
- **Cause.** A voter counted as replaced once all seeds had answered as other nodes. That shows only that the seeds are incomplete.
- **Fix.** The map must list the voter as replaced. Before there is a map, the seeds must have a server that has never joined for each member of the root that they omit.
- **What remains.** Memberships have no names, so that count cannot tell an emptied server from an additional one. Both act as a new server at a voter's address does ([F70](f70-cold-start-with-empty-disks.md)).
  With three additional servers as seeds, three omitted members and two old disks, the root therefore loses writes after 5 s, which is [K2](k02-old-disks-and-silent-voters.md) without its repair delay.
  `TestColdStartWithAdditionalSeedsWaitsForServersThatTheSeedsOmit` shows that, and is expected to fail.
- **Why it stays.** The five members have the same files and get the same replies as in F163, where the three are emptied and the cluster must start. Only the names differ, and storing them changes `root-record`.
  Object tablets wait, because the map has the names.
- **Cost.** A cold start at new addresses with emptied servers and a further omitted one waits for the repair delay or `declare-lost`.
- **Tests.** `TestColdStartAtNewAddressesWaitsForServersThatTheSeedsOmit`, and `TestColdStartAtNewAddressesReplacesEmptiedServers` for F163.
