package object_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/rpc/health"
)

// A 12+3 row needs all 15 nodes. Without one it would be stored as 6+3, which takes a fifth more space.
func TestShortDelayDoesNotMakeARowNarrowerThanItsPolicy(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t)
	c.convertTo(t, 12)
	g, data := c.createBucket(t), generateBytes(1, rowSize)
	clusterMap, err := g.cluster.SyncMap(g.ctx)
	require.NoError(t, err)
	g.cluster.RPC.Health.AvoidPeer(clusterMap.ListNodes(cluster.Node.IsUpStorage)[0].GetPeer(), health.UnreachableTimeout/2)
	require.NoError(t, g.putBytes("key", data))
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(t, err)
	require.Equal(t, map[string]int64{"12+3": rowSize}, status.LogicalBytesByProfile)
	g.requireBytes("key", nil, data)
}

const (
	segmentBytes = 4 << 10
	// congestedChunkDuration is the transfer time of one chunk on a congested link.
	congestedChunkDuration = 3 * time.Second
	backoffDuration        = 25 * time.Second
)

// congestedLink counts the bytes of large writes. While isCongested, it slows them all, and stops one for backoffDuration.
type congestedLink struct {
	isCongested, hasBackedOff atomic.Bool
	sentBytes                 atomic.Int64
}

func (link *congestedLink) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return congestedConnection{connection.(*net.TCPConn), link}, nil
}

type congestedConnection struct {
	*net.TCPConn
	link *congestedLink
}

func (connection congestedConnection) Write(data []byte) (writtenBytes int, err error) {
	link := connection.link
	for segment := range slices.Chunk(data, segmentBytes) {
		if len(segment) == segmentBytes {
			link.delaySegment()
		}
		byteCount, err := connection.TCPConn.Write(segment)
		if writtenBytes += byteCount; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

func (link *congestedLink) delaySegment() {
	if link.sentBytes.Add(segmentBytes); !link.isCongested.Load() {
		return
	}
	if !link.hasBackedOff.Swap(true) {
		time.Sleep(backoffDuration)
	}
	time.Sleep(congestedChunkDuration * segmentBytes / chunkSize)
}

func TestCongestedLinkDoesNotMakeRowBeWrittenAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	link := &congestedLink{}
	g := startCluster(t).startGatewayWithDialer(t, link)
	require.NoError(t, g.CreateBucket(g.ctx, g.bucket, bucketmeta.Configuration{}))
	link.isCongested.Store(true)
	require.NoError(t, g.putBytes("key", generateBytes(1, rowSize)))
	// One copy of the row has 1.25 to 1.5 times its size.
	require.Less(t, link.sentBytes.Load(), int64(2*rowSize))
}
