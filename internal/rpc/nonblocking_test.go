package rpc

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"

	"restripe/internal/base/qos"
)

func TestNonblockingConnectionBehavesLikeNetConn(t *testing.T) {
	nettest.TestConn(t, func() (first, second net.Conn, stop func(), err error) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, nil, nil, err
		}
		defer listener.Close()
		if first, err = net.Dial("tcp", listener.Addr().String()); err != nil {
			return nil, nil, nil, err
		}
		if second, err = listener.Accept(); err != nil {
			return nil, nil, nil, err
		}
		stop = func() { _, _ = first.Close(), second.Close() }
		return newSocket(first, &Meter{}, qos.ClassClient).Conn, newSocket(second, &Meter{}, qos.ClassClient).Conn, stop, nil
	})
}
