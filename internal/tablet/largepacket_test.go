package tablet

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/rpc"
	"restripe/internal/tablet/routing"
)

// maxDeliveredWriteBytes exceeds a TLS handshake message.
const maxDeliveredWriteBytes = 9000

// smallPacketDialer opens connections to address that deliver nothing from their first large write on.
type smallPacketDialer struct {
	net.Dialer
	address string
}

func (dialer *smallPacketDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := dialer.Dialer.DialContext(ctx, network, address)
	if err != nil || address != dialer.address {
		return connection, err
	}
	return &smallPacketConnection{Conn: connection}, nil
}

type smallPacketConnection struct {
	net.Conn
	isStalled bool
}

func (connection *smallPacketConnection) Write(data []byte) (int, error) {
	if connection.isStalled = connection.isStalled || len(data) > maxDeliveredWriteBytes; connection.isStalled {
		return len(data), nil
	}
	return connection.Conn.Write(data)
}

func TestCallIsRelayedAroundALinkThatDropsLargePackets(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{})
	leaderNode, _ := c.waitForCurrentMembers()
	client := rpc.NewClientWithDialer(&smallPacketDialer{address: leaderNode.peer.Address}, c.credentials, &rpc.Meter{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	count, err := incrementMethod.Call(ctx, routing.NewRouter(client, c.listCandidates), testTablet, strings.Repeat("k", 60_000))
	require.NoError(t, err)
	require.EqualValues(t, 1, count)
}
