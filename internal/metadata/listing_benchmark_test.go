package metadata

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

const largeTabletID tablet.ID = 1

const loadBatchSize = 1000

var largeBucket = BucketID{1}

// BenchmarkListingPage times the first page of a bucket, in a new tablet on disk. The delete markers precede
// all keys. first-ms is the first call of a sub-benchmark, and the timed calls start a second later.
func BenchmarkListingPage(b *testing.B) {
	for _, size := range []struct{ keyCount, markerCount int }{{1000, 0}, {1_000_000, 0}, {1000, 100_000}} {
		b.Run(fmt.Sprintf("keys=%d,markers=%d", size.keyCount, size.markerCount), func(b *testing.B) {
			router := startVersionedBucket(b, size.keyCount, size.markerCount)
			for _, method := range []tablet.Method[ListRequest, ListPage]{ListObjects, ListVersions} {
				for _, limit := range []int{10, 1000} {
					b.Run(fmt.Sprintf("%s,limit=%d", method, limit), func(b *testing.B) { measureListing(b, router, method, limit) })
				}
			}
		})
	}
}

func startVersionedBucket(b *testing.B, keyCount, markerCount int) *routing.Router {
	endpoint := rpctest.StartEndpoint(b, rpctest.NewCredentials(b), topology.Peer{ID: 1})
	host, err := tablet.OpenHost(tablet.HostOptions{Directory: b.TempDir(), Self: endpoint.Peer, Server: endpoint.Server, Client: endpoint.Client})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, host.Close()) })
	RegisterHandlers(host, isNeverGone, nil)
	peers := []topology.Peer{endpoint.Peer}
	require.NoError(b, tablet.Bootstrap(b.Context(), endpoint.Client, largeTabletID, peers))
	require.Eventually(b, func() bool { return host.GetLeader(largeTabletID) != nil }, time.Minute, time.Millisecond)
	loadVersionedBucket(b, host.GetLeader(largeTabletID), keyCount, markerCount)
	return routing.NewRouter(endpoint.Client, func(tablet.ID) []topology.Peer { return peers })
}

func measureListing(b *testing.B, router *routing.Router, method tablet.Method[ListRequest, ListPage], limit int) {
	listPage := func() {
		page, err := method.Call(b.Context(), router, largeTabletID, ListRequest{Bucket: largeBucket, ListQuery: ListQuery{Limit: limit}})
		require.NoError(b, err)
		require.Equal(b, limit, len(page.Entries))
	}
	startedAt := time.Now()
	listPage()
	firstDuration := time.Since(startedAt)
	time.Sleep(time.Second)
	for b.Loop() {
		listPage()
	}
	b.ReportMetric(firstDuration.Seconds()*1000, "first-ms")
}

func loadVersionedBucket(b *testing.B, leader *tablet.Leader, keyCount, markerCount int) {
	require.NoError(b, UpdateLocally(b.Context(), leader, "", func(transaction *tablet.Transaction) error {
		_, err := updateMarker(transaction, MarkerRequest{Bucket: largeBucket, Action: CreateMarker, Configuration: Configuration{Versioning: VersioningEnabled}})
		return err
	}))
	updateKeys := func(count int, update func(*tablet.Transaction, ObjectAddress) error) {
		for first := 0; first < count; first += loadBatchSize {
			require.NoError(b, UpdateLocally(b.Context(), leader, "", func(transaction *tablet.Transaction) (err error) {
				for index := first; index < first+loadBatchSize && err == nil; index++ {
					err = update(transaction, ObjectAddress{largeBucket, fmt.Sprintf("backups/%016d", index)})
				}
				return err
			}))
		}
	}
	updateKeys(markerCount+keyCount, func(transaction *tablet.Transaction, address ObjectAddress) error {
		content := NewContentID()
		return replaceObject(transaction, address, &Object{Content: content, ETag: content.String(), ModifiedAt: time.Now()}, WriteCondition{}, InheritedAttributes{})
	})
	updateKeys(markerCount, func(transaction *tablet.Transaction, address ObjectAddress) error {
		_, err := deleteObjects(transaction, DeleteRequest{largeBucket, []DeleteTarget{{Key: address.Key}}})
		return err
	})
}
