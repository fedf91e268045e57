package storage

import (
	"restripe/internal/base/topology"
)

// ListSuspects returns the nodes that reads avoid.
func (client *Client) ListSuspects() (nodes []topology.NodeID) {
	for node := range client.suspects.Range {
		if client.isSuspected(node.(topology.NodeID)) {
			nodes = append(nodes, node.(topology.NodeID))
		}
	}
	return nodes
}
