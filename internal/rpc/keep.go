package rpc

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc/health"
)

const (
	// Spare connections are opened slowly, because no call waits for them and a handshake costs as much as 30 calls.
	spareDialsPerSecond = 200
	maxSpareDials       = 16
	// MaxSpareConnections is what all clients together may keep to one server. The other half of its limit is for their
	// calls.
	MaxSpareConnections = maxAcceptedCount / 2
	// keepAliveDelay is the idle time before TCP probes a connection that may stay open for good: an accepted one, or
	// one of the client class. The default of 15 seconds would cost a gateway of 4,000 nodes 2,000 packets a second.
	keepAliveDelay = time.Minute
)

// KeepSpareConnections opens connections until each of the peers of each class has countPerPeer idle ones, and exempts
// that many from the idle timeout. It replaces the peers of the previous call. It lowers countPerPeer to what the pool
// can hold, and ignores failed dials.
func (client *Client) KeepSpareConnections(ctx context.Context, peers map[qos.Class][]topology.Peer, countPerPeer int) {
	keys := map[poolKey]struct{}{}
	for class, classPeers := range peers {
		for _, peer := range classPeers {
			keys[poolKey{peer, class}] = struct{}{}
		}
	}
	countPerPeer = min(countPerPeer, client.idle.idleLimit/max(len(keys), 1))
	client.idle.setSpares(keys, countPerPeer)
	limiter := rate.NewLimiter(spareDialsPerSecond, maxSpareDials)
	// Usually no peer lacks one, so most are checked only here.
	var incompleteKeys []poolKey
	for key := range keys {
		if client.idle.needsSpare(key, countPerPeer) {
			incompleteKeys = append(incompleteKeys, key)
		}
	}
	// Every peer gets its first connection before any gets a second. The order is random, so clients do not dial one
	// server together.
	for count := 1; count <= countPerPeer; count++ {
		var dials errgroup.Group
		dials.SetLimit(maxSpareDials)
		for _, key := range incompleteKeys {
			if client.Health.GetState(key.peer) == health.Healthy && client.idle.needsSpare(key, count) &&
				limiter.Wait(ctx) == nil {
				dials.Go(func() error { return client.dialSpare(ctx, key) })
			}
		}
		_ = dials.Wait()
	}
}

func (client *Client) dialSpare(ctx context.Context, key poolKey) error {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dialed, err := client.idle.dial(ctx, key, func() {})
	if err == nil {
		client.idle.putConnection(key, dialed)
	}
	return err
}

func (pool *connectionPool) setSpares(keys map[poolKey]struct{}, countPerKey int) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.spareKeys, pool.sparesPerKey = keys, countPerKey
}

// needsSpare closes the idle connections of key that their server has closed, and reports whether fewer than count are
// left. It is false while calls wait for a connection, because they dial at their own pace.
func (pool *connectionPool) needsSpare(key poolKey, count int) bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	// A server that stops closes all of its connections, so it is enough to check the oldest.
	for len(pool.byKey[key]) > 0 && pool.byKey[key][0].Value.(idleConnection).socket.isReadable() {
		pool.removeLocked(key, 0).Close()
	}
	return len(pool.byKey[key]) < count && pool.queues[key] == nil
}

// isSpareLocked reports whether every idle connection of key is exempt from the idle timeout.
func (pool *connectionPool) isSpareLocked(key poolKey) bool {
	_, hasSpares := pool.spareKeys[key]
	return hasSpares && len(pool.byKey[key]) <= pool.sparesPerKey
}
