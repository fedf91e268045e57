package storage

import (
	"context"
	"errors"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
)

const (
	// probeInterval is the least time between two probes of a node.
	probeInterval = 100 * time.Millisecond
	// probeTimeout plus probeInterval is below suspicionDuration, so a node that never answers stays suspected.
	probeTimeout = time.Second
)

// startProbe reads ranges of source in the background, and suspects its node if that is late or fails. No client
// request then has to find out whether a node is still slow. A node has at most one probe at a time.
func (client *Client) startProbe(source Location, ranges shard.Ranges) {
	node := source.Peer.ID
	if _, isRunning := client.probedNodes.LoadOrStore(node, nil); isRunning {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(qos.WithClass(context.Background(), qos.ClassClient), probeTimeout)
		defer cancel()
		// A late probe is not cancelled, because the next one would then have to open a connection and be late too.
		lateTimer := time.AfterFunc(client.latencies.getHedgeDelay(ranges.CountBlocks()), func() { client.SuspectNode(node) })
		buffer, err := client.readCombination(ctx, source.Peer, readRequest{Terms: []shardTerm{{Shard: source.Shard, Coefficient: 1}}, Ranges: ranges})
		shard.ReleaseBuffers(buffer)
		if isLate := !lateTimer.Stop(); isLate || err != nil && !errors.Is(err, errkind.Corrupt) {
			client.SuspectNode(node)
		}
		time.AfterFunc(probeInterval, func() { client.probedNodes.Delete(node) })
	}()
}

// probeSuspects probes the suspected nodes that hold a part of the requested row.
func (client *Client) probeSuspects(request DataRequest) {
	for _, source := range request.Sources {
		if !source.IsDown && client.isSuspected(source.Peer.ID) && source.Shard.Role.IsStored(request.UsedSlots) {
			client.startProbe(source, shard.Ranges{request.Blocks})
		}
	}
}
