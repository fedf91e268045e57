package transport

import (
	"errors"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/rpc"
)

// Only a leader changes the addresses of a membership, and members that have all moved could elect none.
// So a host that cannot connect to a member tries that node's other addresses in turn.

// ResolvePeer returns peer with the address to dial.
func (endpoint *Endpoint) ResolvePeer(peer topology.Peer) topology.Peer {
	if address, isRedirected := endpoint.redirections.Load(peer); isRedirected {
		peer.Address = address.(string)
	}
	return peer
}

// handleDialError follows the failure err of a stream to peer, which ResolvePeer had turned into dialed.
func (endpoint *Endpoint) handleDialError(peer, dialed topology.Peer, err error) {
	if !errors.Is(err, rpc.ErrNotDelivered) {
		return
	}
	addresses := append(endpoint.options.ListAddresses(peer.ID), peer.Address)
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	if next := addresses[(slices.Index(addresses, dialed.Address)+1)%len(addresses)]; next == peer.Address {
		endpoint.redirections.Delete(peer)
	} else {
		endpoint.redirections.Store(peer, next)
	}
}
