package tablet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/rpc"
	"restripe/internal/tablet/replica"
)

// countKeepAlives ticks a blocked driver of node 1, and returns the keep-alives queued for nodes 2 and 3.
func countKeepAlives(t *testing.T, leaderID rpc.NodeID) (counts []int) {
	peers := []rpc.Peer{{ID: 1}, {ID: 2}, {ID: 3}}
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

func TestLateTicksStretchTimeoutsByABoundedFactor(t *testing.T) {
	var meter starvationMeter
	countHeldTicks := func(tickCount int, lateness time.Duration) (heldCount int) {
		for range tickCount {
			if meter.recordTick(lateness) {
				heldCount++
			}
		}
		return heldCount
	}
	require.Zero(t, countHeldTicks(100, 10*time.Millisecond))
	require.Equal(t, 2, countHeldTicks(1, time.Minute)+countHeldTicks(100, 0), "one pause is not starvation")
	require.Equal(t, 75, countHeldTicks(100, time.Second))
	require.LessOrEqual(t, countHeldTicks(100, 0), int(maxTimeoutHold/replica.TickInterval))
}
