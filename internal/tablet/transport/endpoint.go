// Package transport carries the messages of all replicas between two hosts in shared streams.
//
// It may drop, delay and reorder messages, as Raft allows, and never blocks a sender. It delivers the messages of a
// node ID from one address at a time, and only within one restore epoch.
package transport

import (
	"context"
	"math/rand/v2"
	"sync"

	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

// Options connect an Endpoint to its host. All fields are required, and no callback but Deliver may block.
type Options struct {
	Self   topology.Peer
	Client *rpc.Client
	// StartTask runs task in a goroutine that the host waits for. It reports false if the host has stopped.
	StartTask func(task func()) bool
	// Fail stops the host.
	Fail func(error)

	// GetRestoreEpoch and IsLowOnSpace are reported to each peer. A change ends the streams.
	GetRestoreEpoch func() uint32
	IsLowOnSpace    func() bool
	// ListAddresses returns a new slice of the addresses that a node may have.
	ListAddresses func(topology.NodeID) []string
	// ListMemberAddresses returns the addresses of a node in the memberships of the host's replicas.
	ListMemberAddresses func(topology.NodeID) []string

	// Deliver runs in the goroutine of an incoming stream. Its error ends that stream.
	Deliver func(from topology.Peer, id wire.ID, message replica.Message) error
	// OnSpaceReport receives the IsLowOnSpace of a peer at the start of each of its streams.
	OnSpaceReport func(sender topology.NodeID, isLow bool)
	// OnBrokenStream follows the failure of a stream in either direction.
	OnBrokenStream func(topology.Peer)
	// OnAppendsDropped follows the loss of the appends that were queued for a node.
	OnAppendsDropped func(topology.NodeID)
}

// Endpoint sends and receives the messages of one host. It is safe for concurrent use.
type Endpoint struct {
	ctx         context.Context
	options     Options
	incarnation incarnation
	senders     senderTable
	// links maps a linkKey to its *link.
	links sync.Map
	// receipts maps a topology.NodeID to its *peerReceipts.
	receipts sync.Map
	// redirections maps a topology.Peer to the address that replaces its own; see ResolvePeer.
	redirections sync.Map
}

// NewEndpoint returns an endpoint that sends until ctx ends. It receives nothing before Register.
func NewEndpoint(ctx context.Context, options Options) *Endpoint {
	return &Endpoint{ctx: ctx, options: options, incarnation: incarnation(rand.Uint64())}
}

// Register serves the streams of peers on server.
func (endpoint *Endpoint) Register(server *rpc.Server) {
	addressMethod.Handle(server, endpoint.receiveAddressRequest)
	messagesMethod.HandleStream(server, endpoint.receiveMessages)
}
