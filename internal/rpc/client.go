package rpc

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"restripe/internal/base/qos"
	"restripe/internal/base/release"
	"restripe/internal/base/timing"
	"restripe/internal/base/topology"
	"restripe/internal/rpc/health"
)

const (
	dialTimeout = 5 * time.Second
	// unacknowledgedTimeout closes a connection whose packets vanish, as in a partition. It also limits a handshake.
	unacknowledgedTimeout = 30 * time.Second
	// salvageTimeout is how long the connection of a cancelled call gets to become reusable. It outlasts the delays
	// of an overload, which new handshakes would prolong.
	salvageTimeout = 10 * time.Second
	// maxSessionCount bounds the peers whose TLS sessions can be resumed.
	maxSessionCount = 8192
)

var (
	// ErrTransport marks a call that got no complete answer from the intended node.
	ErrTransport = errors.New("no answer")
	// ErrNotDelivered marks a transport failure in which no handler can have run.
	ErrNotDelivered = errors.New("request not delivered")
	// ErrWrongNode marks a call that was not delivered because another node of the cluster has the address.
	ErrWrongNode = errors.New("wrong node")
)

// Client makes calls. It is safe for concurrent use.
type Client struct {
	// Health is fed by every call of this client.
	Health *health.Table
	// CallDurations has one histogram per traffic class.
	CallDurations timing.Histograms
	// AuthorizeServer, if set before the first call, runs before each request is sent. Its error fails the call.
	AuthorizeServer func(method string, server *Caller) error

	credentials *Credentials
	dialer      Dialer
	tlsConfig   *tls.Config
	sessions    tls.ClientSessionCache
	handshakes  handshakeLimiter
	meter       *Meter
	idle        connectionPool
	callCounts  [qos.ClassCount]atomic.Int64
	// slowArrivalCount is the result of CountSlowArrivals.
	slowArrivalCount atomic.Int64
}

// NewClient returns a client that presents credentials and accounts its traffic to meter.
func NewClient(credentials *Credentials, meter *Meter) *Client {
	return NewClientWithDialer(NewOSNetwork(nil), credentials, meter)
}

// NewClientWithDialer is NewClient for the connections of dialer.
func NewClientWithDialer(dialer Dialer, credentials *Credentials, meter *Meter) *Client {
	client := &Client{
		credentials: credentials, dialer: dialer, tlsConfig: credentials.newTLSConfig(),
		sessions: tls.NewLRUClientSessionCache(maxSessionCount), meter: meter, handshakes: newHandshakeLimiter(),
		idle: connectionPool{byKey: map[poolKey][]*list.Element{}, queues: map[poolKey]*dialQueue{}, idleLimit: maxIdleCount},
	}
	client.CallDurations = timing.NewHistograms("restripe_node_call_seconds", "Duration of calls to other nodes.", "class")
	client.idle.dial = client.dialPeer
	client.Health = health.NewTable(client.pingPeer)
	return client
}

func setSocketOptions(network, address string, connection syscall.RawConn) error {
	var optionErr error
	err := connection.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			unix.SetsockoptInt(
				int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()),
			),
			// Otherwise each connection from a fixed source address takes a port that no other destination can share.
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1),
		)
	})
	return errors.Join(err, optionErr, enlargeReceiveWindow(network, address, connection))
}

// GetCredentials returns the credentials that the client presents.
func (client *Client) GetCredentials() *Credentials { return client.credentials }

// CountRunningCalls includes the calls of class that wait for a connection.
func (client *Client) CountRunningCalls(class qos.Class) int64 {
	return client.callCounts[class].Load()
}

// Close stops the probes and closes the idle connections.
func (client *Client) Close() {
	client.Health.Close()
	client.idle.trimConnections(0)
}

func (client *Client) dialPeer(ctx context.Context, key poolKey, onConnected func()) (*connection, error) {
	startedAt := time.Now()
	tcpConnection, err := client.dialAddress(ctx, key.peer.Address)
	if err != nil {
		return nil, err
	}
	onConnected()
	if kernelConnection, isTCP := tcpConnection.(*net.TCPConn); isTCP && key.class == qos.ClassClient {
		// An error means a closed connection, which the handshake reports.
		_ = kernelConnection.SetKeepAlivePeriod(keepAliveDelay)
	}
	identity, tlsConfig := client.credentials.current.Load(), client.tlsConfig.Clone()
	identity.setCertificates(tlsConfig)
	tlsConfig.ServerName = key.class.String() + serverNameSuffix
	sessionKey := fmt.Sprint(key.peer.Address, " ", identity.generation)
	tlsConfig.ClientSessionCache = peerSessionCache{client.sessions, sessionKey}
	socket := newSocket(tcpConnection, client.meter, key.class)
	socket.identity = identity
	dialed := newConnection(socket, tls.Client(socket, tlsConfig))
	dialed.dialStartedAt = startedAt
	stopTimeout := context.AfterFunc(ctx, dialed.Close)
	err = dialed.readHello(client.credentials, client.handshakes, key.peer.ID)
	if !stopTimeout() {
		err = fmt.Errorf("TLS handshake: %w", ctx.Err())
	}
	if err != nil {
		identity.recordDistrust(key.peer.Address, err)
		dialed.Close()
		return nil, err
	}
	return dialed, nil
}

// readHello runs the handshake and checks the format, the certificate and the ID of the server.
func (connection *connection) readHello(
	credentials *Credentials, limiter handshakeLimiter, expectedID topology.NodeID,
) error {
	if err := connection.runHandshake(limiter, true); hasReceivedAlert(err, noProtocolAlert) {
		credentials.signalMismatch()
		return release.ErrIncompatible.Errorf("the peer has no format level in common with this process: %w", err)
	} else if err != nil {
		return err
	}
	if err := credentials.admitPeer(connection); err != nil {
		return err
	}
	if err := connection.readHeader(); err != nil {
		return err
	}
	if connection.header.frameType == frameError {
		return credentials.receiveRefusal(connection.socket)
	}
	id, err := connection.readNumber(frameHello)
	if err == nil && expectedID != 0 && topology.NodeID(id) != expectedID {
		return fmt.Errorf("%w: the node at this address is not %s", ErrWrongNode, expectedID)
	}
	return err
}

// peerSessionCache keys sessions by address and identity. crypto/tls would use the server name, which all nodes share.
type peerSessionCache struct {
	sessions tls.ClientSessionCache
	key      string
}

func (cache peerSessionCache) Get(string) (*tls.ClientSessionState, bool) {
	return cache.sessions.Get(cache.key)
}

func (cache peerSessionCache) Put(_ string, session *tls.ClientSessionState) {
	cache.sessions.Put(cache.key, session)
}
