package rpc

import "runtime"

// handshakesPerProcessor keeps a processor busy, and delays other goroutines by a few milliseconds.
const handshakesPerProcessor = 8

// handshakeLimiter bounds the TLS handshakes that are runnable. The scheduler would otherwise queue Raft's heartbeats
// and the calls on open connections behind thousands of them, and their timeouts would cause further handshakes.
// A handshake holds no token during I/O, so a paused peer delays no other.
type handshakeLimiter chan struct{}

func newHandshakeLimiter() handshakeLimiter {
	return make(handshakeLimiter, handshakesPerProcessor*runtime.GOMAXPROCS(0))
}

// runHandshake makes the connection's socket take a token of limiter after each read from the kernel. A client computes
// its key shares before the first read, so it starts with one.
func (connection *connection) runHandshake(limiter handshakeLimiter, isClient bool) error {
	socket := connection.socket
	socket.handshakeLimiter = limiter
	defer func() {
		socket.releaseHandshakeToken()
		socket.handshakeLimiter = nil
	}()
	if isClient {
		socket.acquireHandshakeToken()
	}
	return connection.tls.Handshake()
}

// acquireHandshakeToken returns at once outside a handshake, and without a token once the socket is closed.
func (socket *socket) acquireHandshakeToken() {
	if socket.handshakeLimiter == nil {
		return
	}
	select {
	case socket.handshakeLimiter <- struct{}{}:
		socket.hasHandshakeToken = true
	case <-socket.lifetime.Done():
	}
}

func (socket *socket) releaseHandshakeToken() {
	if socket.hasHandshakeToken {
		socket.hasHandshakeToken = false
		<-socket.handshakeLimiter
	}
}
