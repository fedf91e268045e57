package replica

import (
	"slices"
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

// F1371. Only the replicas' own requests can cause a snapshot from a leader whose log never expires.
func TestSimulatedFaultsWithUnequalRetention(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	var episodeTotal atomic.Int64
	runSeeds(t, "seed", func(t *testing.T, seed uint64) time.Duration {
		memberCount := []int{3, 5, 7}[seed%3]
		run := &faultRun{
			simulator: newSimulator(t, seed, memberCount+3, memberCount), toleratedCount: memberCount / 2,
			backups: map[*simulatedNode][]*kvtest.Store{},
		}
		run.longRetentionRate = 0.5
		for _, node := range run.nodes[:memberCount] {
			run.bootstrapNode(node)
		}
		run.runClient()
		run.requireProgress("bootstrap")
		for range 3 {
			episodeTotal.Add(int64(run.runDiscardEpisode()))
			run.oversizedSnapshotRate = 0.5
			run.runEpisode(run.drawStaleNodes(run.drawChance(0.5)))
		}
		run.requireColdStart(run.requireConvergence())
		return 0
	})
	t.Log("discarded replicas that a quorum has needed:", episodeTotal.Load())
	require.Positive(t, episodeTotal.Load())
}

// runDiscardEpisode lets a minority fall behind while no snapshot fits. It then stops another minority with the leader,
// and requires progress of the rest. It returns the number of replicas that had discarded their data by then.
func (run *faultRun) runDiscardEpisode() (discardedCount int) {
	members := run.listNodes(run.requireConvergence())
	stoppedCount := (len(members) - 1) / 2
	leader := run.waitForLeader(listNodeIDs(members)...)
	followers := slices.DeleteFunc(run.shuffleNodes(members), func(node *simulatedNode) bool { return node == leader })
	lagging, others := followers[:1+run.random.IntN(stoppedCount)], followers[stoppedCount:]
	run.oversizedSnapshotRate = 1
	run.isolateGroup(listNodeIDs(lagging)...)
	run.runFor(3*time.Second + run.drawDuration(4*time.Second))
	run.healNetwork()
	run.runFor(run.drawDuration(4 * time.Second))
	for _, node := range lagging {
		if node.replica.storage.hasDiscardedData() {
			discardedCount++
		}
		if run.drawChance(0.3) {
			run.crashNode(node)
			run.startNode(node)
			// Until a survivor has the floor, the restart counts as a further fault: the disk could be old.
			run.requireWithin(progressTimeout, "a survivor has the floor of a restarted replica", func() bool {
				r, survivor := node.replica, others[len(others)-1].replica
				return r.recovery == nil || r.isFenced() && !survivor.storage.getLastID().isBefore(r.recovery.floor)
			})
		}
	}
	for _, node := range append([]*simulatedNode{leader}, others[:stoppedCount-1]...) {
		run.crashNode(node)
	}
	run.oversizedSnapshotRate = 0.5
	run.requireProgress("the loss of a minority beside replicas without data")
	run.endEpisode()
	return discardedCount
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
	s.oversizedSnapshotRate = 1
	s.requireWrite(s.getNode(1))
	s.runFor(time.Second)
	require.Equal(t, last, r.storage.getLastID())
	s.oversizedSnapshotRate = 0
	s.runFor(time.Second)
	require.False(t, r.storage.hasDiscardedData(), "F1371: the snapshot must not wait for the log's retention")
	s.requireAgreement(2)
}
