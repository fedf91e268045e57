package cluster

import "restripe/internal/base/topology"

// LinkID is equal for the nodes whose caps are pooled. It holds their host, or else the one node.
type LinkID struct {
	host string
	node topology.NodeID
}

// IsShared reports whether the link is that of a host.
func (id LinkID) IsShared() bool { return id.node == 0 }

// GetLinkID returns the link to which the node's caps contribute.
func (info NodeInfo) GetLinkID() LinkID {
	if info.SharesLink {
		return LinkID{host: info.GetHost()}
	}
	return LinkID{node: info.ID}
}

// CountLinkNodes returns the number of storage nodes that are up, and have the link and the cohort of node. It is at
// least 1.
func (current *Map) CountLinkNodes(node Node) int {
	type key struct{}
	type group struct {
		link   LinkID
		cohort string
	}
	nodeCounts := DeriveFromMembership(current, key{}, func() map[group]int {
		nodeCounts := map[group]int{}
		for _, member := range current.Nodes {
			if member.SharesLink && member.IsUpStorage() {
				nodeCounts[group{member.GetLinkID(), member.Cohort}]++
			}
		}
		return nodeCounts
	})
	return max(1, nodeCounts[group{node.GetLinkID(), node.Cohort}])
}
