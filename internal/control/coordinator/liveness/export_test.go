package liveness

import (
	"context"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

// SuppressProbes makes every later probe of peer end without a result.
func (m *Monitor) SuppressProbes(peer topology.Peer) {
	m.prober.latePeers.Store(peer, true)
	m.lateProbers.Store(peer, true)
}

// AddReply records the answer to a probe that began at startedAt.
func (m *Monitor) AddReply(startedAt time.Time, reply *ProbeReply) {
	m.addResults("first", startedAt, probeResult{Node: reply.Info.ID, Reply: reply})
}

// AddRefusals records that the node id has refused the connections of two machines.
func (m *Monitor) AddRefusals(id topology.NodeID) {
	failure := &probeFailure{Reason: cluster.NoAnswer, IsConclusive: true, IsRefusal: true}
	for _, from := range []machine{"first", "second"} {
		m.addResults(from, time.Now(), probeResult{Node: id, Failure: failure})
	}
}

// CheckNodes is the handler of the method of that name.
func (m *Monitor) CheckNodes(ctx context.Context) ([]topology.NodeID, error) {
	return m.checkNodes(ctx, 0)
}
