package transport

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

// A server on a copy of a member's directory has that member's ID. If both took part in Raft, one would be credited
// with the entries and votes of the other. So a host takes the messages of an ID from one address, until the server
// there has stopped. If that server was only paused or cut off, it lacks what its successor has acknowledged, and must
// restart in order to recover.

const (
	addressCallTimeout = time.Second
	// unresponsiveSenderTimeout exceeds the time within which the root accepts or refuses a node's new address.
	unresponsiveSenderTimeout = 12 * time.Second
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
	// unresponsiveSince maps a topology.Peer that blocks another's admission to the time.Time of its first unanswered
	// call.
	unresponsiveSince sync.Map
	// incarnations maps a topology.Peer to the incarnation that has last sent from it.
	incarnations sync.Map
	// replaced has a key for each incarnation whose admission has passed to another address.
	replaced sync.Map
}

func (senders *senderTable) isAdmitted(sender topology.Peer) bool {
	address, _ := senders.addresses.Load(sender.ID)
	return address == sender.Address
}

func (endpoint *Endpoint) receiveAddressRequest(context.Context, struct{}) (string, error) {
	return endpoint.options.Self.Address, nil
}

// admitSender fails if a server with the ID of sender may be running at another address, or has done so since
// senderIncarnation began.
func (endpoint *Endpoint) admitSender(ctx context.Context, sender topology.Peer, senderIncarnation incarnation) error {
	if _, isReplaced := endpoint.senders.replaced.Load(senderIncarnation); isReplaced {
		return errSenderReplaced.Errorf(
			"a server on a copy of this directory has acted as node %s since this one started: start only one of them",
			sender.ID,
		)
	}
	endpoint.senders.incarnations.Store(sender, senderIncarnation)
	endpoint.senders.unresponsiveSince.Delete(sender)
	admitted, isKnown := endpoint.senders.addresses.Load(sender.ID)
	if admitted == sender.Address {
		return nil
	}
	others := endpoint.options.ListMemberAddresses(sender.ID)
	isRecorded := slices.Contains(others, sender.Address)
	if isKnown {
		others = []string{admitted.(string)}
	}
	for _, address := range others {
		if address != sender.Address &&
			!endpoint.mayReplaceSender(ctx, topology.Peer{ID: sender.ID, Address: address}, sender, isRecorded) {
			return errkind.Conflict.Errorf(
				"node %s may still run at %s, so its messages from %s are refused", sender.ID, address, sender.Address,
			)
		}
	}
	// If a concurrent call has admitted another address, the check of each frame refuses this one.
	_, exists := endpoint.senders.addresses.LoadOrStore(sender.ID, sender.Address)
	if exists && endpoint.senders.addresses.CompareAndSwap(sender.ID, admitted, sender.Address) {
		formerIncarnation, _ := endpoint.senders.incarnations.Load(topology.Peer{ID: sender.ID, Address: admitted.(string)})
		endpoint.senders.replaced.Store(formerIncarnation, struct{}{})
	}
	return nil
}

// mayReplaceSender reports whether former has stopped, or is the same server as sender. Its silence suffices at once
// if isRecorded, which means that a membership has the address of sender.
func (endpoint *Endpoint) mayReplaceSender(ctx context.Context, former, sender topology.Peer, isRecorded bool) bool {
	callCtx, cancel := context.WithTimeout(ctx, addressCallTimeout)
	defer cancel()
	address, err := addressMethod.Call(callCtx, endpoint.options.Client, former, struct{}{})
	switch {
	case ctx.Err() != nil:
		return false
	case err == nil:
		endpoint.senders.unresponsiveSince.Delete(former)
		return address == sender.Address
	case isRecorded || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, rpc.ErrWrongNode):
		return true
	}
	since, _ := endpoint.senders.unresponsiveSince.LoadOrStore(former, time.Now())
	return time.Since(since.(time.Time)) >= unresponsiveSenderTimeout
}
