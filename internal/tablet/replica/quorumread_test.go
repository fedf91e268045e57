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

// submitQuorumRead asks every node, former members included, each after its own delay.
func (run *faultRun) submitQuorumRead() {
	var reads kv.ReadSet
	reads.AddKey(counterKey)
	tally, minCount, isConfirmed := &ReadTally{}, run.checker.minCount, false
	for _, node := range run.nodes {
		if run.drawChance(0.15) {
			continue
		}
		run.scheduleOnProcess(node, run.drawDuration(run.maxDelay), func() {
			if node.replica == nil || isConfirmed {
				return
			}
			tail, isUsable := node.replica.GetLogTail()
			if !isUsable || tail.MayChange(&reads) {
				return
			}
			count := readCounter(node)
			isConfirmed = tally.AddAnswer(node.peer.ID, tail.Membership, count)
			if !isConfirmed {
				return
			}
			if count < minCount {
				run.failRun("stale quorum read: it returned %d after a client had seen %d", count, minCount)
			}
			run.checker.minCount = max(run.checker.minCount, count)
			run.counts["quorum reads"]++
			if len(run.listLeaders()) == 0 {
				run.counts["quorum reads without a leader"]++
			}
		})
	}
}

// confirmsRead reports whether the nodes confirm a value of key, at one instant.
func (s *simulator) confirmsRead(key []byte, ids ...topology.NodeID) bool {
	var reads kv.ReadSet
	reads.AddKey(key)
	var tally ReadTally
	for _, id := range ids {
		node := s.getNode(id)
		tail, isUsable := node.replica.GetLogTail()
		value, _ := kv.View{Source: node.store, Prefix: node.replica.GetDataPrefix()}.Get(key)
		if isUsable && !tail.MayChange(&reads) && tally.AddAnswer(id, tail.Membership, value) {
			return true
		}
	}
	return false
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
	earlier := Membership{Index: 1, Voters: []uint64{1, 2, 3}}
	joint := Membership{Index: 2, Voters: []uint64{3, 4, 5}, OutgoingVoters: earlier.Voters}
	var tally ReadTally
	require.False(t, tally.AddAnswer(3, joint, "answer"))
	require.False(t, tally.AddAnswer(1, earlier, "answer"))
	require.False(t, tally.AddAnswer(4, joint, "answer"))
	require.True(t, tally.AddAnswer(2, joint, "answer"))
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
