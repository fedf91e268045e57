package storage

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
)

// The root cannot mark nodes down without a quorum, so a gateway checks the nodes of its late calls itself. A check
// uses no disk and waits behind no data, so a node that is merely slow answers it.
const (
	// SilenceTimeout is how long a node must answer nothing to be silent. Starvation of this process extends it.
	SilenceTimeout   = 4 * time.Second
	silenceTickCount = int64(SilenceTimeout / clock.TickInterval)
	// watchLifetime is how long the checks go on after the last call of WatchNode.
	watchLifetime = 10 * time.Second
)

// nodeWatch is the evidence about a node since one of its calls was late.
type nodeWatch struct {
	requestedAt atomic.Pointer[time.Time]
	tickCount   atomic.Int64
	hasAnswered atomic.Bool
}

func (client *Client) isSilent(node topology.NodeID) bool {
	stored, _ := client.watches.Load(node)
	watch, isWatched := stored.(*nodeWatch)
	return isWatched && watch.tickCount.Load() >= silenceTickCount && !watch.hasAnswered.Load()
}

// WatchNode checks peer in the background until it answers, and reports whether it is silent by now.
func (client *Client) WatchNode(peer topology.Peer) (isSilent bool) {
	stored, isRunning := client.watches.LoadOrStore(peer.ID, &nodeWatch{})
	watch := stored.(*nodeWatch)
	if watch.requestedAt.Store(new(time.Now())); !isRunning {
		go client.runWatch(peer, watch)
	}
	return client.isSilent(peer.ID)
}

// ListSilentNodes returns the watched nodes that are silent.
func (client *Client) ListSilentNodes() (nodes []topology.NodeID) {
	for node := range client.watches.Range {
		if client.isSilent(node.(topology.NodeID)) {
			nodes = append(nodes, node.(topology.NodeID))
		}
	}
	return nodes
}

// runWatch overlaps its checks, so that a late answer counts, and a dead connection does not hide the node's return.
func (client *Client) runWatch(peer topology.Peer, watch *nodeWatch) {
	defer client.watches.Delete(peer.ID)
	var meter clock.StarvationMeter
	for !watch.hasAnswered.Load() && time.Since(*watch.requestedAt.Load()) < watchLifetime {
		go func() {
			// The gateway already has connections of this class, and later reads can use a new one.
			ctx, cancel := context.WithTimeout(qos.WithClass(context.Background(), qos.ClassClient), watchLifetime)
			defer cancel()
			_, err := checkMethod.Call(ctx, client.rpc, peer, struct{}{})
			client.recordAnswer(peer.ID, err)
		}()
		for range checkInterval / clock.TickInterval {
			dueAt := time.Now().Add(clock.TickInterval)
			if time.Sleep(clock.TickInterval); !meter.RecordTick(time.Since(dueAt)) {
				watch.tickCount.Add(1)
			}
		}
	}
}

// recordAnswer takes the result of a call to node. A refused connection is an answer: such calls fail at once.
func (client *Client) recordAnswer(node topology.NodeID, err error) {
	if watch, isWatched := client.watches.Load(node); isWatched && (!errors.Is(err, rpc.ErrTransport) || errors.Is(err, syscall.ECONNREFUSED)) {
		watch.(*nodeWatch).hasAnswered.Store(true)
	}
}
