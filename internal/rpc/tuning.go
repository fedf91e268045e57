package rpc

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// backgroundKeepAliveDelay outlasts an idle connection of a throttled class. A wave leaves many of them, and each
// would exchange keep-alive packets every 15 seconds.
const backgroundKeepAliveDelay = idleTimeout + 15*time.Second

// initialWindowBytes is the receive window of a new connection. With Linux's default of 64 KiB its first bursts come
// in half-sized packets, each with an acknowledgement.
const initialWindowBytes = 4 * efficientBurstBytes

// enlargeReceiveWindow is called before connect or listen. A low-water mark enlarges the receive buffer for good,
// and unlike SO_RCVBUF leaves its automatic tuning on.
func enlargeReceiveWindow(_, _ string, connection syscall.RawConn) error {
	var resetErr error
	err := connection.Control(func(descriptor uintptr) {
		if unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, initialWindowBytes) == nil {
			resetErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
		}
	})
	return errors.Join(err, resetErr)
}

// setTCPOption ignores errors, because its options only save packets.
func (socket *socket) setTCPOption(name, value int) {
	if socket.raw != nil {
		_ = socket.raw.Control(func(descriptor uintptr) { writeTCPOption(descriptor, uintptr(name), int32(value)) })
	} else if connection, hasState := socket.Conn.(userSpaceConnection); hasState {
		connection.SetTCPOption(name, value)
	}
}

func (socket *socket) delayKeepAlives() {
	socket.setTCPOption(unix.TCP_KEEPIDLE, int(backgroundKeepAliveDelay.Seconds()))
}

// delayAcknowledgements precedes a frame that the peer will answer. After a pause, as between two bursts, Linux
// acknowledges every packet at once. It then acknowledges every second one, or waits for a frame to carry it.
func (socket *socket) delayAcknowledgements() { socket.setTCPOption(unix.TCP_QUICKACK, 0) }
