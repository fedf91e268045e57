package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitSendsOneAppendToEachFollower(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runScenario(t, func(s *simulator) {
		const writeCount = 500
		messageCount := s.counts["messages"]
		for range writeCount {
			s.requireWrite(s.getNode(1))
		}
		// 6 appends and their responses. The rest is for heartbeats and reordered appends.
		require.Less(t, s.counts["messages"]-messageCount, 16*writeCount)
	})
}

func TestPausedFollowersLeaveTheFastestQuorum(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.maxDelay, s.maxSyncDelay = 100*time.Microsecond, 100*time.Microsecond
		for _, node := range s.nodes[1:4] {
			node.isPaused = true
		}
		start := s.now
		for count := 1; count <= 100; count++ {
			s.requireWrite(s.getNode(1))
			s.checker.submitRead(s.getNode(1))
			s.requireWithin(time.Second, "a read completes", func() bool { return s.checker.readCount == count })
		}
		require.Less(t, s.now-start, 40*MaxMessageDelay, "most of the 200 requests waited for a delayed message")
	})
}

func TestOnlyPeriodicHeartbeatsAndTheirResponsesMayWait(t *testing.T) {
	runScenario(t, func(s *simulator) {
		leader, follower := s.getNode(1).replica, s.getNode(2).replica
		requireMayWait := func(expected bool, envelopes []Envelope) {
			require.NotEmpty(t, envelopes)
			for _, envelope := range envelopes {
				require.Equal(t, expected, envelope.MayWait)
			}
		}
		reads := s.getNode(1).reads
		requireMayWait(false, reads.AddRead(func() {}).Envelopes)
		requireMayWait(false, reads.RepeatRequest().Envelopes)
		for range heartbeatTicks {
			leader.Tick()
		}
		heartbeats, err := leader.Flush()
		require.NoError(t, err)
		requireMayWait(true, heartbeats.Envelopes)
		for _, envelope := range heartbeats.Envelopes {
			if envelope.To == follower.options.Self {
				follower.Receive(leader.options.Self, envelope.Message)
			}
		}
		responses, err := follower.Flush()
		require.NoError(t, err)
		requireMayWait(true, responses.Envelopes)
	})
}

func TestProposalsDuringACommitShareTheNextEntry(t *testing.T) {
	runScenario(t, func(s *simulator) {
		const writeCount = 100
		leader := s.getNode(1)
		firstIndex, acknowledgedCount := leader.replica.GetStatus().Applied, len(s.checker.acknowledged)
		for range writeCount {
			s.checker.submitWrite(leader)
		}
		s.requireWithin(time.Second, "all writes are acknowledged", func() bool {
			return len(s.checker.acknowledged) == acknowledgedCount+writeCount
		})
		require.LessOrEqual(t, leader.replica.GetStatus().Applied, firstIndex+2)
	})
}
