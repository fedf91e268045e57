package httpconn

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"restripe/internal/base/errkind"
)

// ErrClientDisconnected means that the client has closed or reset its connection.
var ErrClientDisconnected = errkind.Unavailable.Errorf("the client has closed its connection")

// Socket is the connection of a client below TLS. Its methods find nothing on one that is no TCP socket.
type Socket struct {
	connection net.Conn
	// budgeted is nil unless the connection is from NewListener.
	budgeted *budgetConnection
}

type connectionKey struct{}

func newClientSocket(connection net.Conn) Socket {
	if tlsConnection, isTLS := connection.(*tls.Conn); isTLS {
		connection = tlsConnection.NetConn()
	}
	if budgeted, isBudgeted := connection.(*budgetConnection); isBudgeted {
		return Socket{budgeted.Conn, budgeted}
	}
	return Socket{connection: connection}
}

// WithConnection adds a connection to the context of its requests.
func WithConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, newClientSocket(connection))
}

// GetSocket returns the socket that WithConnection has added to ctx.
func GetSocket(ctx context.Context) Socket {
	socket, _ := ctx.Value(connectionKey{}).(Socket)
	return socket
}

// getRawConnection returns nil if the connection has no descriptor.
func (socket Socket) getRawConnection() syscall.RawConn {
	if connection, hasDescriptor := socket.connection.(syscall.Conn); hasDescriptor {
		raw, _ := connection.SyscallConn()
		return raw
	}
	return nil
}

// pollDisconnect consumes no bytes. The end of a body that exceeds the socket buffers stays with the client's kernel
// until the gateway has read the rest, and so does its FIN.
func pollDisconnect(descriptor uintptr) (isDisconnected bool) {
	readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	return err == nil && readyCount > 0
}

// CheckConnected returns ErrClientDisconnected if the kernel has received the client's FIN or reset. net/http reports
// that too, but from another goroutine, and so too late for a gateway that has just resumed after a pause.
func (socket Socket) CheckConnected() error {
	raw := socket.getRawConnection()
	if raw == nil {
		return nil
	}
	isDisconnected := false
	if err := raw.Control(
		func(descriptor uintptr) { isDisconnected = pollDisconnect(descriptor) },
	); err != nil ||
		isDisconnected {
		return ErrClientDisconnected
	}
	return nil
}

// getAcknowledgedBytes returns the number of sent bytes that the client's TCP has acknowledged, or 0 if that is
// unknown.
func (socket Socket) getAcknowledgedBytes() uint64 {
	var info *unix.TCPInfo
	if raw := socket.getRawConnection(); raw != nil {
		_ = raw.Control(func(descriptor uintptr) {
			info, _ = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		})
	} else if userSpace, hasInfo := socket.connection.(interface{ GetTCPInfo() (*unix.TCPInfo, error) }); hasInfo {
		info, _ = userSpace.GetTCPInfo()
	}
	if info == nil {
		return 0
	}
	return info.Bytes_acked
}
