# F266: an outage merged the copy that kept the tolerance of an undone split

- **Found by** a model-run test of the fix of [F255](f255-compaction-ignores-held-parity.md).
- **Symptom.** On 3 hosts or racks at 12+3: a backup, a split, a restore, the release, a delete and `gc`. One host or rack then stayed down past the repair delay. The copy at 6+3 was merged, and never regained its tolerance.
- **Cause.** Repair put the copy on two domains. `checkTargetPlacement` protects only the tolerance that the current slots give, so it allowed the merge.
- **Fix.** `getRestoredDomain` takes the tolerance of such a copy from the permanent nodes, which include those that are down or lost. A conversion must keep it, and so must a move of the copy's rows.
  Relocation restores it when the nodes return. A copy that keeps rack tolerance is now created without `IsNarrowed` too, also if its policy is host tolerant.
- **Cost.** In a restored cluster, every packed volume that is narrower than its policy and lacks `IsNarrowed` stays so until the next `convert`, if only its own profile can be rack or host tolerant.
  A move of its rows fails while the usable nodes give no profile that tolerance.
- **Limit.** A tolerance that only unconfirmed racks give is still lost in such an outage, and a later confirmation does not restore it. That is shown in the state machine's model, not on real processes.
- **Test.** `TestDestinationIsNotMergedDuringAnOutage` failed before, for hosts and for racks. `TestDestinationRegainsToleranceOfUnconfirmedRacksAfterAnOutage` shows the limit, and is expected to fail.

Closed by the stored failure domain; see `failure-domain-setting.md`.

**Closed** by the rules of [fit and release](../fit-and-release.md).
