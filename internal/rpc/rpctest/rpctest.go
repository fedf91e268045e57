// Package rpctest starts RPC endpoints on loopback for tests.
package rpctest

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/rpc"
)

// NewCredentials returns credentials from a new authority. All endpoints of one test share them.
func NewCredentials(t testing.TB) *rpc.Credentials {
	authority, err := rpc.NewAuthority()
	require.NoError(t, err)
	encoded, err := authority.IssueCredentials("test")
	require.NoError(t, err)
	credentials, err := rpc.ParseCredentials(encoded)
	require.NoError(t, err)
	return credentials
}

// Endpoint is a running server and a client that share a meter.
type Endpoint struct {
	Peer   topology.Peer
	Server *rpc.Server
	Client *rpc.Client
	Meter  *rpc.Meter
}

// StartEndpoint serves as peer until Close or the end of the test. An empty address selects a free port.
func StartEndpoint(t testing.TB, credentials *rpc.Credentials, peer topology.Peer) *Endpoint {
	if peer.Address == "" {
		peer.Address = "127.0.0.1:0"
	}
	listener, err := net.Listen("tcp", peer.Address)
	require.NoError(t, err)
	peer.Address = listener.Addr().String()
	meter := &rpc.Meter{}
	endpoint := &Endpoint{
		Peer:   peer,
		Meter:  meter,
		Server: rpc.NewServer(peer.ID, credentials, meter),
		Client: rpc.NewClient(credentials, meter),
	}
	go func() { _ = endpoint.Server.Serve(listener) }()
	t.Cleanup(endpoint.Close)
	return endpoint
}

// Close stops the server and closes the client's idle connections.
func (endpoint *Endpoint) Close() {
	_ = endpoint.Server.Close()
	endpoint.Client.Close()
}
