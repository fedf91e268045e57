# F288: compaction during a rack outage ended the tolerance of a cancelled split

- **Found by** a model-run test of the fix of [F279](f279-packing-after-a-cancel-is-merged.md), which had concealed it.
- **Symptom.** On 3 racks of 8 nodes at 12+3, objects were written during a split to 6+3, which was cancelled. After a `gc`, one rack stayed down beyond the repair delay, and deletions and a `gc` ran meanwhile.
  After its return the objects were at 12+3, and 11 to 14 of 20 were unreadable without one rack, in 2 of 3 runs.
- **Cause.** The repair puts the source on two racks. `getProtectedDomain` took its tolerance from those slots, unless the cluster had been restored.
  `checkTargetPlacement` had the same mistake: a merge that is refused with "too few racks" began once an outage had been repaired.
- **Fix.** A volume that a cancelled wave exempts from its policy takes its tolerance from the permanent nodes, as in [F266](f266-outage-merges-kept-copy.md), for racks and for hosts.
  For any other volume, a move keeps the rack tolerance that its displaced shards give, and so does a conversion to a profile that cannot be rack tolerant.
- **Cost.** A copy that is made during the outage is narrower still, 3+3 on two racks, and takes twice the size of its objects until it is converted.
  Moves of those rows fail, and with them `gc --wait`, while the usable nodes give no profile that tolerance. The return, replacement or removal of the lost nodes ends that.
  An outage no longer lets the volumes of [F262](f262-narrowed-volume-is-not-merged.md) merge.
- **Tests.** `TestSourceToleranceOfACancelledSplitOutlastsAnOutage` and `TestMergeThatWouldEndRackToleranceStaysRefusedInAnOutage` failed before.
- **"Corrupt" in `status`.** In two similar outages, a failed move reported corrupt chunks, although none had been corrupted. A repair that rebuilds only narrow rows leaves holes at the undecodable blocks,
  and `describeFailure` in `storage/reconstruct.go` counts those as corrupt in its message. No shard is marked as damaged, and a scrub passes after the rack's return.
