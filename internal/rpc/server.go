package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
)

// acceptRetryDelay follows a failed accept, as when the process has no free file descriptor.
const acceptRetryDelay = 50 * time.Millisecond

type rawHandler func(ctx context.Context, call *incomingCall, message []byte) error

var errUnknownMethod = errors.New("unknown method")

// Server answers calls from holders of the cluster's credentials.
type Server struct {
	// Authorize, if set before Serve, runs before each handler. Its error answers the call.
	Authorize func(handlerCtx context.Context, method string) error
	// OnGreeting, if set before Serve, runs after the answer to each Greeting.
	OnGreeting func(context.Context, *Caller, Greeting)

	nodeID        topology.NodeID
	meter         *Meter
	credentials   *Credentials
	tlsConfig     atomic.Pointer[serverTLSConfig]
	lifetime      context.Context
	cancel        context.CancelFunc
	handshakes    handshakeLimiter
	getDiskStatus atomic.Pointer[func() DiskStatus]

	// These count the connections of storage nodes, and of all other callers, after their handshakes.
	storageConnectionCount, otherConnectionCount atomic.Int64

	mutex    sync.RWMutex
	handlers map[string]rawHandler
	// tasks counts the listeners and connections.
	tasks sync.WaitGroup
}

// NewServer returns a server for the node nodeID that accounts its traffic to meter.
func NewServer(nodeID topology.NodeID, credentials *Credentials, meter *Meter) *Server {
	server := &Server{nodeID: nodeID, meter: meter, credentials: credentials, handlers: map[string]rawHandler{}}
	server.lifetime, server.cancel = context.WithCancel(context.Background())
	server.handshakes = newHandshakeLimiter()
	server.getTLSConfig()
	pingMethod.Handle(server, server.answerPing)
	echoMethod.Handle(server, func(_ context.Context, padding []byte) ([]byte, error) { return padding, nil })
	return server
}

// serverTLSConfig has session ticket keys of its own, so that no client resumes a session of an earlier identity.
type serverTLSConfig struct {
	*tls.Config
	identity *identity
	minLevel release.Level
}

func (server *Server) getTLSConfig() *serverTLSConfig {
	cached, current := server.tlsConfig.Load(), server.credentials.current.Load()
	minLevel := server.credentials.peers.getMinLevel()
	if cached != nil && cached.identity == current && cached.minLevel == minLevel {
		return cached
	}
	config := &serverTLSConfig{current.newTLSConfig(), current, minLevel}
	config.NextProtos = append(listProtocols(minLevel), greetingProtocol)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		hello.Conn.(*socket).setClass(server.meter, parseServerName(hello.ServerName))
		return nil, nil
	}
	server.tlsConfig.Store(config)
	return config
}

// Serve answers calls on listener until Close.
func (server *Server) Serve(listener net.Listener) error {
	closeListener := sync.OnceValue(listener.Close)
	defer func() { _ = closeListener() }()
	server.mutex.Lock()
	if server.lifetime.Err() != nil {
		server.mutex.Unlock()
		return nil
	}
	server.tasks.Add(1)
	server.mutex.Unlock()
	defer server.tasks.Done()
	defer context.AfterFunc(server.lifetime, func() { _ = closeListener() })()
	for server.lifetime.Err() == nil {
		switch accepted, err := listener.Accept(); {
		case err == nil:
			server.tasks.Go(func() { server.serveConnection(accepted) })
		case !errors.Is(err, net.ErrClosed):
			slog.Warn("accepting a connection failed", "error", err)
			_ = clock.Sleep(server.lifetime, acceptRetryDelay)
		case server.lifetime.Err() == nil:
			return err
		}
	}
	// Close returns only when the address is free.
	_ = closeListener()
	return nil
}

// Close closes all connections and waits for the handlers to return.
func (server *Server) Close() error {
	server.mutex.Lock()
	server.cancel()
	server.mutex.Unlock()
	server.tasks.Wait()
	return nil
}

