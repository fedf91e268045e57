package storage

import (
	"restripe/internal/base/topology"
	"restripe/internal/rpc/health"
)

// ListAvoidedNodes returns the nodes that reads avoid.
func (client *Client) ListAvoidedNodes() []topology.NodeID {
	return client.rpc.Health.ListPeers(health.Slow, health.Unreachable, health.Refusing)
}
