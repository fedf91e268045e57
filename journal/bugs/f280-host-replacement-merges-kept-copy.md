# F280: the replacement of a dead host merged the copy that kept the tolerance of an undone split

- **Found by** a model-run test of the fix of [F266](f266-outage-merges-kept-copy.md).
- **Symptom.** On 3 hosts at 12+3: a backup, a split, a restore, the release, a delete and `gc`. A host then died and was removed with `node remove --dead` before its replacement joined.
  The copy at 6+3 was merged, and up to 35 of 50 objects were then unreadable without one host.
- **Cause.** `getRestoredDomain` took the tolerance from the permanent nodes. After the removal they are on 2 hosts, where 6+3 has no host tolerance that a merge could lose.
  A compaction in that interval had the same effect, also on racks and after a cancelled split.
- **Fix.** `getProfileDomain` also counts the tolerance that one further rack or host would give the volume's profile. That refuses the merge.
  No placement can have that tolerance yet, so a move gives its destination the profile of its sources, without `IsNarrowed`. Deleted bytes can therefore still be removed.
- **Cost.** No record tells a removed rack or host from one that never existed. So such volumes and their copies stay narrow until the next `convert` in every cluster that is one rack or host short of their tolerance, such as 2 racks for 6+3.
- **Limit.** The merge goes ahead if the cluster is two racks or hosts short, or if a `convert` to the wider profile has lifted the exemption.
  `TestRestoredVolumeKeepsItsProfileUntilRemovedDomainsAreReplaced` is expected to fail for two.
- **Tests.** `TestDestinationRegainsHostToleranceAfterAHostReplacement`, `TestSourceKeepsItsProfileUntilARemovedDomainIsReplaced` and `TestMoveKeepsTheProfileOfASourceThatAwaitsAReplacedRack` failed before.
  `TestRestoredVolumeOnOneHostIsMerged` bounds the cost.

Closed by the stored failure domain; see `failure-domain-setting.md`.

**Closed** by the rules of [fit and release](../fit-and-release.md).
