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
