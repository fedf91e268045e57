package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"

	"restripe/internal/errkind"
)

type rawHandler func(ctx context.Context, body io.Reader, send func(message []byte, payload io.Reader) error) error

type connectionKey struct{}

// Server answers calls from holders of the cluster's credentials.
type Server struct {
	nodeID     NodeID
	meter      *Meter
	tlsConfig  *tls.Config
	router     *http.ServeMux
	httpServer *http.Server

	mutex          sync.Mutex
	isClosed       bool
	activeHandlers sync.WaitGroup
}

// NewServer returns a server for the node nodeID that accounts its traffic to meter.
func NewServer(nodeID NodeID, credentials *Credentials, meter *Meter) *Server {
	server := &Server{nodeID: nodeID, meter: meter, tlsConfig: credentials.newTLSConfig(), router: http.NewServeMux()}
	server.tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		hello.Conn.(*meteredConnection).class.Store(uint32(parseServerName(hello.ServerName)))
		return nil, nil
	}
	server.httpServer = &http.Server{
		Handler:           server.router,
		ReadHeaderTimeout: unacknowledgedTimeout,
		// The client closes first, so that it never sends a call on a connection that is being closed.
		IdleTimeout: 2 * idleTimeout,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, getMeteredConnection(connection))
		},
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	return server
}

// Serve answers calls on listener until Close.
func (server *Server) Serve(listener net.Listener) error {
	err := server.httpServer.Serve(tls.NewListener(&meteredListener{listener, server.meter}, server.tlsConfig))
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// Close closes all connections and waits for the handlers to return.
func (server *Server) Close() error {
	server.mutex.Lock()
	server.isClosed = true
	server.mutex.Unlock()
	defer server.activeHandlers.Wait()
	return server.httpServer.Close()
}

func (server *Server) admitHandler() bool {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if !server.isClosed {
		server.activeHandlers.Add(1)
	}
	return !server.isClosed
}

func (server *Server) registerHandler(method string, handler rawHandler) {
	ownID, anyID := server.nodeID.String(), NodeID(0).String()
	server.router.HandleFunc("POST "+pathPrefix+method, func(writer http.ResponseWriter, request *http.Request) {
		if !server.admitHandler() {
			panic(http.ErrAbortHandler)
		}
		defer server.activeHandlers.Done()
		if target := request.Header.Get(nodeHeader); target != ownID && target != anyID {
			writer.WriteHeader(http.StatusMisdirectedRequest)
			return
		}
		writer.Header()["Date"], writer.Header()["Content-Type"] = nil, nil
		hasResponded := false
		ctx := WithClass(request.Context(), parseServerName(request.TLS.ServerName))
		connection := ctx.Value(connectionKey{}).(*meteredConnection)
		body := &requestBody{reader: request.Body, connection: connection}
		err := handler(ctx, body, func(message []byte, payload io.Reader) error {
			hasResponded = true
			return sendResponse(writer, connection, message, payload)
		})
		if err != nil && hasResponded {
			panic(http.ErrAbortHandler)
		}
		if err != nil {
			// With an unread payload the connection would be reset, and the caller could lose the error.
			_, _ = io.Copy(io.Discard, body)
			writer.WriteHeader(http.StatusUnprocessableEntity)
			_, _ = writer.Write(encodeMessage(errkind.EncodeError(err)))
		}
	})
}

type meteredListener struct {
	net.Listener
	meter *Meter
}

func (listener *meteredListener) Accept() (net.Conn, error) {
	connection, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return listener.meter.wrapConnection(connection, ClassControl), nil
}