func (server *Server) registerHandler(method string, handler rawHandler) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if server.handlers[method] != nil || len(method) > math.MaxUint8 {
		panic(fmt.Sprintf("method %q is registered twice or longer than %d bytes", method, math.MaxUint8))
	}
	server.handlers[method] = func(ctx context.Context, call *incomingCall, message []byte) error {
		if server.Authorize != nil {
			if err := server.Authorize(ctx, method); err != nil {
				return err
			}
		}
		return handler(ctx, call, message)
	}
}

func (server *Server) findHandler(method []byte) rawHandler {
	server.mutex.RLock()
	defer server.mutex.RUnlock()
	if handler := server.handlers[string(method)]; handler != nil {
		return handler
	}
	return func(context.Context, *incomingCall, []byte) error { return errUnknownMethod }
}

func (server *Server) serveConnection(accepted net.Conn) {
	socket := newSocket(accepted, server.meter, qos.ClassControl)
	tlsConfig := server.getTLSConfig()
	socket.identity = tlsConfig.identity
	connection := newConnection(socket, tls.Server(socket, tlsConfig.Config))
	defer connection.abandonBursts()
	// A second Close of a socket returns before the first has closed its descriptor, and Server.Close must not.
	closeConnection := sync.OnceFunc(connection.Close)
	defer closeConnection()
	defer context.AfterFunc(server.lifetime, closeConnection)()
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	socket.readTimeout, socket.writeTimeout = progressTimeout, progressTimeout
	err := server.sendHello(connection)
	if err == nil {
		server.getConnectionCount(socket.peer).Add(1)
		defer server.getConnectionCount(socket.peer).Add(-1)
	}
	ctx := context.WithValue(qos.WithClass(socket.lifetime, socket.class), socketKey{}, socket)
	for call := (&incomingCall{connection: connection}); err == nil; {
		err = server.serveRequest(ctx, call)
	}
	slog.Debug("a connection ended", "caller", accepted.RemoteAddr(), "error", err)
}

// getConnectionCount returns the count that maxAcceptedCount limits for caller. All storage nodes call the metadata
// servers when their probes are late, which must not close the connections that those probes need.
func (server *Server) getConnectionCount(caller *Caller) *atomic.Int64 {
	if caller.HasOnlyRole(RoleStorage) {
		return &server.storageConnectionCount
	}
	return &server.otherConnectionCount
}

func (server *Server) sendHello(connection *connection) error {
	if err := connection.runHandshake(server.handshakes, false); err != nil {
		return err
	}
	if connection.tls.ConnectionState().NegotiatedProtocol == greetingProtocol {
		return cmp.Or(server.answerGreeting(connection), io.EOF)
	}
	if err := server.credentials.admitPeer(connection); errors.Is(err, ErrRevoked) {
		return errors.Join(err, connection.sendFrame(frameError, flagLast, nil))
	} else if err != nil {
		return err
	}
	return connection.sendNumber(frameHello, uint64(server.nodeID))
}

func (server *Server) serveRequest(ctx context.Context, call *incomingCall) error {
	connection := call.connection
	// Only the client closes an idle connection, so it never sends a call on one that is being closed. TCP keepalive
	// detects a lost client.
	connection.socket.readTimeout = 0
	if err := connection.readHeader(); err != nil {
		return err
	}
	connection.socket.readTimeout = progressTimeout
	if connection.header.frameType == frameCancel {
		// It has crossed the answer of the previous call.
		return nil
	}
	if connection.header.frameType != frameRequest {
		return connection.newUnexpectedFrameError()
	}
	body, err := connection.readBody()
	defer pool.Put(body)
	if err != nil {
		return err
	}
	method, message, err := parseRequest(body)
	if err != nil {
		return err
	}
	lastFlags := flagLast
	if server.getConnectionCount(connection.socket.peer).Load() > maxAcceptedCount || connection.socket.isSuperseded() {
		lastFlags |= flagClose
	}
	if err := server.lifetime.Err(); err != nil {
		return err
	}
	return call.runHandler(ctx, server.findHandler(method), message, lastFlags)
}

func parseRequest(body []byte) (method, message []byte, err error) {
	if len(body) == 0 || len(body) <= int(body[0]) {
		return nil, nil, fmt.Errorf("request frame of %d bytes ends within its method name", len(body))
	}
	methodEnd := 1 + int(body[0])
	return body[1:methodEnd], body[methodEnd:], nil
}
