package tablet

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
)

// A server on a copy of a member's directory has that member's ID. If both took part in Raft, one would be credited with the
// entries and votes of the other. So a host takes the messages of an ID from one address, until the server there has stopped.
// If that server was only paused or cut off, it lacks what its successor has acknowledged, and must restart in order to recover.

const (
	addressCallTimeout = time.Second
	// senderSilenceTimeout exceeds the time within which the root accepts or refuses a node's new address.
	senderSilenceTimeout = 12 * time.Second
)

// addressMethod returns the address under which the host sends its messages.
const addressMethod rpc.Method[struct{}, string] = "tablet.address"

// errSenderReplaced refuses a process that was running while another had its node ID. It stops that process's host.
const errSenderReplaced errkind.Kind = "sender replaced"

// incarnation is a random number that identifies one start of a host.
type incarnation uint64

type senderTable struct {
	// addresses maps a topology.NodeID to its admitted address.
	addresses sync.Map
	// silentSince maps a topology.Peer that blocks another's admission to the time.Time of its first unanswered call.
	silentSince sync.Map
	// incarnations maps a topology.Peer to the incarnation that has last sent from it.
	incarnations sync.Map
	// replaced has a key for each incarnation whose admission has passed to another address.
	replaced sync.Map
}

func (senders *senderTable) isAdmitted(sender topology.Peer) bool {
	address, _ := senders.addresses.Load(sender.ID)
	return address == sender.Address
}

func (host *Host) receiveAddressRequest(context.Context, struct{}) (string, error) {
	return host.options.Self.Address, nil
}

// admitSender fails if a server with the ID of sender may be running at another address, or has done so since senderIncarnation began.
func (host *Host) admitSender(ctx context.Context, sender topology.Peer, senderIncarnation incarnation) error {
	if _, isReplaced := host.senders.replaced.Load(senderIncarnation); isReplaced {
		return errSenderReplaced.Errorf("a server on a copy of this directory has acted as node %s since this one started: start only one of them", sender.ID)
	}
	host.senders.incarnations.Store(sender, senderIncarnation)
	host.senders.silentSince.Delete(sender)
	admitted, isKnown := host.senders.addresses.Load(sender.ID)
	if admitted == sender.Address {
		return nil
	}
	others := host.listMemberAddresses(sender.ID)
	isRecorded := slices.Contains(others, sender.Address)
	if isKnown {
		others = []string{admitted.(string)}
	}
	for _, address := range others {
		if address != sender.Address && !host.mayReplaceSender(ctx, topology.Peer{ID: sender.ID, Address: address}, sender, isRecorded) {
			return errkind.Conflict.Errorf("node %s may still run at %s, so its messages from %s are refused", sender.ID, address, sender.Address)
		}
	}
	// If a concurrent call has admitted another address, the check of each frame refuses this one.
	_, exists := host.senders.addresses.LoadOrStore(sender.ID, sender.Address)
	if exists && host.senders.addresses.CompareAndSwap(sender.ID, admitted, sender.Address) {
		formerIncarnation, _ := host.senders.incarnations.Load(topology.Peer{ID: sender.ID, Address: admitted.(string)})
		host.senders.replaced.Store(formerIncarnation, struct{}{})
	}
	return nil
}

// mayReplaceSender reports whether former has stopped, or is the same server as sender. Its silence suffices at once
// if isRecorded, which means that a membership has the address of sender.
func (host *Host) mayReplaceSender(ctx context.Context, former, sender topology.Peer, isRecorded bool) bool {
	callCtx, cancel := context.WithTimeout(ctx, addressCallTimeout)
	defer cancel()
	address, err := addressMethod.Call(callCtx, host.options.Client, former, struct{}{})
	switch {
	case ctx.Err() != nil:
		return false
	case err == nil:
		host.senders.silentSince.Delete(former)
		return address == sender.Address
	case isRecorded || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, rpc.ErrWrongNode):
		return true
	}
	since, _ := host.senders.silentSince.LoadOrStore(former, time.Now())
	return time.Since(since.(time.Time)) >= senderSilenceTimeout
}

// listMemberAddresses returns the addresses of node id in the memberships of the host's replicas.
func (host *Host) listMemberAddresses(id topology.NodeID) (addresses []string) {
	for _, d := range host.listDrivers() {
		for _, peer := range d.status.Load().Membership.Peers {
			if peer.ID == id && !slices.Contains(addresses, peer.Address) {
				addresses = append(addresses, peer.Address)
			}
		}
	}
	return addresses
}
