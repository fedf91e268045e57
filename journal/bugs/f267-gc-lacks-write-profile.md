# F267: compaction found no profile with the tolerance of its source

- **Found by** a model-run test of the fix of [F255](f255-compaction-ignores-held-parity.md), which caused it.
- **Symptom.** On 2 hosts or racks, a restore undid a split of 6+2 or 12+2 to 3+3, or of 12+3 to 2+3. `gc --wait` then exited with 1, and deleted bytes stayed.
- **Cause.** `getProtectedDomain` required a domain that the split's profile attains, but `placeUnderPolicy` tried only the policy's write profiles. Those keep its parity count, and end at 3 data chunks.
- **Fix.** If the permanent nodes give no write profile the sources' tolerance, `listProfiles` appends the narrowest one combined with the sources' profile. That applies to the reported racks too, whose tolerance the move had dropped without an error.
  An outage does not select that profile, because nodes that are down count as permanent.
- **Cost.** The copies, and the objects that share their rows, take the space of the split's profile.
- **Tests.** `TestMoveFallsBackToTheProfileThatGivesItsSourcesTolerance` and `TestMoveFallsBackToTheProfileThatTheReportedRacksNeed` failed before.
