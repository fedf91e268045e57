package routing

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

// Probes are small, so they pass a link that drops large packets, on which a large call or reply would wait forever.

const (
	// packetCheckDelay is how long a call waits before its link is checked.
	packetCheckDelay = 2 * time.Second
	// packetCheckInterval is the minimum time between two completed checks of one link.
	packetCheckInterval = 15 * time.Second
	// packetFailureLifetime is how long slow calls leave a link without another check.
	packetFailureLifetime = 5 * time.Minute
)

// packetChecks records which of a router's links carry large packets.
type packetChecks struct {
	// recentPeers has a key for each topology.Peer whose check is running, or has ended within packetCheckInterval.
	recentPeers sync.Map
	// failureTimes maps a topology.Peer whose latest check has failed to the time.Time of that failure.
	failureTimes sync.Map
}

func (checks *packetChecks) dropsLargePackets(p path) bool {
	failedAt, hasFailed := checks.failureTimes.Load(p.getFirstHop())
	return hasFailed && time.Since(failedAt.(time.Time)) < packetFailureLifetime
}

// checkLargePackets checks the link to peer until ctx, which is that of a slow call, ends.
func (router *Router) checkLargePackets(ctx context.Context, peer topology.Peer) {
	checks := &router.packetChecks
	for clock.Sleep(ctx, packetCheckDelay) == nil {
		if _, isRecent := checks.recentPeers.LoadOrStore(peer, struct{}{}); isRecent {
			continue
		}
		switch isDelivered := router.client.CanExchangeLargePackets(qos.WithClass(ctx, qos.ClassControl), peer); {
		case ctx.Err() != nil:
			checks.recentPeers.Delete(peer)
			return
		case isDelivered:
			checks.failureTimes.Delete(peer)
		default:
			checks.failureTimes.Store(peer, time.Now())
		}
		time.AfterFunc(packetCheckInterval, func() { checks.recentPeers.Delete(peer) })
	}
}
