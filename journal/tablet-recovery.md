# Recovery of a tablet member with an old or empty disk

## Problem

Raft assumes that a disk never forgets. A member that restarts on an old copy can vote twice in a term, or help elect a leader that lacks a
committed entry, and it cannot tell that its disk is old. With recovery removed, 222 of 300 simulator seeds fail, most with a Raft panic.

## Options

| Option | Outcome |
|---|---|
| Poll the members, and vote only for the longest log seen | Loses a write. A paused leader resumes and counts a forgotten acknowledgement (`TestForgottenAcknowledgementIsNotCounted`, mutation "no fence") |
| Wait for a read index confirmed without the member | Rejected on paper. A candidate outside the confirming quorum can still complete an election with the forgotten vote. It also cannot start cold |
| The starting design: incarnation IDs that every member persists and checks on every message, and a new ID for a member found behind | Not built. It needs a vector on each message, separate rules with and without a leader, and a membership change to heal, since etcd raft never lowers a follower's match index |
| **Fence by term** | Chosen. Raft's terms already make old messages harmless, and a new term resets every match index. Nothing new is stored, and cold starts, old disks, empty disks and new learners take one path |

`docs/metadata.md` has the protocol, the argument and the limit. The sections up to "Mutations" describe the first release, whose rule for silent members was wrong;
[Counting replies](#counting-replies) replaces it.

The price is one election per tablet whenever a member starts. That would cancel the leader's background work, and adding a learner would abort its own
membership change. So a `Leader` is bound to a tenure instead of a term: the same replica wins the next term, with its log intact.

Two details came from writing the argument, not from tests. PreVote does not bound a candidate's term, because granting a pre-vote does not raise the
voter's; now it does. And a fence is itself a promise that a member can forget, hence the align stage. No test fails without that stage.

## What the simulator found

It runs the real `replica` package with 1 to 8 voters under crashes, pauses, one-way partitions, loss, delay, duplication, membership changes, late bootstraps and rollbacks.

| Seeds | Failure | Fix |
|---|---|---|
| 9 of 600 stalled | In the one examined, a learner held the longest log, so no voter could reach the floor | The floor comes from voters only |
| | By reasoning from that: the longest log can belong to a voter that has not applied its own promotion | A polled membership advances the commit index |
| 7 of 2,000 | An empty replica restarted, knew no member, and stayed forever | It deletes itself after 10 s without a leader |
| 1 of 10,000 | A read index in flight never completed after the voters shrank to one | Reads restart at a membership change |
| 1 of 30,000 | **A committed entry was lost.** A stale member was cut off, its replies expired one tick apart, and for one tick the rest looked like a complete set without the entry's holder | Silence counts only while a quorum is answering. The floor never falls below a reported commit |

The last run had 3 stale members, one of which could not reach a fourth: beyond the limit as seen from that member, but the member had held the right floor and given it up.
The schedule generator can still exceed the limit in this way, by cutting a stale member off from an entry's only holder before its first poll.

Seed 333 of the schedules with idle periods did so, once `396fb85` had shifted its timing, and **lost two committed entries**. Of 3 voters, one was rolled back, and its polls to the other holder
were cut one way. After 3 s it gave that member up and voted for the third, although it was receiving the holder's vote requests, which state its log.
Those logs now raise the floor while they keep arriving, and so do late poll replies: a first version without them lost the entry when the link healed. That costs availability in one case: such a voter has the longest log and can receive nothing, and the recovering member is needed for a quorum.
A cut in both directions still lost the entries, which the next section covers.

At that point 30,000 seeds passed: 4.1 million acknowledged writes, 2.8 million reads, 268,000 rollbacks, 286,000 snapshots and 58,000 membership changes.

## A stale member without links to the holders

A model-run review of `37e76a7`, `22681f9` and `09563da` found them safe, since they only raise the floor, but incomplete. They need a message from the holder before recovery ends,
and a holder that follows a leader or is itself recovering requests no votes. They neither fence the holder nor learn its term, so the forgotten acknowledgement and the forgotten vote both
came back with one faulty node. And no script covered late replies; `TestLateReplyRaisesTheFloor` does now.

The cause was that the recovering member judged silence on its own links. Every seed now ends with an episode that rolls members back after a write to a bare quorum, drops the holders' Raft messages,
and cuts the stale members' links at random for 8 s. The old protocol failed 64 of 300 seeds, and 27 of 150 with idle periods, with diverged state or a stale read.

The cost of each option was measured on 300 cold starts of 7 voters. Member 1 alone has the longest log, and 1, 2 or 3 members, it among them, lose each direction of each link with a
probability of 0.3, 0.5 or 0.7. A start is stalled if it has no leader after 20 s.

| Option | Safe with 3 faulty nodes | Stalled, with 1, 2, 3 faulty |
|---|---|---|
| The old protocol | No | 0, 34, 102 |
| Replies carry the logs that their senders have heard of | Rejected on paper: the holders are not fenced, and followers hear only the leader | |
| Relay the polls, and keep the poller's own timeout | No: its links can lose just the relayed replies | |
| Relay, a quorum must report the silence, and every relayed log counts | Yes | 126, 120, 138 |
| The same, ignoring the relayed log of a member that is silent to a quorum | Yes | 83, 61, 110 |
| **The same, and a member advances only with a direct quorum** | Yes | 0, 38, 112 |
| Every relayed log counts, with the direct quorum | Yes | 126, 123, 142 |

The fourth row was the first fix (commit "Relay recovery polls, and let a quorum measure a member's silence"), and passed 600 seeds, which demand progress only on a healed network.
It let one node with a few broken links stop a tablet. The fifth was expected to cure that, and did not: the faulty member recovered through relays, and its vote requests raised the others' floors.

The choice gives up a member that a minority still reaches. With one stale disk that makes no difference, since the members without the entry are at most a bare quorum, and all must report each holder as silent.
With more, a loss takes at least 4 faulty nodes, and a write that no reply reports as committed.

The remaining stalls are mostly those of the old protocol: a member that is needed for a quorum hears the longest log directly, and its holder cannot be elected. Ignoring that log would fail
`TestStaleMemberDoesNotVoteForAShorterLog`. The next section removes them.

With the chosen protocol, 10,000 seeds and 5,000 with idle periods pass. The former have 1.4 million acknowledged writes and 101,000 rollbacks.

## A holder that cannot be elected

A model-run review of `3aa4df8`, `e602de0` and `c25064c` found no safety defect within the fault limit. A reply is ignored only for a member that a quorum reports as silent,
and every quorum has a member without a fault. A report can be 3 s old, but then the member was unreachable during that recovery, which the limit counts.

`TestRestartDuringPartialPartitionElectsALeader` reproduces the stalls, with other random cuts than above. It adds a case that had not been measured, in which only the members without a fault
restart. There the holder keeps requesting votes, and **one** partly cut node was enough for a stall. The table has the stalls in 300 seeds with 1, 2 and 3 faulty nodes.

| Option | Cold start | The holder keeps running | Slowest write |
|---|---|---|---|
| No copies | 0, 51, 121 | 118, 116, 138 | 4.5 s |
| Relay the holder's Raft messages | Rejected on paper: it elects a leader with broken links, and all its traffic then needs relays | | |
| Request a copy after 2 s | 0, 0, 0 | 3, 4, 11 | 6.1 s |
| Request a copy after 5 s | 0, 0, 0 | 0 of the seeds in which the holder receives from a member without a fault | 9.1 s |
| **The same, and a recovered member sends its uncommitted entries unasked every 3 s** | 0, 0, 0 | 0, 0, 0 | 10.1 s |

With 2 s, `TestColdStartDoesNotWaitForALogThatIsSilentToAQuorum` failed: an unanswered write was copied and committed before its holder was given up. That is allowed, but
with 5 s copies run only where the tablet would otherwise stall.

`TestStaleMemberDoesNotVoteForAShorterLog` and `TestLateReplyRaisesTheFloor` require that there is no leader while a holder only sends, and with the last row
a leader can be elected. Both now drop the copies, so they still test the votes, and `TestHolderThatOnlySendsKeepsTheWrite` covers the delivered copy. Two model-run reviews found that as strict.

"Accept any higher log" was the first idea, and is wrong in two ways, both found by writing the argument. A member can match the current leader up to an entry of an old term, and a higher log
can conflict there; that leader's next heartbeat would commit the wrong entry. And a higher log can conflict with an entry that was committed through a later one. A copy must also carry the commit index,
because etcd raft applies a membership change only when it is committed. Removing any one of the five checks in `appendLogCopy` fails `TestLogCopyAcceptanceRules`.

To make copies frequent, 2,000 seeds and 1,000 with idle periods also ran with a request on every tick without a leader. They passed, with 49,132 copies that extended a log and 180 that replaced a suffix.
Snapshots without a leader were not built, so a compacted log still cannot be copied.

## Mutations

Each was applied alone to a copy of the source. Random schedules: 300 seeds.

| Mutation | Failing seeds | Failing scripted tests |
|---|---|---|
| Acknowledge without a log sync | 295 | `AcknowledgedWriteSurvivesPowerLossOfAll` and 1 more |
| Pebble's `NoSync` in the host | not simulated | `ColdStartOfFourAfterPowerLoss` and 4 more |
| Read without a quorum, in the replica | 25 | `DeposedLeaderAnswersNoRead` |
| Read without a quorum, in `View` | not simulated | `MissingQuorumIsReportedAndHeals` |
| A stale member votes below its floor | 59 | `StaleMemberDoesNotVoteForAShorterLog` |
| No recovery | 222 | 12 |
| No wait for silent members | 4 | `ColdStartWithThreeStaleDisksKeepsTheWrite` |
| No fence on the other members | 0 | `ForgottenAcknowledgementIsNotCounted` |
| Fence at M | 203 | both `Forgotten` tests |
| Fence at M + 1 | 0 | `ForgottenVoteElectsNoSecondLeader` |
| A pre-vote does not raise the term | 0 | `ForgottenVoteElectsNoSecondLeader` |
| Silence counts while cut off (before polls were relayed) | 0 | `IsolatedMemberKeepsItsFloor` |
| The floor ignores reported commits | 0 | `KnownCommitIsKeptBeyondTheFaultLimit` |
| The floor ignores late replies | 0 | `LateReplyRaisesTheFloor` |
| Polls are not relayed | 58 | `StaleMemberCutFromAllHoldersKeepsTheWrite` and 4 more |
| Relayed replies are not forwarded | 0 | `ColdStartServesWithThreeMembersCut` and 2 more |
| The poller's own timeout ends the wait for a missing reply | 0 | `LossOfRelayedRepliesIsNotSilence` |
| The poller alone decides who is silent | 1 | `MinorityCannotDeclareHoldersSilent` and 1 more |
| A reply does not end a silence | 1 | the same two |
| Every relayed log counts | 0 | `ColdStartDoesNotWaitForALogThatIsSilentToAQuorum` |
| No direct quorum is needed | 0 | the same |

The zeros show what random schedules miss: those rules rest on the argument and on one script each.

## Counting replies

The first release (`cc0191a`) went on without a voter that a quorum had not heard for 3 s. Its simulator passed because it kept pauses and cuts within the same three nodes as the rollbacks.
On real processes, one old disk and three paused members lost acknowledged writes, and former members elected a second leader. Each repair above had moved the timeout; none had removed it.

| Option | Outcome |
|---|---|
| A longer timeout | Rejected: a pause can be as long as any timeout |
| Always assume 1 stale disk | No cold start ever waits, but three old disks are within the tolerance, and lose writes: 110 of 600 seeds fail |
| Always assume 3 | Rejected on paper: a cold start with two dead servers would never end without an operator |
| **Assume 3 less the empty and lost voters, and at least 1; 8 voters** | Chosen. A wrong verdict of "lost" costs nothing with one old disk |
| The same without relays and log copies (the prototype) | Stalled in 33 of 300 cold starts with broken links |

Relays and log copies stay, but no longer take part in the safety argument. Gone are the measurement of silence by a quorum, the expiry of replies, the floor that vote requests and late replies raised,
the direct quorum and the unrequested copies. Copies now start after 2 s, since no floor falls at 3 s any more. A conflict over more than 1 MiB no longer stalls a tablet: a larger message only moved that limit to 16 MiB, so the requester now joins several copies.

Time to the first write after a cold start, in virtual time with a repair delay of 15 s, over 60 seeds:

| Voters | Absent | Median | Maximum |
|---|---|---|---|
| 8 | 0 or 1 | 0.05 s | 0.7 s |
| 8 | 2 or 3 | 15.2 s | 15.5 s |
| 8 | 3, from the operator's declaration | 0.08 s | 0.4 s |
| 8 | 3 with random cuts | 2.5 s | 15.5 s |
| 7 | 1 or 2 | 15.2 s | 15.5 s |

The cost is the second row: the first release took 3.5 s there, and production has a repair delay of 15 minutes.

The simulator now pauses, restarts and cuts any node for any time. With one stale disk the repair delay is 0 to 4 s and any node can be declared lost, running or not. With two or three, stale plus declared stay within the tolerance.
Each seed also replaces all members while a minority is absent, and then lets that minority meet former members on old disks. Half of the seeds have a root record that lags at random, and the others none.
50,000 seeds pass on `fdde1ef`, in 2.6 core-hours.

| Mutation | Failing seeds of 600 | A failing scripted test |
|---|---|---|
| `r` may fall to 0, much as in the first release | 63 | `OneOldDiskAndPausedHoldersKeepTheWrite` |
| `r` is always 1 | 110 | `SeveralOldDisksWaitForTheHolders` |
| One reply fewer is complete | 201 | `FormerMembersWithOneOldDiskElectNoLeader` |
| Unrecovered members count as recovered | 240 | the same |
| The outgoing voters are ignored | 1 | `RepliesMustCoverBothHalvesOfAJointMembership` |
| The floor is the lowest reply | 21 | `OneOldDiskAndEmptyDisksKeepTheWrite` |
| A vote below the floor | 228 | `StaleMemberCutFromAllHoldersKeepsTheWrite` |
| Recovered below the floor | 276 | `OneOldDiskAndEmptyDisksKeepTheWrite` |
| Fence at M | 341 | `ForgottenAcknowledgementIsNotCounted` |
| Replies from before the fence count | 0 | `RepliesFromBeforeTheFenceDoNotCount` |
| The floor ignores reported commits | 0 | `KnownCommitIsKeptBeyondTheFaultLimit` |
| Silence counts without a replying quorum | 0 | `OldDisksThatStartFirstKeepTheWrite` |
| A reply does not end a silence | 0 | `AnyReplyRestartsTheRepairDelay` |
| Lost without the record; the record is not adopted; the override needs no lost voter | 0 | `FormerMembersWithSeveralOldDisksWaitForTheRecord` |
| A former member may lead | 0 | `LeaderThatTheRecordExcludesStepsDown` |
| No check for divergence | 0 | `ReplicaWithConflictingCommitsStopsAndKeepsItsData` |
| No log copies; no relays | 0 | `PartlyConnectedHighestLogsDoNotBlockAColdStart` |

Two survived at first: replies from before the fence, and reported commits, whose test ended before the repair delay. Both tests were written or lengthened for that.

Left open: the root has no record outside itself. Five former members of the root, two of them on old disks, that hear no current member for a whole repair delay cannot tell that from a cold start with three dead servers.

### Replies over other routes

A reply to a relayed poll at first returned only through its relay. Three members that receive from one voter and send to another were then awaited for the repair delay, although they could answer.
Cold starts of 8 voters, in virtual time with a repair delay of 15 s:

| The reply also goes | Those three members | Median of 120 seeds, 3 members with random cuts |
|---|---|---|
| Nowhere else | The repair delay | 2.5 s |
| Through one random member other than the poller | The repair delay: the two voters with the links could not recover | 0.9 s |
| To one random member, which may be the poller | 5.9 s in one seed | 0.9 s |
| **To the poller, and through one random member** | Under 5 s | 0.7 s |

Log copies take the same routes. Otherwise such a member would never count as lost, and its log could be a floor that nobody can copy.
The safety argument does not depend on a reply's route. All tests of the package pass with 300 seeds; the long run was not repeated.

### Detecting divergence

Raft answers an append below its commit index without comparing terms, and installs any later snapshot. Stopping on every conflicting append was the first idea, and is wrong: a membership that a reply shows to be committed
can raise the commit index past an entry that a deposed leader of the same or a higher term lacks. So only a conflict with what the sender has committed stops the replica, and any other is dropped.
A snapshot lies beyond the replica's log, so it carries the first index of its last 128 terms.
