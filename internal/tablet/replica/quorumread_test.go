package replica

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
)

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

// readFromNodes returns the count on which the nodes agree, at one instant.
func (s *simulator) readFromNodes(key []byte, ids ...topology.NodeID) (count int64, isConfirmed bool) {
	var reads kv.ReadSet
	reads.AddKey(key)
	var tally ReadTally
	for _, id := range ids {
		node := s.getNode(id)
		tail, isUsable := node.replica.GetLogTail()
		if isUsable && !tail.MayChange(&reads) && tally.AddAnswer(id, tail.Membership, readCounter(node)) {
			return readCounter(node), true
		}
	}
	return 0, false
}

func TestQuorumReadIgnoresAMemberWithAnOldDisk(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.commitAndRollBack(4, 1, 2, 3)
		s.isolateGroup(1, 2, 3)
		s.startNode(s.getNode(4))
		for range 50 {
			_, isConfirmed := s.readFromNodes(counterKey, 4, 5, 6, 7)
			require.False(t, isConfirmed)
			s.runFor(TickInterval)
		}
	})
}

func TestQuorumReadIsHeldBackOnlyByUnappliedWritesToItsKeys(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.isolateGroup(1, 2, 3, 4)
		s.requireWrite(s.getNode(1))
		s.crashNode(s.getNode(1))
		_, isConfirmed := s.readFromNodes([]byte("other"), 2, 5, 6)
		require.False(t, isConfirmed)
		count, isConfirmed := s.readFromNodes(counterKey, 4, 5, 6, 7)
		require.False(t, isConfirmed, "count %d", count)
		_, isConfirmed = s.readFromNodes([]byte("other"), 4, 5, 6, 7)
		require.True(t, isConfirmed)
	})
}

func (run *faultRun) runQuorumReader() {
	run.submitQuorumRead()
	run.scheduleEvent(run.drawDuration(TickInterval), run.runQuorumReader)
}

func TestSimulatedFaultsWithQuorumReads(t *testing.T) {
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
