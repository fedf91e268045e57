package tablet

import (
	"errors"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/rpc"
)

// Only a leader changes the addresses of a membership, and members that have all moved could elect none.
// So a host that cannot connect to a member tries that node's other addresses in turn.

// resolvePeer returns peer with the address to dial.
func (host *Host) resolvePeer(peer topology.Peer) topology.Peer {
	if address, isRedirected := host.redirections.Load(peer); isRedirected {
		peer.Address = address.(string)
	}
	return peer
}

// handleDialError follows the failure err of a stream to peer, which resolvePeer had turned into dialed.
func (host *Host) handleDialError(peer, dialed topology.Peer, err error) {
	if !errors.Is(err, rpc.ErrNotDelivered) {
		return
	}
	addresses := append(host.options.ListAddresses(peer.ID), peer.Address)
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	if next := addresses[(slices.Index(addresses, dialed.Address)+1)%len(addresses)]; next == peer.Address {
		host.redirections.Delete(peer)
	} else {
		host.redirections.Store(peer, next)
	}
}
