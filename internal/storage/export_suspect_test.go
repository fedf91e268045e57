package storage

import "restripe/internal/rpc"

// ListSuspects returns the nodes that reads avoid.
func (client *Client) ListSuspects() (nodes []rpc.NodeID) {
	for node := range client.suspects.Range {
		if client.isSuspected(node.(rpc.NodeID)) {
			nodes = append(nodes, node.(rpc.NodeID))
		}
	}
	return nodes
}
