package rpc

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"restripe/internal/base/clock"
)

// A firewall that has lost its state, or one failed path of several, drops the packets of some connections to a peer that
// answers on others. TCP ends such a connection only after unacknowledgedTimeout. A slow handler differs from it, because
// the peer's kernel acknowledges the request and the keep-alive probes.

const (
	silenceCheckInterval = time.Second
	// silenceTimeout covers three retransmissions of a request, or two keep-alive probes.
	silenceTimeout = 3 * silenceCheckInterval
	// defaultKeepAliveDelay is the idle time and the interval that net.Dialer sets.
	defaultKeepAliveDelay = 15 * time.Second
)

type silenceCheckKey struct{}

// WithSilenceCheck returns a context whose calls fail once their connection has received no packet for silenceTimeout,
// while other calls to the same peer end. It suits calls of the control class that are safe to repeat.
func WithSilenceCheck(ctx context.Context) context.Context {
	return context.WithValue(ctx, silenceCheckKey{}, true)
}

// startSilenceChecks closes a silent connection of call, and the idle ones of its key, which may have the same fault.
func (client *Client) startSilenceChecks(call *outgoingCall) (stop func()) {
	socket := call.connection.socket
	var elapsed time.Duration
	stopChecks := clock.StartRepeating(call.ctx, silenceCheckInterval, func(context.Context) (more bool) {
		if elapsed == 0 {
			socket.setKeepAliveDelay(silenceCheckInterval)
		}
		elapsed += silenceCheckInterval
		info, err := socket.getTCPInfo()
		if err != nil {
			return false
		}
		silence := min(elapsed, time.Duration(min(info.Last_ack_recv, info.Last_data_recv))*time.Millisecond)
		if silence < silenceTimeout || !client.idle.hasRecentConnection(call.key, silenceCheckInterval) {
			return true
		}
		client.idle.closeIdleConnections(call.key)
		call.connection.Close()
		return false
	})
	return func() {
		if stopChecks(); elapsed > 0 {
			socket.setKeepAliveDelay(defaultKeepAliveDelay)
		}
	}
}

func (socket *socket) setKeepAliveDelay(delay time.Duration) {
	socket.setTCPOption(unix.TCP_KEEPINTVL, int(delay.Seconds()))
	socket.setTCPOption(unix.TCP_KEEPIDLE, int(delay.Seconds()))
}

// hasRecentConnection reports whether a connection of key has become idle within maxAge.
func (pool *connectionPool) hasRecentConnection(key poolKey, maxAge time.Duration) bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	elements := pool.byKey[key]
	return len(elements) > 0 && time.Until(elements[len(elements)-1].Value.(idleConnection).expiresAt) > idleTimeout-maxAge
}
