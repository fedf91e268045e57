package replica

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
)

var unwrittenKey = []byte("unwritten")

// countAnswer is the answer of one member to a quorum read.
type countAnswer struct {
	tail  LogTail
	count int64
}

// submitQuorumRead asks every node, former members included, each after its own delay. All answer the read too, and
// every answer that is confirmed must be current.
func (run *faultRun) submitQuorumRead() {
	var reads kv.ReadSet
	reads.AddKey(counterKey)
	var answers []countAnswer
	tally, minCount, isConfirmed := &ReadTally{}, run.checker.minCount, false
	for _, node := range run.nodes {
		if run.drawChance(0.15) {
			continue
		}
		run.scheduleOnProcess(node, run.drawDuration(run.maxDelay), func() {
			if node.replica == nil || isConfirmed {
				return
			}
			tally.AddPosition(node.peer.ID, node.replica.GetStatus().Position)
			if tail, isUsable := node.replica.GetLogTail(); isUsable && !tail.MayChange(&reads) {
				answers = append(answers, countAnswer{tail, readCounter(node)})
			}
			for _, answer := range answers {
				if !tally.ConfirmsAnswer(answer.tail.Membership, answer.tail.Position) {
					continue
				}
				if answer.count < minCount {
					run.failRun("stale quorum read: it returned %d after a client had seen %d", answer.count, minCount)
				}
				run.checker.minCount, isConfirmed = max(run.checker.minCount, answer.count), true
			}
			if !isConfirmed {
				return
			}
			run.counts["quorum reads"]++
			if len(run.listLeaders()) == 0 {
				run.counts["quorum reads without a leader"]++
			}
		})
	}
}

// confirmsRead reports whether the nodes confirm the value of key that any of them has, at one instant.
func (s *simulator) confirmsRead(key []byte, ids ...topology.NodeID) bool {
	var reads kv.ReadSet
	reads.AddKey(key)
	var tally ReadTally
	for _, id := range ids {
		tally.AddPosition(id, s.getNode(id).replica.GetStatus().Position)
	}
	return slices.ContainsFunc(ids, func(id topology.NodeID) bool {
		tail, isUsable := s.getNode(id).replica.GetLogTail()
		return isUsable && !tail.MayChange(&reads) && tally.ConfirmsAnswer(tail.Membership, tail.Position)
	})
}

func TestQuorumReadIgnoresAMemberWithAnOldDisk(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.commitAndRollBack(4, 1, 2, 3)
		s.isolateGroup(1, 2, 3)
		s.startNode(s.getNode(4))
		for range 50 {
			require.False(t, s.confirmsRead(unwrittenKey, 4, 5, 6, 7))
			s.runFor(TickInterval)
		}
	})
}

func TestQuorumReadIsHeldBackOnlyByUnappliedWritesToItsKeys(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.isolateGroup(1, 2, 3, 4)
		s.requireWrite(s.getNode(1))
		s.crashNode(s.getNode(1))
		require.False(t, s.confirmsRead(counterKey, 4, 5, 6, 7))
		require.False(t, s.confirmsRead(unwrittenKey, 5, 6, 7))
		require.True(t, s.confirmsRead(unwrittenKey, 4, 5, 6, 7))
	})
}

// The members that follow the change may commit writes of which the earlier ones hear nothing.
func TestQuorumReadIsHeldBackByAnUnappliedMembershipChange(t *testing.T) {
	runScenario(t, func(s *simulator) {
		require.True(t, s.confirmsRead(unwrittenKey, 2, 5, 6, 7))
		s.isolateGroup(1, 2)
		s.runOnNode(s.getNode(1), func() {
			s.getNode(1).replica.ChangeMembers(append(slices.Clone(s.members), s.getNode(8).peer), func() {})
		})
		s.runFor(2 * TickInterval)
		require.False(t, s.confirmsRead(unwrittenKey, 2, 5, 6, 7))
	})
}

func TestQuorumReadCountsOnlyAnswersUnderOneMembership(t *testing.T) {
	joint := Membership{Index: 2, Voters: []uint64{3, 4, 5}, OutgoingVoters: []uint64{1, 2, 3}}
	position := LogPosition{Last: EntryID{Term: 1, Index: 5}, MembershipIndex: 2}
	var tally ReadTally
	tally.AddPosition(3, position)
	tally.AddPosition(1, LogPosition{Last: position.Last, MembershipIndex: 1})
	tally.AddPosition(4, position)
	require.False(t, tally.ConfirmsAnswer(joint, position))
	tally.AddPosition(2, position)
	require.True(t, tally.ConfirmsAnswer(joint, position))
}

func TestQuorumReadNeedsALogAsHighAsThoseOfAQuorum(t *testing.T) {
	membership := Membership{Index: 1, Voters: []uint64{1, 2, 3}}
	newPosition := func(term, index uint64) LogPosition {
		return LogPosition{Last: EntryID{Term: term, Index: index}, MembershipIndex: 1}
	}
	var tally ReadTally
	tally.AddPosition(1, newPosition(1, 9))
	tally.AddPosition(2, newPosition(2, 5))
	require.False(t, tally.ConfirmsAnswer(membership, newPosition(1, 9)), "a longer log of an earlier term")
	require.False(t, tally.ConfirmsAnswer(membership, newPosition(2, 4)))
	require.True(t, tally.ConfirmsAnswer(membership, newPosition(2, 5)))
}

func (run *faultRun) runQuorumReader() {
	run.submitQuorumRead()
	run.scheduleEvent(run.drawDuration(TickInterval), run.runQuorumReader)
}

func TestSimulatedFaultsWithQuorumReads(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	var mutex sync.Mutex
	leaderlessCount := 0
	t.Run("seed", func(t *testing.T) {
		for seed := range uint64(*seedCount / 2) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				counts := runSeedWithClient(t, seed, func(run *faultRun) {
					run.runClient()
					run.runQuorumReader()
				}).counts
				require.Positive(t, counts["quorum reads"])
				mutex.Lock()
				defer mutex.Unlock()
				leaderlessCount += counts["quorum reads without a leader"]
			})
		}
	})
	require.Positive(t, leaderlessCount)
}
