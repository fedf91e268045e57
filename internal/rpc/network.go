package rpc

import (
	"context"
	"net"

	"golang.org/x/sys/unix"
)

// Dialer opens connections. Its errors wrap a syscall.Errno where one applies.
type Dialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// Network opens and accepts the connections of a process.
type Network interface {
	Dialer
	Listen(address string) (net.Listener, error)
}

// userSpaceConnection is a connection without a file descriptor that has the state and the options of a kernel's.
type userSpaceConnection interface {
	// IsReadable reports, without blocking, whether the connection holds bytes, an EOF or an error.
	IsReadable() bool
	GetTCPInfo() (*unix.TCPInfo, error)
	SetTCPOption(name, value int)
}

type osNetwork struct{ net.Dialer }

// NewOSNetwork returns the operating system's TCP, which dials from sourceIP. If that is nil, the kernel selects the
// address.
func NewOSNetwork(sourceIP net.IP) Network {
	network := &osNetwork{net.Dialer{Timeout: dialTimeout, Control: setSocketOptions}}
	if sourceIP != nil {
		network.LocalAddr = &net.TCPAddr{IP: sourceIP}
	}
	return network
}

func (*osNetwork) Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: keepAliveDelay, Control: enlargeReceiveWindow}
	return config.Listen(context.Background(), "tcp", address)
}
