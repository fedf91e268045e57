# F31: a copy of a directory took a running node's ID

- **Found by** model-run tests of operators' procedures and of disks.
- **Symptom.** A former host that booted again replaced the migrated node, which then exited with Raft's "tocommit is out of range". A cloned storage node and its original took the ID from each other every 5 s.
- **Cause.** A registration checked only the name. It accepted a known ID at any address.
- **Fix.** Before an address changes, the root probes the recorded one. If another server answers there, the newcomer is refused and exits with 3, so a supervisor does not start it again.
  Otherwise the newcomer waits until the node is down, or has been silent for 10 s. The refused address is never probed, because the failure detector would record its reply. `init` and a restore refuse two servers with one ID too.
- **That was not enough.** The test failed in one run of three: the original exited with the same panic. A replica sends to whichever address last wrote under an ID, so in the 200 ms before its refusal
  the copy acknowledged an entry that the original lacked. A host now takes an ID's messages from one address. It changes that only if the former one refuses connections, or is silent
  while a membership has the new one, or has been silent for 12 s.
- **Rejected.** Waiting only for the state "down" never ends after all addresses have changed: no witness is reachable to confirm it.
- **What remains.** A copy that starts while the original is down is accepted, as an old disk, and the original is refused later. A node that has really moved looks the same.
- **A paused original.** A model's reading of the fix asked whether a copy that replaces a paused node can lose data. The original's exit loses nothing: the copy recovers or is audited like any old disk,
  and the original's directory can be started again. But if the copy stopped first, the hosts admitted the original again without a recovery, although it lacked what the copy had acknowledged.
  With 3 voters it elected a lagging member, and 10 of 20 writes were lost. Each start of a host now has a random number, and a host stops a sender whose number it has seen replaced.
  With 8, 10 or 12 voters, two quorums share two members, so one such member loses nothing in any case.
- **An odd number of voters.** A peer that restarts while the copy runs has never seen the original's number, and admitted it again: `TestPausedMemberRecoversAgainIfItsPeerHasRestarted` lost writes.
  With 5, 7 or 11, the original could also vote for a member that missed the copy, or confirm a stale quorum read.
  Storing the numbers would miss both, and counting a member only at its committed address would end cold starts after all addresses have changed.
  But fences already order the starts of a member. Each replica now remembers every member's highest, and passes them on in votes, poll replies and quorum reads.
  The copy has fenced another member of every quorum, so the original learns of it before its vote counts, and recovers again (`TestSupersededMemberNeitherVotesNorConfirmsARead`). That adds about 12 bytes per member to those messages.
  A first version kept the fences in memory, and lost a write once all other members had restarted (`TestSupersededMemberIsFoundAfterAllOthersHaveRestarted`). They are now synced before a poll is answered.
  A second version relied on the sync of the term that the poll raises. A peer that had reached that term already could forget the fence in a power loss (`TestAcknowledgedFenceSurvivesAPowerLoss`).
- **A split vote.** That sync changed the simulator's schedules, and `TestSlowSyncsDoNotSplitTheVoteAfterThreeCrashes` then had a failover of 300 ms, against its limit of 250. The trace showed an older flaw.
  The pre-vote of a member with a short log makes all others campaign at their next tick. Two did so 0.5 ms apart, granted each other's pre-votes, and split the vote.
  A member that grants a pre-vote now defers its campaign by two ticks, once per term, and cancels its own round if the sender outranks it (`TestOverlappingPreVotesDoNotSplitTheVote`).
  Of 8,000 seeds, 22 took over 200 ms before, and none does now.
- **Cost.** A change of address takes up to 13 s longer if the former one drops packets. A recovery can wait for one more sync.
- **Tests.** `TestCopiedDirectoryReplacesOnlyAStoppedNode`, `TestCopyOfAMemberTakesPartOnlyAfterTheOriginalHasStopped`, `TestPausedMemberStopsAfterItsCopyHasTakenPart`.
