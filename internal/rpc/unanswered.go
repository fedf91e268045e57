package rpc

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/topology"
)

const (
	// slowCallDuration is how long a call runs before its peer counts as unanswered.
	slowCallDuration = 2 * time.Second
	// failureMemory is how long a peer counts as unanswered after a slow call or a transport failure.
	failureMemory = 2 * time.Second
)

// unansweredPeers tracks the peers that this client may be unable to reach.
type unansweredPeers struct {
	mutex sync.Mutex
	peers map[topology.NodeID]unansweredPeer
}

type unansweredPeer struct {
	slowCallCount int
	updatedAt     time.Time
}

// ListUnansweredPeers returns the peers of the calls that are slow, or recently were slow or failed in transport.
// A slow handler has the same effect as a broken link, so the result only says which links are worth a probe.
func (client *Client) ListUnansweredPeers() []topology.NodeID {
	tracker := &client.unanswered
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	maps.DeleteFunc(tracker.peers, func(_ topology.NodeID, peer unansweredPeer) bool {
		return peer.slowCallCount == 0 && time.Since(peer.updatedAt) > failureMemory
	})
	return slices.Collect(maps.Keys(tracker.peers))
}

// trackCall runs call, which goes to the node id.
func (tracker *unansweredPeers) trackCall(ctx context.Context, id topology.NodeID, call func() error) error {
	slowDuration := slowCallDuration
	if getFrameCount(ctx) != nil {
		slowDuration = math.MaxInt64
	}
	slowTimer := time.AfterFunc(slowDuration, func() { tracker.updatePeer(id, 1) })
	err := call()
	if !slowTimer.Stop() {
		tracker.updatePeer(id, -1)
	} else if errors.Is(err, ErrTransport) && ctx.Err() == nil {
		tracker.updatePeer(id, 0)
	}
	return err
}

func (tracker *unansweredPeers) updatePeer(id topology.NodeID, slowCallDelta int) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.peers[id] = unansweredPeer{tracker.peers[id].slowCallCount + slowCallDelta, time.Now()}
}
