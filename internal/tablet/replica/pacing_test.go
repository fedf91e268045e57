package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitSendsOneAppendToEachFollower(t *testing.T) {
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
		requireExchange := func(expectedMayWait bool) {
			heartbeats, err := leader.Flush()
			require.NoError(t, err)
			require.NotEmpty(t, heartbeats.Envelopes)
			for _, envelope := range heartbeats.Envelopes {
				require.Equal(t, expectedMayWait, envelope.MayWait)
				if envelope.To == follower.options.Self {
					follower.Receive(leader.options.Self, envelope.Message)
				}
			}
			responses, err := follower.Flush()
			require.NoError(t, err)
			require.NotEmpty(t, responses.Envelopes)
			require.Equal(t, expectedMayWait, responses.Envelopes[0].MayWait)
		}
		for range heartbeatTicks {
			leader.Tick()
		}
		requireExchange(true)
		leader.ConfirmRead(func() {})
		_, err := leader.Flush()
		require.NoError(t, err)
		for range heartbeatTicks {
			leader.Tick()
		}
		requireExchange(false)
		leader.RepeatReadRequest()
		requireExchange(false)
	})
}
