package rpc

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

const (
	idleTimeout = 60 * time.Second
	// maxIdleCount bounds the idle connections of a client. A gateway of 10,000 nodes needs two for each, or it
	// closes connections as fast as it opens them; see journal/scale-machines.md.
	maxIdleCount = 25_000
	// A server with more than maxAcceptedCount connections of storage nodes, or of other callers, closes each of that
	// kind after its call.
	maxAcceptedCount = 4096
)

type poolKey struct {
	peer  topology.Peer
	class qos.Class
}

type idleConnection struct {
	*connection
	key       poolKey
	expiresAt time.Time
}

// connectionPool keeps idle connections. It reuses the newest and closes the oldest.
type connectionPool struct {
	mutex sync.Mutex
	// byAge holds an idleConnection in each element. It and the slices of byKey have the oldest first.
	byAge       list.List
	byKey       map[poolKey][]*list.Element
	expiryTimer *time.Timer
	// idleLimit bounds the length of byAge. It is at most maxIdleCount, and does not change after the first call.
	idleLimit int
	// queues has the keys for which calls wait or dials run.
	queues map[poolKey]*dialQueue
	// dialCount is the number of running dials of all keys.
	dialCount int
	// Up to sparesPerKey idle connections of each of spareKeys do not expire. They count towards idleLimit.
	spareKeys    map[poolKey]struct{}
	sparesPerKey int
	// dial calls onConnected before the TLS handshake.
	dial func(ctx context.Context, key poolKey, onConnected func()) (*connection, error)
}

func (pool *connectionPool) removeLocked(key poolKey, index int) *connection {
	elements := pool.byKey[key]
	idle := pool.byAge.Remove(elements[index]).(idleConnection)
	pool.byKey[key] = slices.Delete(elements, index, index+1)
	if len(elements) == 1 {
		delete(pool.byKey, key)
	}
	return idle.connection
}

func (pool *connectionPool) hasIdleConnection(key poolKey) bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return len(pool.byKey[key]) > 0
}

// putConnection takes back the connection of a call that has ended.
func (pool *connectionPool) putConnection(key poolKey, connection *connection) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if queue := pool.queues[key]; queue != nil {
		queue.hasProgress = true
	}
	pool.offerLocked(key, connection)
}

// offerLocked gives connection to the oldest waiter, or else keeps it as idle.
func (pool *connectionPool) offerLocked(key poolKey, connection *connection) {
	if queue := pool.queues[key]; queue != nil && len(queue.waiters) > 0 {
		queue.waiters[0].result <- dialResult{connection: connection}
		queue.waiters = queue.waiters[1:]
		return
	}
	now := time.Now()
	pool.appendLocked(key, connection, now)
	pool.trimLocked(pool.idleLimit, now)
}

func (pool *connectionPool) appendLocked(key poolKey, connection *connection, now time.Time) {
	pool.byKey[key] = append(pool.byKey[key], pool.byAge.PushBack(idleConnection{connection, key, now.Add(idleTimeout)}))
}

// trimLocked closes the connections that have expired or exceed maxCount, and schedules the next expiry.
func (pool *connectionPool) trimLocked(maxCount int, now time.Time) {
	for pool.byAge.Len() > 0 {
		oldest := pool.byAge.Front().Value.(idleConnection)
		hasExpired := !now.Before(oldest.expiresAt)
		if hasExpired && pool.isSpareLocked(oldest.key) {
			pool.appendLocked(oldest.key, pool.removeLocked(oldest.key, 0), now)
			continue
		}
		if pool.byAge.Len() > maxCount || hasExpired {
			pool.removeLocked(oldest.key, 0).Close()
			continue
		}
		if pool.expiryTimer == nil {
			pool.expiryTimer = time.AfterFunc(oldest.expiresAt.Sub(now), func() { pool.trimConnections(pool.idleLimit) })
		}
		return
	}
}

func (pool *connectionPool) trimConnections(maxCount int) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.expiryTimer != nil {
		pool.expiryTimer.Stop()
		pool.expiryTimer = nil
	}
	pool.trimLocked(maxCount, time.Now())
}
