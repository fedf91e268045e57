package object_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/control/ranges/rangestest"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

const (
	rangeTabletCount = 4
	rangeTimeout     = 3 * time.Minute
)

// rangeCluster has a client with the administrator's role, which may begin transfers.
type rangeCluster struct {
	*testCluster
	router *routing.Router
}

func TestRanges(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := &rangeCluster{testCluster: startCluster(t)}
	client := c.adminClient
	c.router = client.Router
	_, err := c.admin.ChangeSettings(c.ctx, func(settings *metadata.Settings) error {
		settings.TabletCount = rangeTabletCount
		return nil
	})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		clusterMap, err := client.SyncMap(c.ctx)
		return err == nil && len(clusterMap.ListObjectTablets()) == rangeTabletCount
	}, rangeTimeout, 20*time.Millisecond)
	// This test needs empty tablets.
	t.Run("SplitAndMerge", func(t *testing.T) { testSplitAndMerge(t, c) })
	for name, test := range map[string]func(*testing.T, *rangeCluster){
		"ListingsEqualModel": testListingsEqualModel, "WritesDuringTransfers": testWritesDuringTransfers,
		"ConversionUnderWrites": testConversionUnderWrites, "ConfigurationAndDeletion": testConfigurationAndDeletion,
		"LateHashedBucketIsConverted": testLateHashedBucketIsConverted,
		"EncryptedParts":              testEncryptedPartsAcrossTransfers,
		"RewriteOfMovedKey":           testRewriteOfMovedKey,
		"EqualAnswers":                testAnswersAreIndependentOfTransfers, "KeyReturnsInCommit": testKeyReturnsInCommit,
	} {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
	// These leave large buckets, which would attract the splits of the others.
	t.Run("AbandonedDeletion", func(t *testing.T) { testTransferOutlastsAnAbandonedDeletion(t, c) })
	t.Run("OversizedKey", func(t *testing.T) { testOversizedKeyStaysWithItsOwner(t, c) })
	t.Run("OversizedKeyInAConversion", func(t *testing.T) { testOversizedKeyIsConvertedInPlace(t, c) })
}

func (c *rangeCluster) setSplitObjects(t *testing.T, splitCount int64) {
	_, err := c.admin.ChangeSettings(c.ctx, func(settings *metadata.Settings) error {
		settings.RangeSplitObjects = splitCount
		return nil
	})
	require.NoError(t, err)
}

// createRangeBucket leaves all transfers to the test.
func (c *rangeCluster) createRangeBucket(t *testing.T) *gateway {
	c.setSplitObjects(t, 0)
	g := c.startGateway(t)
	require.NoError(t, g.Store.CreateBucket(g.ctx, g.bucket, bucketmeta.Configuration{}))
	return g
}

func (c *rangeCluster) fetchBucket(g *gateway) bucketmeta.Bucket {
	bucket, err := bucketmeta.GetBucket.Call(c.ctx, c.router, metadata.RootTablet, g.bucket)
	require.NoError(g.t, err)
	return bucket
}

func (c *rangeCluster) waitForBucket(g *gateway, isReached func(bucketmeta.Bucket) bool) (bucket bucketmeta.Bucket) {
	for deadline := time.Now().Add(rangeTimeout); ; time.Sleep(5 * time.Millisecond) {
		if bucket = c.fetchBucket(g); !bucket.Directory.IsBusy() && isReached(bucket) {
			return bucket
		}
		require.True(g.t, time.Now().Before(deadline), "directory %+v", bucket.Directory)
	}
}

// moveKeys moves one owner's slots of the keys from start to the end of their range to another tablet.
func (c *rangeCluster) moveKeys(g *gateway, start string) {
	c.moveSlots(g, start, func(slots keyspace.SlotSet) keyspace.SlotSet { return slots })
}

// hashKeys is moveKeys for half of those slots.
func (c *rangeCluster) hashKeys(g *gateway, start string) {
	c.moveSlots(g, start, func(slots keyspace.SlotSet) keyspace.SlotSet { return cmp.Or(slots.SelectHalf(), slots) })
}

func (c *rangeCluster) moveSlots(g *gateway, start string, selectSlots func(keyspace.SlotSet) keyspace.SlotSet) {
	for {
		bucket := c.waitForBucket(g, func(bucketmeta.Bucket) bool { return true })
		keys, shares := bucket.LocateKeys(start)
		share := shares[rand.IntN(len(shares))]
		_, err := bucketmeta.BeginTransfer.Call(c.ctx, c.router, metadata.RootTablet, bucketmeta.TransferRequest{
			Name: bucket.Name, ID: bucket.ID, Keys: keys, Slots: selectSlots(share.Slots), Reason: bucketmeta.SizeSplit,
			Destination: 1 + (share.Tablet+tablet.ID(rand.IntN(rangeTabletCount-1)))%rangeTabletCount,
		})
		// A merge can come first.
		if !errors.Is(err, errkind.Conflict) {
			require.NoError(g.t, err)
			c.waitForBucket(g, func(bucketmeta.Bucket) bool { return true })
			return
		}
	}
}

