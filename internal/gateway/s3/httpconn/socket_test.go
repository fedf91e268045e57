package httpconn

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSocketReportsAcknowledgedBytesAndDisconnect(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := NewListener(listener).Accept()
	require.NoError(t, err)
	defer accepted.Close()
	socket := GetSocket(WithConnection(t.Context(), accepted))

	_, err = io.WriteString(accepted, "content")
	require.NoError(t, err)
	require.Eventually(t, func() bool { return socket.getAcknowledgedBytes() == uint64(len("content")) }, time.Minute, time.Millisecond)
	require.NoError(t, socket.CheckConnected())
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return socket.CheckConnected() != nil }, time.Minute, time.Millisecond)
}
