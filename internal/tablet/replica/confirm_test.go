package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
)

func newLeaderStatus(term uint64, membership Membership) *Status {
	for _, id := range []topology.NodeID{1, 2, 3, 4, 5, 6} {
		membership.Peers = append(membership.Peers, topology.Peer{ID: id})
	}
	return &Status{Term: term, Leader: topology.Peer{ID: 1}, Membership: membership, Peers: membership.Peers}
}

func TestReadNeedsAQuorumOfItsOwnRoundTermAndMembership(t *testing.T) {
	voters := Membership{Index: 1, Voters: []uint64{1, 2, 3}}
	confirmer := NewReadConfirmer(1, newLeaderStatus(5, voters))
	countReads := func(from topology.NodeID, term, round uint64) int {
		return len(confirmer.ReceiveResponse(from, Confirmation{Term: term, Round: round}).Completions)
	}
	require.Len(t, confirmer.AddRead(func() {}).Envelopes, 1, "the fastest quorum")
	require.Len(t, confirmer.RepeatRequest().Envelopes, 2, "all voters")
	for range 2 {
		require.Empty(t, confirmer.AddRead(func() {}).Envelopes, "a round is in flight")
	}
	require.Zero(t, countReads(4, 5, 1), "a learner")
	require.Zero(t, countReads(2, 4, 1), "an earlier term")
	require.Equal(t, 1, countReads(2, 5, 1), "the later reads wait for the next round")
	require.Zero(t, countReads(3, 5, 1), "an earlier round")

	confirmer.SetStatus(&Status{Term: 6, Membership: voters})
	require.Zero(t, countReads(3, 6, 2), "the leader has lost its term")
	joint := Membership{Index: 2, Voters: []uint64{1, 5, 6}, OutgoingVoters: voters.Voters}
	require.True(t, confirmer.SetStatus(newLeaderStatus(7, joint)).IsRoundStarted)
	require.Zero(t, countReads(2, 7, 3), "one half of a joint membership")
	require.Equal(t, 2, countReads(5, 7, 3))
}

func TestSlowMembersLeaveTheFastestQuorumOfReads(t *testing.T) {
	confirmer := NewReadConfirmer(1, newLeaderStatus(5, Membership{Voters: []uint64{1, 2, 3, 4, 5, 6}}))
	runRound := func() (askedIDs []topology.NodeID) {
		requests := confirmer.AddRead(func() {}).Envelopes
		// The members with the highest IDs answer first, and all answer before the next round.
		for _, request := range slices.Backward(requests) {
			confirmer.ReceiveResponse(request.To.ID, *request.Message.Confirmation)
			askedIDs = append(askedIDs, request.To.ID)
		}
		require.False(t, confirmer.IsConfirming())
		return askedIDs
	}
	require.ElementsMatch(t, []topology.NodeID{2, 3, 4}, runRound())
	confirmer.SetSpareCount(1)
	for range 10 {
		require.Len(t, runRound(), 4)
	}
	confirmer.SetSpareCount(0)
	require.ElementsMatch(t, []topology.NodeID{4, 5, 6}, runRound())
}

func TestMemberWithAnOldDiskConfirmsNoReadOfAFormerLeader(t *testing.T) {
	runScenario(t, func(s *simulator) {
		former, stale := s.getNode(1), s.getNode(4)
		s.runFor(time.Second)
		backup := stale.store.Clone()
		for _, node := range s.nodes[:3] {
			node.isPaused = true
		}
		s.isolateGroup(1, 2, 3)
		s.requireWrite(s.waitForLeader(4, 5, 6, 7))
		s.rollBackNode(stale, backup)
		s.isolateGroup(1, 2, 3, 4)
		s.startNode(stale)
		s.runFor(TickInterval)
		for _, node := range s.nodes[:3] {
			s.resumeNode(node)
		}
		require.NotNil(t, former.reads)
		s.checker.submitRead(former)
		s.runFor(2 * time.Second)
		require.Zero(t, s.checker.readCount)
	})
}
