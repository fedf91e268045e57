package cluster

import (
	"restripe/internal/base/topology"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

func (node Node) isServingStorage() bool { return node.IsUpStorage() && node.IsInService() }

// ListServingStorage returns the storage nodes that are up and in service, by name. Nobody may modify the result.
func (current *Map) ListServingStorage() []topology.NodeID {
	type key struct{}
	return DeriveFromMembership(current, key{}, func() []topology.NodeID {
		return current.SelectNodeIDs(Node.isServingStorage)
	})
}

// HasReturningNode reports whether any node is down but not lost yet, or is up and in maintenance.
func (current *Map) HasReturningNode() bool {
	type key struct{}
	return DeriveFromMembership(current, key{}, func() bool {
		for _, node := range current.Nodes {
			if node.State == NodeDown || node.State == NodeUp && node.IsInMaintenance() {
				return true
			}
		}
		return false
	})
}

// GetPlacementPool returns the nodes of ListServingStorage that have free space for use, weighted by that space.
func (current *Map) GetPlacementPool(use shard.SpaceUse) *placement.Pool {
	type key shard.SpaceUse
	return DeriveFromVersion(current, key(use), func() *placement.Pool {
		var members []placement.Node
		for _, id := range current.ListServingStorage() {
			node := current.Nodes[id]
			member := node.GetPlacementNode()
			member.FreeBytes = node.GetFreeBytes(use)
			if member.FreeBytes > 0 {
				members = append(members, member)
			}
		}
		return placement.NewPool(members)
	})
}
