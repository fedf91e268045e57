package s3

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
)

var errClientDisconnected = errkind.Unavailable.Errorf("the client closed its connection while the request waited")

type connectionKey struct{}

// withConnection adds the connection below TLS to the context of its requests.
func withConnection(ctx context.Context, connection net.Conn) context.Context {
	if tlsConnection, isTLS := connection.(*tls.Conn); isTLS {
		connection = tlsConnection.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// waitInQueue is AdmitRequest that also ends if the client disconnects. net/http detects that only for a request without an unread body.
func (call *call) waitInQueue(queue *budget.RequestQueue) (release func(), err error) {
	if release := queue.TryAdmitRequest(); release != nil {
		return release, nil
	}
	connection, hasDescriptor := call.ctx.Value(connectionKey{}).(syscall.Conn)
	if !hasDescriptor || call.request.ContentLength == 0 {
		return queue.AdmitRequest(call.ctx)
	}
	ctx, cancel := context.WithCancelCause(call.ctx)
	defer cancel(nil)
	// The errors of both calls mean a closed connection, which the next read reports.
	_ = call.body.controller.SetReadDeadline(time.Time{})
	var watching sync.WaitGroup
	watching.Go(func() {
		if waitForDisconnect(connection) {
			cancel(errClientDisconnected)
		}
	})
	release, err = queue.AdmitRequest(ctx)
	_ = call.body.controller.SetReadDeadline(time.Unix(1, 0))
	watching.Wait()
	call.body.extendDeadline()
	return release, err
}

// waitForDisconnect consumes no bytes. It returns false at the read deadline. The end of a body that exceeds the socket
// buffers stays with the client's kernel, and so does its FIN: only a reset, or the bound of the queue, limits such a request.
func waitForDisconnect(connection syscall.Conn) (isDisconnected bool) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return false
	}
	// The runtime calls the function again after each new event of the socket.
	return raw.Read(func(descriptor uintptr) bool {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		return err == nil && readyCount > 0
	}) == nil
}
