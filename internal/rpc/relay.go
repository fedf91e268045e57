package rpc

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc/health"
)

// RelayedPrefix selects, by the prefix of their names, the methods that a third node may forward around a broken link.
// The forwarding method has that prefix too, so a server authorizes it as it does those methods.
type RelayedPrefix string

type relayRequest struct {
	Peer    topology.Peer
	Method  string
	Message []byte
}

type relayResponse struct {
	Message []byte
	// TransportFailure is empty if the peer has answered.
	TransportFailure string `cbor:",omitempty"`
}

func (prefix RelayedPrefix) getRelayMethod() Method[relayRequest, relayResponse] {
	return Method[relayRequest, relayResponse](prefix + "Relay")
}

// HandleRelayedCalls makes server forward calls without payloads through client, once each and with the credentials of
// client.
func (prefix RelayedPrefix) HandleRelayedCalls(server *Server, client *Client) {
	prefix.getRelayMethod().Handle(
		server,
		func(ctx context.Context, request relayRequest) (response relayResponse, err error) {
			if !strings.HasPrefix(request.Method, string(prefix)) {
				return response, errkind.Invalid.Errorf("method %q lacks the prefix %q of relayed calls", request.Method, prefix)
			}
			err = client.Health.RunWhileReachable(ctx, request.Peer, func(ctx context.Context) error {
				return client.runTrackedCall(ctx, request.Peer, request.Method, func(ctx context.Context) error {
					return client.exchangeMessages(
						ctx,
						request.Peer,
						request.Method,
						request.Message,
						nil,
						func(message []byte, _ io.Reader) error {
							response.Message = append([]byte(nil), message...)
							return nil
						},
					)
				})
			})
			if errors.Is(err, ErrTransport) || errors.Is(err, health.ErrUnreachable) {
				return relayResponse{TransportFailure: err.Error()}, nil
			}
			return response, err
		},
	)
}

// RelayTable holds the relay of each peer that has one. It is safe for concurrent use.
type RelayTable struct {
	Prefix RelayedPrefix
	relays atomic.Pointer[map[topology.NodeID]topology.Peer]
}

// SwapRelays replaces all relays, and returns the previous ones. Neither map may be modified.
func (table *RelayTable) SwapRelays(relays map[topology.NodeID]topology.Peer) map[topology.NodeID]topology.Peer {
	if previous := table.relays.Swap(&relays); previous != nil {
		return *previous
	}
	return nil
}

type relayTableKey struct{}

// WithRelayTable returns a context in which Method.Call uses the relay of a peer while that peer is unreachable or
// refusing.
func WithRelayTable(ctx context.Context, table *RelayTable) context.Context {
	return context.WithValue(ctx, relayTableKey{}, table)
}

// GetNextHop returns the relay that the calls of ctx to peer use now, or else peer.
func (client *Client) GetNextHop(ctx context.Context, peer topology.Peer) topology.Peer {
	relay, _ := client.findRelay(ctx, peer)
	return relay
}

// findRelay returns peer and a nil table if calls go to peer directly.
func (client *Client) findRelay(ctx context.Context, peer topology.Peer) (topology.Peer, *RelayTable) {
	if table, _ := ctx.Value(relayTableKey{}).(*RelayTable); table != nil && table.relays.Load() != nil {
		if relay, exists := (*table.relays.Load())[peer.ID]; exists && client.Health.GetState(peer) > health.Slow {
			return relay, table
		}
	}
	return peer, nil
}

// callThroughRelay never returns ErrNotDelivered for the link from relay to peer.
func (method Method[Request, Response]) callThroughRelay(
	ctx context.Context, client *Client, prefix RelayedPrefix, relay, peer topology.Peer, request Request,
) (response Response, err error) {
	relayed, err := prefix.getRelayMethod().CallStream(
		ctx, client, relay, relayRequest{peer, string(method), codec.Encode(request)}, nil, nil,
	)
	if err != nil {
		return response, err
	}
	if relayed.TransportFailure != "" {
		return response, errkind.Unavailable.Errorf(
			"%w through the relay at %s: %s", ErrTransport, relay.Address, relayed.TransportFailure,
		)
	}
	return codec.Decode[Response](relayed.Message)
}
