package server

import (
	"context"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"restripe/internal/base/topology"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
)

// While the root has no leader, no node can register a new address. The seeds then stand in for the map.
const (
	// announceAddressMethod is membership.AnnounceNode for a new node or one without shards. It
	// concerns neither init nor a restore.
	announceAddressMethod rpc.Method[topology.Peer, metadata.Empty] = "node.AnnounceAddress"
	// listMovedPeersMethod returns those of the given nodes that have announced another address, with that address.
	listMovedPeersMethod rpc.Method[[]topology.Peer, []topology.Peer] = "node.ListMovedPeers"
)

// announcedAddresses holds the address that each node has last announced to this one.
type announcedAddresses struct {
	byNode *lru.Cache[topology.NodeID, string]
}

func newAnnouncedAddresses() announcedAddresses {
	// New fails only for a size below 1.
	byNode, _ := lru.New[topology.NodeID, string](maxAnnouncedCount)
	return announcedAddresses{byNode}
}

func (addresses announcedAddresses) registerHandlers(server *rpc.Server) {
	announceAddressMethod.Handle(server, addresses.addAddress)
	listMovedPeersMethod.Handle(server, addresses.listMovedPeers)
}

// listLatest returns the up to maxCount nodes that have announced themselves last.
func (addresses announcedAddresses) listLatest(maxCount int) (peers []topology.Peer) {
	ids := addresses.byNode.Keys()
	for _, id := range ids[max(0, len(ids)-maxCount):] {
		if address, isAnnounced := addresses.byNode.Peek(id); isAnnounced {
			peers = append(peers, topology.Peer{ID: id, Address: address})
		}
	}
	return peers
}

func (addresses announcedAddresses) addAddress(_ context.Context, peer topology.Peer) (metadata.Empty, error) {
	addresses.byNode.Add(peer.ID, peer.Address)
	return metadata.Empty{}, nil
}

func (addresses announcedAddresses) listMovedPeers(
	_ context.Context, peers []topology.Peer,
) (moved []topology.Peer, err error) {
	for _, peer := range peers {
		if address, isAnnounced := addresses.byNode.Peek(peer.ID); isAnnounced && address != peer.Address {
			moved = append(moved, topology.Peer{ID: peer.ID, Address: address})
		}
	}
	return moved, nil
}

// findMovedPeers asks all seeds, because a node announces itself only to some of them.
func findMovedPeers(
	ctx context.Context, client *rpc.Client, seeds []string, peers []topology.Peer,
) (moved []topology.Peer) {
	for _, reported := range callPeers(ctx, client, listSeedPeers(seeds), listMovedPeersMethod, peers) {
		moved = append(moved, slices.DeleteFunc(reported, func(peer topology.Peer) bool {
			return slices.Contains(moved, peer)
		})...)
	}
	return moved
}

func listSeedPeers(seeds []string) (peers []topology.Peer) {
	for _, address := range seeds {
		peers = append(peers, topology.Peer{Address: address})
	}
	return peers
}
