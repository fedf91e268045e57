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
	addresses, isReplaced := host.options.ListAddresses(peer.ID)
	addresses = append(addresses, peer.Address)
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	if next := addresses[(slices.Index(addresses, dialed.Address)+1)%len(addresses)]; next == peer.Address {
		host.redirections.Delete(peer)
	} else {
		host.redirections.Store(peer, next)
	}
	if len(addresses) > 1 || !isReplaced {
		return
	}
	for _, d := range host.listDrivers() {
		// The configuration can lack a server that has joined since. If this host has moved, it is newer than the membership.
		status := d.status.Load()
		hasMoved := slices.ContainsFunc(status.Membership.Peers, func(member topology.Peer) bool {
			return member.ID == host.options.Self.ID && member != host.options.Self
		})
		if !status.IsRecovered && (errors.Is(err, rpc.ErrWrongNode) || hasMoved) {
			d.offerAction(func() { d.replica.ReportReplaced(peer.ID) })
		}
	}
}
