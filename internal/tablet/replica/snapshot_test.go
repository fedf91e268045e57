package replica

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet/kv/kvtest"
)

// K18.
func TestSimulatedFaultsWithOversizedSnapshots(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	var discardedCount atomic.Int64
	runSeeds(t, "seed", func(t *testing.T, seed uint64) time.Duration {
		s := runSeedWithClient(t, seed, func(run *faultRun) {
			run.oversizedSnapshotRate = 0.5
			run.runClient()
		})
		discardedCount.Add(int64(s.counts["discarded replicas"]))
		return 0
	})
	t.Log("discarded replicas:", discardedCount.Load())
	require.Positive(t, discardedCount.Load())
}

// discardReplicas leaves nodes without data, behind a leader whose snapshots never fit.
func (s *simulator) discardReplicas(nodes []*simulatedNode) {
	s.oversizedSnapshotRate = 1
	s.isolateGroup(listNodeIDs(nodes)...)
	s.runFor(3 * time.Second)
	for range 40 {
		s.requireWrite(s.getNode(1))
	}
	s.runFor(time.Second)
	s.healNetwork()
	s.requireWithin(progressTimeout, "the replicas discard their data", func() bool {
		return s.counts["discarded replicas"] == len(nodes)
	})
	s.runFor(time.Second)
}

// F1090. Six of 12 voters have every entry, and a leader needs seven votes.
func TestReplicasWithoutDataVote(t *testing.T) {
	t.Parallel()
	runScenarioWithVoters(t, 12, func(s *simulator) {
		s.discardReplicas(s.nodes[9:12])
		for _, node := range s.nodes[:3] {
			s.rollBackNode(node, &kvtest.Store{})
		}
		for _, node := range s.nodes[9:12] {
			s.crashNode(node)
		}
		s.startNodes(s.nodes)
		s.requireWithin(progressTimeout, "a leader creates the lost replicas", func() bool { return s.nodes[0].replica != nil })
		s.oversizedSnapshotRate = 0
		s.requireAgreement(41)
	})
}

func TestReplicaDiscardsDataOnlyForACurrentSnapshotBeyondItsLog(t *testing.T) {
	s := startScenarioWithVoters(t, 0, 3)
	r := s.getNode(2).replica
	last := r.storage.getLastID()
	next := EntryID{Term: last.Term, Index: last.Index + 1}
	conflicting := termHistory{{Term: last.Term + 1, Index: last.Index}}
	for name, header := range map[string]SnapshotHeader{
		"within the log":   {LeaderTerm: r.term, Last: last},
		"before the fence": {LeaderTerm: r.ownFenceTerm - 1, Last: next},
		"of a lower term":  {LeaderTerm: r.term, Last: EntryID{Term: last.Term - 1, Index: next.Index}},
		"of another log":   {LeaderTerm: r.term, Last: EntryID{Term: last.Term + 1, Index: next.Index}, History: conflicting},
	} {
		isDiscarded, err := r.DiscardOutdatedData(1, header)
		require.NoError(t, err)
		require.False(t, isDiscarded, "a snapshot %s", name)
	}
	isDiscarded, err := r.DiscardOutdatedData(1, SnapshotHeader{LeaderTerm: r.term, Last: next})
	require.NoError(t, err)
	require.True(t, isDiscarded)

	// The leader still has the entries after last, which the replica could not apply.
	s.requireWrite(s.getNode(1))
	s.runFor(time.Second)
	require.Equal(t, last, r.storage.getLastID())
	s.runFor(longSilence)
	s.requireAgreement(2)
}
