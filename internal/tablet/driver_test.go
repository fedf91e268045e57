package tablet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/replica"
)

// countKeepAlives ticks a blocked driver of node 1, and returns the keep-alives queued for nodes 2 and 3.
func countKeepAlives(t *testing.T, leaderID topology.NodeID) (counts []int) {
	peers := []topology.Peer{{ID: 1}, {ID: 2}, {ID: 3}}
	d := &driver{host: &Host{options: HostOptions{Self: peers[0]}}, tickSignal: newSignal()}
	d.status.Store(&replica.Status{Term: 5, Leader: peers[leaderID-1], Membership: replica.Membership{Peers: peers}})
	for _, peer := range peers[1:] {
		d.host.links.Store(linkKey{peer: peer}, &link{wakeup: newSignal()})
	}
	for range 2 * maxFollowerKeepAliveTicks {
		d.requestTick()
	}
	for _, peer := range peers[1:] {
		messages := d.host.getLink(linkKey{peer: peer}).takeMessages(maxQueuedBytes)
		for _, message := range messages {
			require.Equal(t, replica.Message{KeepAliveTerm: 5}, message.Message)
		}
		counts = append(counts, len(messages))
	}
	return counts
}

func TestBlockedDriverSendsKeepAlivesForALimitedTime(t *testing.T) {
	require.Equal(t, []int{maxLeaderKeepAliveTicks, maxLeaderKeepAliveTicks}, countKeepAlives(t, 1))
	require.Equal(t, []int{maxFollowerKeepAliveTicks, 0}, countKeepAlives(t, 2))
}
