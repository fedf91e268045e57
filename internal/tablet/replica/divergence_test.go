package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A declaration lets 4 of 7 voters start although one has an old disk. They commit other entries than the 3 holders, which
// then return. The new leader's log is shorter than theirs, longer, or already truncated.
func TestReplicaWithConflictingCommitsStopsAndKeepsItsData(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, testCase := range map[string]struct {
		writeCount  int
		isTruncated bool
	}{"shorter log": {0, false}, "longer log": {10, false}, "snapshot": {40, true}} {
		runSeeds(t, name, func(t *testing.T, seed uint64) time.Duration {
			s := startScenario(t, seed)
			holders, others := s.nodes[:3], s.nodes[3:7]
			backup := s.getNode(4).diskStates[0]
			s.isolateGroup(1, 2, 3, 4)
			for range 5 {
				s.requireWrite(s.getNode(1))
			}
			s.runFor(300 * time.Millisecond)
			for _, node := range holders {
				node.isPaused = true
			}
			s.checker = &checker{simulator: s, requests: s.checker.requests, acknowledged: s.checker.acknowledged, allowsDivergence: true}
			s.isolateGroup(1, 2, 3)
			s.rollBackNode(s.getNode(4), backup)
			s.runFor(time.Second)
			s.startNodes(others)
			s.runFor(time.Second)
			s.declareLost(holders)
			leader := s.waitForLeader(4, 5, 6, 7)
			for range testCase.writeCount {
				s.requireWrite(leader)
			}
			s.runFor(time.Second)
			require.Equal(t, testCase.isTruncated, leader.replica.storage.Truncated.Index > holders[0].replica.storage.Applied)

			s.healNetwork()
			for _, node := range holders {
				s.resumeNode(node)
			}
			for _, isRestarted := range []bool{false, true} {
				s.runFor(10 * time.Second)
				members := s.waitForLeader(4, 5, 6, 7).replica.ListMembers()
				for _, member := range members {
					require.Equal(t, slices.Contains(holders, s.getNode(member.Peer.ID)), member.HasDiverged, "%+v, restarted: %v", member, isRestarted)
					require.Equal(t, member.HasDiverged, !member.IsCurrent)
				}
				for _, node := range holders {
					require.True(t, node.replica.storage.hasDiverged)
					require.EqualValues(t, 6, readCounter(node))
					s.crashNode(node)
					s.startNode(node)
				}
			}
			return 0
		})
	}
}

func TestTermHistoryFindsConflicts(t *testing.T) {
	history := termHistory{{Term: 3, Index: 10}, {Term: 7, Index: 20}}
	for id, expected := range map[EntryID]bool{
		{Term: 3, Index: 19}: false, {Term: 7, Index: 19}: true, {Term: 7, Index: 25}: false, {Term: 3, Index: 20}: true,
		{Term: 2, Index: 5}: false, {Term: 3, Index: 5}: false, {Term: 4, Index: 5}: true,
	} {
		require.Equal(t, expected, history.conflictsWith(id), "%+v", id)
	}
	for term := range uint64(2 * maxTermHistoryLength) {
		history = history.appendEntry(EntryID{Term: 10 + term, Index: 30 + term})
	}
	require.Len(t, history, maxTermHistoryLength)
}