type listFunc func(context.Context, string, metadata.ListQuery) (metadata.ListPage, error)

// listAllPages requires that only the last page is short, and that a truncated one has a successor.
func (g *gateway) listAllPages(list listFunc, query metadata.ListQuery) (entries []metadata.ListEntry, err error) {
	for {
		page, err := list(g.ctx, g.bucket, query)
		if entries = append(entries, page.Entries...); err != nil || !page.IsTruncated {
			return entries, err
		}
		if len(page.Entries) != query.Limit {
			return nil, fmt.Errorf("a truncated page has %d entries, and the limit is %d", len(page.Entries), query.Limit)
		}
		last := entries[len(entries)-1]
		query.After, query.AfterUpload, query.AfterVersion = last.Key, last.Upload, last.Version.GetPosition()
	}
}

func testListingsEqualModel(t *testing.T, c *rangeCluster) {
	g := c.createRangeBucket(t)
	require.NoError(t, g.changeVersioning(bucketmeta.VersioningEnabled))
	keys := []string{"a", "a\x00", "a/1", "a/2", "a/2/x", "a/3", "a0", "b/1", "b/2", "c", "d/1", "d/2/x", "e"}
	for _, key := range slices.Concat(keys, keys[2:6]) {
		require.NoError(t, g.putBytes(key, nil))
		g.createUpload(key)
	}
	_, err := g.DeleteObjects(g.ctx, g.bucket, []metadata.DeleteTarget{{Key: "a/3"}, {Key: "c"}})
	require.NoError(t, err)
	listEverything := func(g *gateway) (listings [][]metadata.ListEntry) {
		for _, list := range []listFunc{g.ListObjects, g.ListVersions, g.ListUploads} {
			for _, query := range []metadata.ListQuery{
				{Limit: 100}, {Limit: 1}, {Limit: 3, After: "a/2"}, {Limit: 2, Delimiter: "/"}, {Limit: 100, Delimiter: "/"},
				{Limit: 2, Prefix: "a/"}, {Limit: 1, Prefix: "a/", Delimiter: "/"}, {Limit: 5, Delimiter: "/", After: "a/1"},
				{Limit: 5, Prefix: "b", After: "c"}, {Limit: 5, Prefix: "d", After: "a"}, {Limit: 5, Prefix: "x"},
			} {
				entries, err := g.listAllPages(list, query)
				require.NoError(t, err, "query %+v", query)
				listings = append(listings, entries)
			}
		}
		return listings
	}
	expected := listEverything(g)
	require.Len(t, expected[0], len(keys)-2)
	for _, starts := range [][]string{{"a/2", "b/2", "a\x00"}, {"a/3", "c", "d/2", "a0", "zz"}} {
		for _, start := range starts {
			c.moveKeys(g, start)
		}
		require.Equal(t, expected, listEverything(g))
	}
	for _, start := range []string{"", "a/2", "a/2", "a/3", "b/2", "c", "d/2"} {
		c.hashKeys(g, start)
	}
	require.Equal(t, expected, listEverything(g))
}

// keyWriter owns the keys with its suffix, and so knows what each read and listing must return for them.
type keyWriter struct {
	*gateway
	suffix string
	// stamps holds the header of each key that exists.
	stamps map[string]string
}

const writtenKeyCount = 40

func (writer *keyWriter) runStep(step int) error {
	key := fmt.Sprintf("%02d%s", rand.IntN(writtenKeyCount), writer.suffix)
	version, err := writer.HeadObject(writer.ctx, writer.bucket, key, "")
	stamp := version.Attributes.Headers["stamp"]
	if stamp != writer.stamps[key] || err != nil && !errors.Is(err, metadata.ErrNoSuchKey) {
		return errors.Join(err, fmt.Errorf("key %q has stamp %q, expected %q", key, stamp, writer.stamps[key]))
	}
	switch step % 5 {
	case 0:
		entries, err := writer.listAllPages(writer.ListObjects, metadata.ListQuery{Limit: 50})
		var listed []string
		for _, entry := range entries {
			if strings.HasSuffix(entry.Key, writer.suffix) {
				listed = append(listed, entry.Key)
			}
		}
		if expected := slices.Sorted(maps.Keys(writer.stamps)); !slices.Equal(listed, expected) {
			return errors.Join(err, fmt.Errorf("listed %q, expected %q", listed, expected))
		}
		return err
	case 1:
		delete(writer.stamps, key)
		results, err := writer.DeleteObjects(writer.ctx, writer.bucket, []metadata.DeleteTarget{{Key: key}})
		if err != nil {
			return err
		}
		return results[0].Err
	}
	condition := metadata.WriteCondition{IfAbsent: writer.stamps[key] == ""}
	writer.stamps[key] = fmt.Sprint(step)
	_, err = writer.PutObject(writer.ctx, object.PutRequest{
		Bucket: writer.bucket, Key: key, Body: newBody(nil), Condition: condition,
		Attributes: metadata.Attributes{Headers: map[string]string{"stamp": writer.stamps[key]}},
	})
	return err
}

