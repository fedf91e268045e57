// Package rangestest forces transfers of key ranges, for the tests of other packages.
package rangestest

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
)

const (
	shuffleInterval = 20 * time.Millisecond
	sampledKeyCount = 50
	// requestTimeout keeps a call to a paused node from stopping the transfers.
	requestTimeout = 2 * time.Second
)

// Shuffler moves random keys and slots of every bucket to random tablets, far more often than any policy would.
type Shuffler struct {
	client        *mapclient.Client
	random        *rand.Rand
	transferCount atomic.Int64
	// StopTransfers returns once no further transfer begins. It may be called repeatedly.
	StopTransfers func()
}

// StartShuffler takes a client with the administrator's role. It stops at the end of the test at the latest.
func StartShuffler(t testing.TB, client *mapclient.Client, seed uint64) *Shuffler {
	shuffler := &Shuffler{client: client, random: rand.New(rand.NewPCG(seed, 0))}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for clock.Sleep(ctx, shuffleInterval) == nil {
			// Tablets may be down, and a bucket may have a transfer already.
			if shuffler.beginTransfer(ctx) == nil {
				shuffler.transferCount.Add(1)
			}
		}
	})
	shuffler.StopTransfers = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(shuffler.StopTransfers)
	return shuffler
}

// CountTransfers returns the number of transfers that have begun.
func (shuffler *Shuffler) CountTransfers() int64 { return shuffler.transferCount.Load() }

func (shuffler *Shuffler) beginTransfer(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	router := shuffler.client.Router
	clusterMap, err := shuffler.client.SyncMap(ctx)
	if err != nil {
		return err
	}
	namesByID, err := bucketmeta.GetBucketNames.Call(ctx, router, metadata.RootTablet, metadata.Empty{})
	if err != nil {
		return err
	}
	// The empty name fails if there is no bucket.
	var name string
	for _, name = range namesByID {
		break
	}
	bucket, err := bucketmeta.GetBucket.Call(ctx, router, metadata.RootTablet, name)
	if err != nil {
		return err
	}
	directory := bucket.GetDirectory()
	index := shuffler.random.IntN(len(directory.Ranges))
	shares := directory.Ranges[index].ListShares()
	keys, share := directory.GetKeys(index), shares[shuffler.random.IntN(len(shares))]
	source := share.Tablet
	query := metadata.ListRequest{
		Bucket: bucket.ID, ListQuery: metadata.ListQuery{Limit: sampledKeyCount}, Keys: keys, Slots: share.Slots,
	}
	page, err := metadata.ListVersions.Call(ctx, router, source, query)
	if err != nil {
		return err
	}
	if len(page.Entries) > 0 && shuffler.random.IntN(2) == 0 {
		keys.Start = page.Entries[shuffler.random.IntN(len(page.Entries))].Key
	}
	others := slices.DeleteFunc(
		slices.Clone(clusterMap.ListObjectTablets()),
		func(id tablet.ID) bool { return id == source },
	)
	request := bucketmeta.TransferRequest{
		Name: name, ID: bucket.ID, Keys: keys, Slots: share.Slots,
		Destination: others[shuffler.random.IntN(len(others))], Reason: bucketmeta.SizeSplit,
	}
	switch shuffler.random.IntN(6) {
	case 0:
		request.Slots = cmp.Or(share.Slots.SelectHalf(), share.Slots)
	case 1:
		request.Slots, request.Reason = cmp.Or(share.Slots.SelectHalf(), share.Slots), bucketmeta.TailSplit
	case 2:
		request.Slots, request.Reason = keyspace.AllSlots, bucketmeta.Conversion
	}
	_, err = bucketmeta.BeginTransfer.Call(ctx, router, metadata.RootTablet, request)
	return err
}
