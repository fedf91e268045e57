package metadata

import (
	"context"
	"crypto/md5"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
)

var objectCount = flag.Int("objects", 100_000, "number of objects in BenchmarkLargeTablet, a multiple of 1000")

const largeTabletID tablet.ID = 1

const (
	loadBatchSize   = 1000
	sampleCallCount = 200
)

var largeBucket = BucketID{1}

type benchmarkNode struct {
	peer      rpc.Peer
	directory string
	endpoint  *rpctest.Endpoint
	host      *tablet.Host
}

func (node *benchmarkNode) startHost(b *testing.B, credentials *rpc.Credentials) {
	node.endpoint = rpctest.StartEndpoint(b, credentials, node.peer)
	node.peer = node.endpoint.Peer
	host, err := tablet.OpenHost(tablet.HostOptions{Directory: node.directory, Self: node.peer, Server: node.endpoint.Server, Client: node.endpoint.Client})
	require.NoError(b, err)
	b.Cleanup(func() { _ = host.Close() })
	RegisterHandlers(host)
	node.host = host
}

func (node *benchmarkNode) stopHost(b *testing.B) {
	node.endpoint.Close()
	require.NoError(b, node.host.Close())
}

func (node *benchmarkNode) waitForLeader(b *testing.B) *tablet.Leader {
	require.Eventually(b, func() bool { return node.host.GetLeader(largeTabletID) != nil }, time.Minute, time.Millisecond)
	return node.host.GetLeader(largeTabletID)
}

// newSyntheticAddress scatters consecutive indexes over 256 common prefixes, in random order.
func newSyntheticAddress(index int) ObjectAddress {
	digest := md5.Sum(fmt.Append(nil, index))
	return ObjectAddress{largeBucket, fmt.Sprintf("%x/%x", digest[:1], digest[1:9])}
}

// commitSyntheticObjects commits loadBatchSize objects of 4 KiB to a new volume.
func commitSyntheticObjects(ctx context.Context, leader *tablet.Leader, firstIndex int) error {
	volume := Volume{Code: NewDefaultSettings().Code}
	err := UpdateLocally(ctx, leader, "volume", func(transaction *tablet.Transaction) error {
		_, err := CreateVolume(transaction, largeTabletID, &volume, math.MaxInt32)
		return err
	})
	if err != nil {
		return err
	}
	return UpdateLocally(ctx, leader, "", func(transaction *tablet.Transaction) (err error) {
		for block := 0; block < loadBatchSize && err == nil; block++ {
			body := BodyRequest{
				ContentAddress: ContentAddress{newSyntheticAddress(firstIndex + block), NewContentID()},
				Extent:         &Extent{Volume: volume.ID, Block: int64(block), Length: 4096}, EndOffset: 4096,
			}
			object := Object{Content: body.Content, Size: 4096, ETag: fmt.Sprintf("%x", md5.Sum(body.Content[:])), ModifiedAt: time.Now()}
			_, err = commitObject(transaction, CommitObjectRequest{BodyRequest: body, Object: object})
		}
		return err
	})
}

func loadSyntheticObjects(b *testing.B, leader *tablet.Leader) {
	require.NoError(b, UpdateLocally(b.Context(), leader, "", func(transaction *tablet.Transaction) error {
		_, err := updateMarker(transaction, MarkerRequest{Bucket: largeBucket, Action: CreateMarker})
		return err
	}))
	var group errgroup.Group
	group.SetLimit(4)
	for index := 0; index < *objectCount; index += loadBatchSize {
		group.Go(func() error { return commitSyntheticObjects(b.Context(), leader, index) })
	}
	require.NoError(b, group.Wait())
}

// BenchmarkLargeTablet loads one tablet on one host, restarts and reads it, copies it to two more hosts, and
// stops its leader. Run it with -benchtime 1x. The memory is that of all three hosts.
func BenchmarkLargeTablet(b *testing.B) {
	credentials, nodes, peers := rpctest.NewCredentials(b), make([]*benchmarkNode, 3), make([]rpc.Peer, 3)
	for index := range nodes {
		nodes[index] = &benchmarkNode{peer: rpc.Peer{ID: rpc.NodeID(index + 1)}, directory: b.TempDir()}
		nodes[index].startHost(b, credentials)
		peers[index] = nodes[index].peer
	}
	client := nodes[2].endpoint.Client
	router := tablet.NewRouter(client, func(tablet.ID) []rpc.Peer { return peers })
	require.NoError(b, tablet.Bootstrap(b.Context(), client, largeTabletID, peers[:1]))
	measureStep := func(name string, count int, run func()) {
		start := time.Now()
		for range count {
			run()
		}
		b.ReportMetric(time.Since(start).Seconds()*1000/float64(count), name+"-ms")
	}
	getRandomObject := func() {
		response, err := GetObject.Call(b.Context(), router, largeTabletID, GetRequest{ObjectAddress: newSyntheticAddress(rand.IntN(*objectCount)), IncludePieces: true})
		require.NoError(b, err)
		require.Len(b, response.Pieces, 1)
	}
	listPage := func(query ListQuery) {
		page, err := ListObjects.Call(b.Context(), router, largeTabletID, ListRequest{largeBucket, query})
		require.NoError(b, err)
		require.NotEmpty(b, page.Entries)
	}
	measureStep("load", 1, func() { loadSyntheticObjects(b, nodes[0].waitForLeader(b)) })
	nodes[0].stopHost(b)
	measureStep("restart", 1, func() {
		nodes[0].startHost(b, credentials)
		getRandomObject()
	})
	measureStep("get", sampleCallCount, getRandomObject)
	measureStep("list", sampleCallCount, func() { listPage(ListQuery{After: fmt.Sprintf("%02x", rand.IntN(256)), Limit: 1000}) })
	measureStep("list-prefixes", sampleCallCount, func() { listPage(ListQuery{Delimiter: "/", Limit: 1000}) })
	leader := nodes[0].waitForLeader(b)
	byteCount, err := leader.GetByteCount()
	require.NoError(b, err)
	b.ReportMetric(float64(byteCount>>20), "live-MiB")
	measureStep("snapshots", 1, func() { require.NoError(b, leader.ChangeMembers(b.Context(), peers)) })
	measureStep("failover", 1, func() {
		nodes[0].stopHost(b)
		getRandomObject()
	})
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss>>10), "peak-RSS-MiB")
}
