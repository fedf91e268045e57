package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
)

// resumeAfterCopy pauses a follower, recovers a copy of it, calls onCopyRecovered, and commits a second write on a bare quorum with
// that copy. It then stops that quorum, and resumes the original. The returned nodes, the original first, lack the write.
func (s *simulator) resumeAfterCopy(onCopyRecovered func(copied *simulatedNode)) (lagging []*simulatedNode) {
	original := s.nodes[len(s.members)/2]
	s.runFor(time.Second)
	paused := *original
	s.crashNode(original)
	s.startNode(original)
	s.runFor(2 * time.Second)
	onCopyRecovered(original)
	leader := s.waitForLeader(listNodeIDs(s.nodes)...)
	require.NotSame(s.t, original, leader)
	quorum := []*simulatedNode{original, leader}
	lagging = []*simulatedNode{original}
	for _, node := range s.nodes[:len(s.members)] {
		switch {
		case node == original || node == leader:
		case len(quorum) <= len(s.members)/2:
			quorum = append(quorum, node)
		default:
			lagging = append(lagging, node)
		}
	}
	s.isolateGroup(listNodeIDs(quorum)...)
	s.requireWrite(leader)
	for _, node := range quorum {
		s.crashNode(node)
	}
	s.runFor(TickInterval)
	paused.startCount = original.startCount
	*original = paused
	s.scheduleTick(original, TickInterval)
	s.healNetwork()
	return lagging
}

func TestSupersededMemberNeitherVotesNorConfirmsARead(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, voterCount := range []int{3, 5, 7, 11} {
		runSeeds(t, fmt.Sprint(voterCount, " voters"), func(t *testing.T, seed uint64) time.Duration {
			s := startScenarioWithVoters(t, seed, voterCount)
			if voterCount > 3 {
				// The last member misses the copy.
				s.isolateGroup(topology.NodeID(voterCount))
			}
			lagging := s.resumeAfterCopy(func(*simulatedNode) {})
			for _, node := range lagging {
				_, isUsable := node.replica.GetLogTail()
				require.True(t, isUsable)
			}
			require.False(t, s.confirmsRead(unwrittenKey, listNodeIDs(lagging)...))
			s.requireNoLeader(10*time.Second, lagging)
			s.requireAgreement(2)
			return 0
		})
	}
}

// All other members restart and recover without the copy, so only their disks have its fence.
func TestSupersededMemberIsFoundAfterAllOthersHaveRestarted(t *testing.T) {
	s := startScenarioWithVoters(t, 1, 5)
	lagging := s.resumeAfterCopy(func(copied *simulatedNode) {
		s.isolateGroup(copied.peer.ID)
		for _, node := range s.nodes {
			if node != copied {
				s.crashNode(node)
			}
		}
		s.runFor(time.Second)
		s.startNodes(s.nodes)
		s.declareLost([]*simulatedNode{copied})
		s.runFor(2 * longSilence)
		s.isBlocked = func(from, _ topology.NodeID, message Message) bool {
			return from == copied.peer.ID && message.carriesFences()
		}
		s.runFor(5 * time.Second)
	})
	s.requireNoLeader(10*time.Second, lagging)
	s.requireAgreement(2)
}

// The peer is at the term of the copy's fence already, so no change of its term causes a sync.
func TestAcknowledgedFenceSurvivesAPowerLoss(t *testing.T) {
	s := startScenarioWithVoters(t, 1, 3)
	s.runFor(time.Second)
	peer, copied := s.getNode(2), s.getNode(3).peer
	fence := Fence{Member: copied.ID, Term: peer.replica.term}
	require.NotContains(t, peer.replica.listFences(), fence)
	hasReplied := false
	s.isBlocked = func(_, _ topology.NodeID, message Message) bool {
		hasReplied = hasReplied || message.PollReply != nil
		return true
	}
	s.runOnNode(peer, func() { peer.replica.Receive(copied, Message{Poll: &Poll{MinTerm: fence.Term}}) })
	s.requireWithin(time.Second, "the peer answers the poll", func() bool { return hasReplied })
	peer.diskStates = peer.diskStates[:1]
	s.crashNode(peer)
	s.startNode(peer)
	require.Contains(t, peer.replica.listFences(), fence)
}
