package cluster

import (
	"cmp"
	"slices"

	"restripe/internal/base/topology"
)

// MaxSuccessorCount is the length of Successors, and so the number of storage nodes' records that a join changes.
const MaxSuccessorCount = 8

// StorageRing holds the storage nodes that have not been replaced, ordered by their random IDs. The first follows the last.
//
// Each storage node stores its Successors, so a restore can traverse the ring from any node that answers. It either
// learns of every node, or of at least MaxSuccessorCount that do not answer.
type StorageRing []topology.Peer

// Successors are the nodes that follow one node in a StorageRing, the nearest first.
type Successors []topology.Peer

// NewStorageRing returns the ring of clusterMap. It omits a node that only a backup lists, since that may have left.
func NewStorageRing(clusterMap *Map) (ring StorageRing) {
	isMember := func(node Node) bool { return node.IsJoinedStorage() && !node.IsAbsentSinceRestore }
	for _, id := range slices.Sorted(slices.Values(clusterMap.SelectNodeIDs(isMember))) {
		ring = append(ring, clusterMap.Nodes[id].GetPeer())
	}
	return ring
}

// ListSuccessors returns nil if the node id is not in the ring.
func (ring StorageRing) ListSuccessors(id topology.NodeID) (successors Successors) {
	index, exists := slices.BinarySearchFunc(ring, id, func(peer topology.Peer, id topology.NodeID) int {
		return cmp.Compare(peer.ID, id)
	})
	for distance := 1; exists && distance <= min(MaxSuccessorCount, len(ring)-1); distance++ {
		successors = append(successors, ring[(index+distance)%len(ring)])
	}
	return successors
}

// IsInRange reports whether the successors of the node ownerID would include id if that node had been in their ring.
func (successors Successors) IsInRange(ownerID, id topology.NodeID) bool {
	// The differences wrap around, like the ring.
	return len(successors) > 0 && id != ownerID && id-ownerID <= successors[len(successors)-1].ID-ownerID
}