// runWithWriters runs action after each writer, on a gateway of its own, has written some keys.
func (c *rangeCluster) runWithWriters(t *testing.T, action func()) {
	const warmUpStepCount = 40
	ctx, cancel := context.WithCancel(c.ctx)
	var writers, warmUps sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for _, suffix := range []string{"a", "b", "c"} {
		writer := &keyWriter{gateway: c.startGateway(t), suffix: suffix, stamps: map[string]string{}}
		warmUps.Add(1)
		endWarmUp := sync.OnceFunc(warmUps.Done)
		writers.Go(func() {
			defer endWarmUp()
			for step := 0; ctx.Err() == nil && assert.NoError(t, writer.runStep(step)); step++ {
				if step == warmUpStepCount {
					endWarmUp()
				}
			}
			assert.NoError(t, writer.runStep(0))
		})
	}
	warmUps.Wait()
	action()
}

func testWritesDuringTransfers(t *testing.T, c *rangeCluster) {
	g := c.createRangeBucket(t)
	c.runWithWriters(t, func() {
		for range 15 {
			c.moveKeys(g, fmt.Sprintf("%02d", rand.IntN(writtenKeyCount)))
		}
		for range 10 {
			c.hashKeys(g, fmt.Sprintf("%02d", rand.IntN(writtenKeyCount)))
		}
		c.setSplitObjects(t, 1<<40)
		c.waitForBucket(g, func(bucket bucketmeta.Bucket) bool { return !bucket.Directory.IsHashed() })
	})
}

func testConversionUnderWrites(t *testing.T, c *rangeCluster) {
	c.setSplitObjects(t, 0)
	g := c.startGateway(t)
	require.NoError(t, rangestest.CreateOldBucket(c.ctx, c.adminClient, g.bucket, ""))
	c.runWithWriters(t, func() {
		c.setSplitObjects(t, 8)
		c.waitForBucket(g, func(bucket bucketmeta.Bucket) bool { return !bucket.Directory.IsHashed() })
	})
	require.Greater(t, c.fetchBucket(g).Directory.Version, uint64(rangeTabletCount), "the conversion had only one step")
}

// The setting is 0 for less than the converter's interval, which therefore does not see that value.
func testLateHashedBucketIsConverted(t *testing.T, c *rangeCluster) {
	g := c.startGateway(t)
	for index := range 3 {
		g.bucket = fmt.Sprint("late-", index)
		c.setSplitObjects(t, 0)
		require.NoError(t, rangestest.CreateOldBucket(c.ctx, c.adminClient, g.bucket, ""))
		c.setSplitObjects(t, 1<<40)
		c.waitForBucket(g, func(bucket bucketmeta.Bucket) bool { return !bucket.Directory.IsHashed() })
	}
}

func testSplitAndMerge(t *testing.T, c *rangeCluster) {
	g := c.createRangeBucket(t)
	var keys []string
	var writes sync.WaitGroup
	for index := range 200 {
		key := fmt.Sprintf("%04d", index)
		keys = append(keys, key)
		writes.Go(func() { assert.NoError(t, g.putBytes(key, nil)) })
		if index%32 == 0 {
			writes.Wait()
		}
	}
	writes.Wait()
	c.setSplitObjects(t, 20)
	c.waitForBucket(g, func(bucket bucketmeta.Bucket) bool { return len(bucket.Tablets) == rangeTabletCount })
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(t, err)
	require.GreaterOrEqual(t, status.Ranges.RangeCount, int64(rangeTabletCount))
	entries, err := g.listAllPages(g.ListObjects, metadata.ListQuery{Limit: 70})
	require.NoError(t, err)
	require.Len(t, entries, len(keys))
	g.deleteKeys(keys...)
	c.waitForBucket(g, func(bucket bucketmeta.Bucket) bool { return len(bucket.Tablets) == 1 })
}

func testConfigurationAndDeletion(t *testing.T, c *rangeCluster) {
	g := c.createRangeBucket(t)
	// A tablet that has left the bucket misses the change, and must get it with the next keys.
	for range 2 * rangeTabletCount {
		c.moveKeys(g, "")
	}
	require.Len(t, c.fetchBucket(g).Tablets, 1)
	require.NoError(t, g.changeVersioning(bucketmeta.VersioningEnabled))
	var targets []metadata.DeleteTarget
	for range rangeTabletCount {
		c.moveKeys(g, "")
		version, err := g.putBody("key", newBody(nil), metadata.WriteCondition{})
		require.NoError(t, err)
		require.NotEmpty(t, version.VersionID)
		targets = append(targets, metadata.DeleteTarget{Key: "key", VersionID: version.VersionID})
	}
	requireKind(t, metadata.ErrBucketNotEmpty, g.DeleteBucket(g.ctx, g.bucket))
	_, err := g.DeleteObjects(g.ctx, g.bucket, targets)
	require.NoError(t, err)
	c.moveKeys(g, "k")
	require.NoError(t, g.DeleteBucket(g.ctx, g.bucket))
	requireKind(t, bucketmeta.ErrNoSuchBucket, g.putBytes("key", nil))
}
