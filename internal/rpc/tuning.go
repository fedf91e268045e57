package rpc

import (
	"time"

	"golang.org/x/sys/unix"
)

// backgroundKeepAliveDelay outlasts an idle connection of a throttled class. A wave leaves many of them, and each
// would exchange keep-alive packets every 15 seconds.
const backgroundKeepAliveDelay = idleTimeout + 15*time.Second

// setTCPOption ignores errors, because the options of this file only save packets.
func (socket *socket) setTCPOption(name, value int) {
	if socket.raw != nil {
		_ = socket.raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, name, value) })
	}
}

func (socket *socket) delayKeepAlives() {
	socket.setTCPOption(unix.TCP_KEEPIDLE, int(backgroundKeepAliveDelay.Seconds()))
}

// delayAcknowledgements precedes a frame that the peer will answer. After a pause, as between two bursts, Linux
// acknowledges every packet at once. It then acknowledges every second one, or waits for a frame to carry it.
func (socket *socket) delayAcknowledgements() { socket.setTCPOption(unix.TCP_QUICKACK, 0) }
