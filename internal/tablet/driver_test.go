package tablet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/base/wakeup"
	"restripe/internal/tablet/replica"
)

// countKeepAlives ticks a blocked driver of node 1, and returns the keep-alives queued for nodes 2 and 3.
func countKeepAlives(t *testing.T, leaderID topology.NodeID) (counts []int) {
	peers := []topology.Peer{{ID: 1}, {ID: 2}, {ID: 3}}
	d := &driver{host: &Host{options: HostOptions{Self: peers[0]}}, tickSignal: wakeup.NewSignal()}
	d.status.Store(&replica.Status{Term: 5, Leader: peers[leaderID-1], Membership: replica.Membership{Peers: peers}})
	counts = make([]int, 2)
	d.sendMessage = func(envelope replica.Envelope) {
		require.Equal(t, replica.Message{KeepAliveTerm: 5}, envelope.Message)
		counts[envelope.To.ID-2]++
	}
	for range 2 * maxFollowerKeepAliveTicks {
		d.requestTick()
	}
	return counts
}

func TestBlockedDriverSendsKeepAlivesForALimitedTime(t *testing.T) {
	require.Equal(t, []int{maxLeaderKeepAliveTicks, maxLeaderKeepAliveTicks}, countKeepAlives(t, 1))
	require.Equal(t, []int{maxFollowerKeepAliveTicks, 0}, countKeepAlives(t, 2))
}
