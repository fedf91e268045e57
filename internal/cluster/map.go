// Package cluster defines the cluster map, which the root tablet stores, and the client that caches it.
package cluster

import (
	"cmp"
	"maps"
	"slices"

	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/placement"
	"restripe/internal/rpc"
	"restripe/internal/storage"
	"restripe/internal/tablet"
)

// Map is an immutable snapshot of the root tablet, without its buckets. The zero value precedes the first.
type Map struct {
	Version uint64
	Config
	Nodes   map[rpc.NodeID]Node
	Tablets map[tablet.ID]Tablet
}

// Delta holds the records that changed after some version. Records are never removed.
type Delta struct {
	Version uint64
	Config  *Config
	Nodes   []Node
	Tablets []Tablet
}

// ApplyDelta returns the map at the version of delta.
func (current *Map) ApplyDelta(delta Delta) *Map {
	next := &Map{Version: delta.Version, Config: current.Config, Nodes: map[rpc.NodeID]Node{}, Tablets: map[tablet.ID]Tablet{}}
	maps.Copy(next.Nodes, current.Nodes)
	maps.Copy(next.Tablets, current.Tablets)
	if delta.Config != nil {
		next.Config = *delta.Config
	}
	for _, node := range delta.Nodes {
		next.Nodes[node.ID] = node
	}
	for _, entry := range delta.Tablets {
		next.Tablets[entry.ID] = entry
	}
	return next
}

// Tablet routes requests to a Raft group. The group itself is the authority on its members.
type Tablet struct {
	ID      tablet.ID  `cbor:"1,keyasint"`
	Members []rpc.Peer `cbor:"2,keyasint"`
	// IsReady is true once the tablet has elected a leader.
	IsReady bool `cbor:"3,keyasint"`
}

// NodeState is the failure detector's verdict on a node.
type NodeState uint8

// The states of a node. The zero value describes a node that the map does not list yet.
const (
	NodeDown NodeState = iota
	NodeUp
	// NodeLost has been down for the repair delay.
	NodeLost
	// NodeReplaced has given its name to a node with a new disk.
	NodeReplaced
)

func (state NodeState) String() string { return [...]string{"down", "up", "lost", "replaced"}[state] }

// IsGone reports whether the node's shards and replicas should be rebuilt elsewhere.
func (state NodeState) IsGone() bool { return state >= NodeLost }

// NodeInfo is what a node says about itself.
type NodeInfo struct {
	ID rpc.NodeID `cbor:"1,keyasint"`
	// Incarnation is random and differs at each start of the process.
	Incarnation   uint64        `cbor:"2,keyasint"`
	Name          string        `cbor:"3,keyasint"`
	Address       string        `cbor:"4,keyasint"`
	Rack          string        `cbor:"5,keyasint"`
	Cohort        string        `cbor:"6,keyasint"`
	Roles         []config.Role `cbor:"7,keyasint"`
	LinkBandwidth int64         `cbor:"8,keyasint"`
	CapacityBytes int64         `cbor:"9,keyasint"`
	// FreeBytes is available to clients and conversion. RepairFreeBytes includes repair's reserve.
	FreeBytes       int64 `cbor:"10,keyasint"`
	RepairFreeBytes int64 `cbor:"11,keyasint"`
}

// Node is the root tablet's record of a node.
type Node struct {
	NodeInfo `cbor:"1,keyasint"`
	State    NodeState `cbor:"2,keyasint"`
	// Epoch grows whenever the node restarts or comes back up. It may have lost or missed writes in
	// between, so its shards count as healthy only after an audit in the current epoch.
	Epoch uint64 `cbor:"3,keyasint"`
}

// GetPeer returns the node's RPC destination.
func (info NodeInfo) GetPeer() rpc.Peer { return rpc.Peer{ID: info.ID, Address: info.Address} }

// HasRole reports whether the node runs role.
func (info NodeInfo) HasRole(role config.Role) bool { return slices.Contains(info.Roles, role) }

// GetPlacementNode describes the node to package placement.
func (info NodeInfo) GetPlacementNode() placement.Node {
	return placement.Node{ID: uint64(info.ID), Rack: info.Rack, Cohort: info.Cohort, FreeBytes: info.FreeBytes}
}

// ListNodes returns the nodes for which isSelected holds, by name.
func (current *Map) ListNodes(isSelected func(Node) bool) []Node {
	var nodes []Node
	for _, node := range current.Nodes {
		if isSelected(node) {
			nodes = append(nodes, node)
		}
	}
	slices.SortFunc(nodes, func(a, b Node) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	return nodes
}

// IsUpStorage reports whether the node can serve shards now.
func (node Node) IsUpStorage() bool { return node.State == NodeUp && node.HasRole(config.RoleStorage) }

// ListObjectTablets returns the ready tablets other than the root, in order.
func (current *Map) ListObjectTablets() []tablet.ID {
	ids := slices.Sorted(maps.Keys(current.Tablets))
	return slices.DeleteFunc(ids, func(id tablet.ID) bool { return id == metadata.RootTablet || !current.Tablets[id].IsReady })
}

// PlaceMembers returns the voters that a tablet should have: 2r+1 of them, so that it tolerates as many
// losses as a stripe. Members that are gone stay only while there is no node to replace them.
func (current *Map) PlaceMembers(members []rpc.Peer) []rpc.Peer {
	voterCount := 2*current.Settings.Code.ParitySlots + 1
	var kept, candidates []placement.Node
	var gone, placed []rpc.Peer
	for _, member := range members {
		if node, exists := current.Nodes[member.ID]; !exists {
			return members
		} else if node.State.IsGone() {
			gone = append(gone, member)
		} else {
			kept = append(kept, node.GetPlacementNode())
		}
	}
	for _, node := range current.ListNodes(func(node Node) bool { return node.State == NodeUp && node.HasRole(config.RoleMetadata) }) {
		candidates = append(candidates, node.GetPlacementNode())
	}
	replicaCounts := map[uint64]int{}
	for _, entry := range current.Tablets {
		for _, member := range entry.Members {
			replicaCounts[uint64(member.ID)]++
		}
	}
	for _, node := range placement.PlaceMembers(kept, candidates, voterCount, replicaCounts) {
		placed = append(placed, current.Nodes[rpc.NodeID(node.ID)].GetPeer())
	}
	return append(placed, gone[:min(len(gone), max(0, voterCount-len(placed)))]...)
}

// IsShardHealthy reports whether a shard is reachable and known to hold every live row.
func (current *Map) IsShardHealthy(entry metadata.Shard) bool {
	node := current.Nodes[entry.Node]
	return node.State == NodeUp && node.Epoch == entry.AuditedEpoch && entry.Damage == metadata.Intact
}

// LocateShard returns the address of one of a volume's shards.
func (current *Map) LocateShard(volume *metadata.Volume, entry metadata.Shard) storage.Location {
	node := current.Nodes[entry.Node]
	return storage.Location{Shard: volume.GetShardID(entry), Peer: rpc.Peer{ID: entry.Node, Address: node.Address}, IsDown: node.State != NodeUp}
}

// LocateSources returns the shards from which a volume can be read or rebuilt, the intact ones first.
func (current *Map) LocateSources(volume *metadata.Volume) []storage.Location {
	var sources []storage.Location
	for _, damage := range []metadata.Damage{metadata.Intact, metadata.Incomplete} {
		for _, entry := range volume.ListCommittedShards() {
			if entry.Damage == damage {
				sources = append(sources, current.LocateShard(volume, entry))
			}
		}
	}
	return sources
}
