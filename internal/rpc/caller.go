package rpc

import (
	"context"
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

func getCallerConnection(handlerCtx context.Context) *meteredConnection {
	return handlerCtx.Value(connectionKey{}).(*meteredConnection)
}

// CountCallerBytes returns the bytes that the caller of a handler has sent or acknowledged on its connection.
// The kernel counts them, so the count advances during one long socket call too.
func CountCallerBytes(handlerCtx context.Context) (uint64, error) {
	socket, err := getCallerConnection(handlerCtx).Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return 0, err
	}
	var info *unix.TCPInfo
	var infoErr error
	err = socket.Control(func(descriptor uintptr) {
		info, infoErr = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err = errors.Join(err, infoErr); err != nil {
		return 0, err
	}
	return info.Bytes_acked + info.Bytes_received, nil
}

// DisconnectCaller closes the connection of a handler, which fails its reads of the payload and its response.
func DisconnectCaller(handlerCtx context.Context) { _ = getCallerConnection(handlerCtx).Close() }
