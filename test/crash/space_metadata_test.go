package crash

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"github.com/minio/minio-go/v7/pkg/tags"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
)

// minAvailableBytes is the free space below which a limitedDisk is low on space.
const minAvailableBytes = 128 << 20

func setMetadataCapacity(nodes []*testNode, capacityBytes int64) {
	for _, node := range nodes {
		node.metadataCapacityBytes.Store(capacityBytes)
	}
}

func isInsufficientStorage(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.StatusCode == http.StatusInsufficientStorage
}

// metadataClient sends each request once.
type metadataClient struct {
	*minio.Core
	c        *testCluster
	putCount atomic.Int64
}

func (c *testCluster) newMetadataClient() *metadataClient {
	core, err := minio.NewCore(c.metadataNodes[0].settings.S3Address,
		&minio.Options{Creds: credentials.NewStaticV4("access", "secret", ""), Region: "us-east-1", MaxRetries: 1})
	require.NoError(c.t, err)
	return &metadataClient{Core: core, c: c}
}

// putEmptyObject writes a new key with 2 KB of user metadata.
func (client *metadataClient) putEmptyObject(bucket string) (minio.UploadInfo, error) {
	var text strings.Builder
	for text.Len() < 2000 {
		text.WriteString(rand.Text())
	}
	options := minio.PutObjectOptions{UserMetadata: map[string]string{"a": text.String()}}
	return client.Client.PutObject(client.c.ctx, bucket, fmt.Sprint("empty/", client.putCount.Add(1)),
		strings.NewReader(""), 0, options)
}

func (client *metadataClient) waitUntilWritable() {
	client.c.waitUntil("writes resume", func() string {
		if _, err := client.putEmptyObject("bucket"); err != nil {
			return err.Error()
		}
		return ""
	})
}

func TestFullMetadataDisksRefuseOnlyGrowth(t *testing.T) {
	c := startCluster(t, newRepairOptions(erasure.Nested, wideProfile))
	ctx, client := c.ctx, c.newMetadataClient()
	// The last object is large enough that its readers pin it.
	objects := c.putObjects("objects/", []int64{1, rowSize, 2 * rowSize, 17 << 20})
	require.NoError(t, client.MakeBucket(ctx, "locked", minio.MakeBucketOptions{ObjectLocking: true}))
	version, err := client.putEmptyObject("locked")
	require.NoError(t, err)
	otherVersion, err := client.putEmptyObject("locked")
	require.NoError(t, err)
	setLegalHold := func(status minio.LegalHoldStatus) error {
		return client.PutObjectLegalHold(ctx, "locked", version.Key, minio.PutObjectLegalHoldOptions{Status: &status})
	}
	require.NoError(t, setLegalHold(minio.LegalHoldEnabled))
	require.NoError(t, client.PutObjectTagging(ctx, "bucket", objects[1].Key, newTags(t, "first"),
		minio.PutObjectTaggingOptions{}))
	uploadID, err := client.NewMultipartUpload(ctx, "bucket", "upload", minio.PutObjectOptions{})
	require.NoError(t, err)

	setMetadataCapacity(c.metadataNodes, minAvailableBytes+4<<20)
	var writers errgroup.Group
	for range 16 {
		writers.Go(func() (err error) {
			for err == nil {
				_, err = client.putEmptyObject("bucket")
			}
			return err
		})
	}
	err = writers.Wait()
	require.True(t, isInsufficientStorage(err), "after %d objects: %v", client.putCount.Load(), err)

	// A compaction must not end the shortage.
	setMetadataCapacity(c.metadataNodes, minAvailableBytes-1)
	// Each leader hears of the shortage on its own. 100 keys cover all tablets.
	for refusedCount := 0; refusedCount < 100; refusedCount++ {
		if _, err := client.putEmptyObject("bucket"); !isInsufficientStorage(err) {
			require.NoError(t, err)
			refusedCount = 0
		}
	}
	tagValue := ""
	c.waitUntil("the root tablet refuses a longer tag", func() string {
		tagValue += "a"
		if err := client.SetBucketTagging(ctx, "locked", newTags(t, tagValue)); !isInsufficientStorage(err) {
			return fmt.Sprint("error ", err)
		}
		return ""
	})
	rules := &lifecycle.Configuration{
		Rules: []lifecycle.Rule{{ID: "rule", Status: "Enabled", Expiration: lifecycle.Expiration{Days: 1}}},
	}
	source := minio.CopySrcOptions{Bucket: "bucket", Object: objects[0].Key}
	for name, err := range map[string]error{
		"PutObject": getError(client.Client.PutObject(ctx, "bucket", "new", strings.NewReader("a"), 1,
			minio.PutObjectOptions{})),
		"CopyObject": getError(client.Client.CopyObject(ctx,
			minio.CopyDestOptions{Bucket: "bucket", Object: "copy"}, source)),
		"CreateMultipartUpload": getError(client.NewMultipartUpload(ctx, "bucket", "new", minio.PutObjectOptions{})),
		"UploadPart": getError(client.PutObjectPart(ctx, "bucket", "upload", uploadID, 1,
			strings.NewReader(""), 0, minio.PutObjectPartOptions{})),
		"PutObjectTagging": client.PutObjectTagging(ctx, "bucket", objects[0].Key, newTags(t, "value"),
			minio.PutObjectTaggingOptions{}),
		"PutObjectTagging of the same size": client.PutObjectTagging(ctx, "bucket", objects[1].Key,
			newTags(t, "other"), minio.PutObjectTaggingOptions{}),
		"delete marker":      client.RemoveObject(ctx, "locked", version.Key, minio.RemoveObjectOptions{}),
		"CreateBucket":       client.MakeBucket(ctx, "new", minio.MakeBucketOptions{}),
		"PutBucketLifecycle": client.SetBucketLifecycle(ctx, "bucket", rules),
	} {
		assert.True(t, isInsufficientStorage(err), "%s: %v", name, err)
	}

	c.waitUntilLowOnSpace(c.metadataNodes...)
	require.NoError(t, c.s3.VerifyObjects(ctx, objects))
	require.NoError(t, client.AbortMultipartUpload(ctx, "bucket", "upload", uploadID))
	require.NoError(t, setLegalHold(minio.LegalHoldDisabled))
	for _, object := range objects[:2] {
		require.NoError(t, client.RemoveObjectTagging(ctx, "bucket", object.Key, minio.RemoveObjectTaggingOptions{}))
	}
	require.NoError(t, client.RemoveObject(ctx, "locked", otherVersion.Key,
		minio.RemoveObjectOptions{VersionID: otherVersion.VersionID}))
	// Only the delete markers of a batch fail, which here exceed the bytes that it frees. The version is gone, or the
	// bucket could not be removed.
	const markerCount = 100
	targets := slices.Values(append(slices.Repeat([]minio.ObjectInfo{{Key: version.Key}}, markerCount),
		minio.ObjectInfo{Key: version.Key, VersionID: version.VersionID}))
	results, err := client.RemoveObjectsWithIter(ctx, "locked", targets, minio.RemoveObjectsOptions{})
	require.NoError(t, err)
	var refusedTargets []string
	for result := range results {
		if result.Err != nil {
			refusedTargets = append(refusedTargets, result.ObjectVersionID+minio.ToErrorResponse(result.Err).Code)
		}
	}
	require.Equal(t, slices.Repeat([]string{"InsufficientStorage"}, markerCount), refusedTargets)
	require.NoError(t, client.RemoveBucket(ctx, "locked"))
	require.NoError(t, c.s3.DeleteObjects(ctx, objects[:2]))
	require.NoError(t, c.admin.CollectGarbage(ctx, true))
	// The collection may have compacted every row into fewer than 12 slots. The fullest node has a shard in any layout.
	lostNode := slices.MaxFunc(c.storageNodes, func(left, right *testNode) int {
		return cmp.Compare(left.sumAllocatedBytes(), right.sumAllocatedBytes())
	})
	c.stopNodes(lostNode)
	c.waitUntilLost(lostNode)
	c.waitUntilHealthy()
	require.NoError(t, c.s3.VerifyObjects(ctx, objects[2:]))

	setMetadataCapacity(c.metadataNodes, 2*minAvailableBytes)
	client.waitUntilWritable()
	c.waitUntilLowOnSpace()
}

// waitUntilLowOnSpace waits until the status warns of exactly nodes.
func (c *testCluster) waitUntilLowOnSpace(nodes ...*testNode) {
	var expectedNames []string
	for _, node := range nodes {
		expectedNames = append(expectedNames, node.settings.Name)
	}
	c.waitUntil(fmt.Sprint("the status warns of ", expectedNames), func() string {
		status, err := c.admin.GetStatus(c.ctx)
		if err != nil {
			return err.Error()
		}
		var names []string
		for _, node := range status.Nodes {
			if node.IsLowOnMetadataSpace &&
				strings.Contains(strings.Join(status.Warnings, ""), "disk of node "+node.Name+" is low") {
				names = append(names, node.Name)
			}
		}
		slices.Sort(names)
		if !slices.Equal(names, expectedNames) {
			return fmt.Sprint(names)
		}
		return ""
	})
}

func TestSharedDisksElectLeadersAndFreeSpaceDuringAShortage(t *testing.T) {
	// Clients stop writing shards at sharedReservedBytes, and the metadata is low on space below three quarters of
	// that.
	const sharedReservedBytes, shardBytes = 192 << 20, 8 << 20
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.hasSharedDisks = true
	options.reservedBytes = sharedReservedBytes
	options.storageNodeCount = 15 - metadataNodeCount
	c := startCluster(t, options)
	client := c.newMetadataClient()
	for _, node := range c.storageNodes {
		node.shardDisk.SetCapacity(sharedReservedBytes + shardBytes)
	}
	setFreeBytes := func(freeBytes int64) {
		for _, node := range c.metadataNodes {
			node.metadataCapacityBytes.Store(1 << 30)
			usage, err := limitedDisk{node.metadataDisk, node}.GetDiskUsage("")
			require.NoError(t, err)
			node.metadataCapacityBytes.Store(int64(usage.TotalBytes-usage.AvailBytes) + freeBytes)
		}
	}
	setFreeBytes(sharedReservedBytes + shardBytes)
	objects := c.fillCluster("objects/")
	require.NotEmpty(t, objects)
	_, err := client.putEmptyObject("bucket")
	require.NoError(t, err, "shards alone cause no shortage")

	// The sweep after the restart would otherwise end the shortage, because it erases the journals.
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	// Other files now take more space, but less than the shards hold.
	setFreeBytes(sharedReservedBytes/4*3 - shardBytes/4)
	c.waitUntilLowOnSpace(c.metadataNodes...)
	c.stopNodes(c.metadataNodes...)
	c.s3.Close()
	for _, node := range c.metadataNodes {
		node.dropUnsyncedMetadata()
	}
	c.startNodes(c.metadataNodes...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	c.waitUntilLowOnSpace(c.metadataNodes...)
	client = c.newMetadataClient()
	c.waitUntil("the new leader refuses growth", func() string {
		if _, err := client.putEmptyObject("bucket"); !isInsufficientStorage(err) {
			return fmt.Sprint("error ", err)
		}
		return ""
	})

	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects[1:]))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	client.waitUntilWritable()
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects[:1]))
}

func getError[Result any](_ Result, err error) error { return err }

func newTags(t *testing.T, value string) *tags.Tags {
	set, err := tags.NewTags(map[string]string{"key": value}, false)
	require.NoError(t, err)
	return set
}

func TestFullMetadataServerDoesNotBlockOtherLearners(t *testing.T) {
	c := startSoleVoterCluster(t)
	first, full, spare := c.metadataNodes[1], c.metadataNodes[2], c.metadataNodes[3]
	// The disk fills when the first snapshot arrives, so the server is already a learner.
	full.fillMetadataDiskAtFirstSnapshot()
	defer func() {
		full.setMetadataInjector(nil)
		full.metadataCapacityBytes.Store(0)
		// A server that stops while it waits for space exits with an error.
		_ = full.stopServer()
	}()
	c.startNodes(full)
	c.startNodes(spare)
	expected := cluster.SortPeers([]topology.Peer{c.getNodeRecord(first).GetPeer(), c.getNodeRecord(spare).GetPeer()})
	c.waitForVoterCount(len(expected))
	c.waitUntil("the full server is no member", func() string {
		for _, entry := range c.syncMap().Tablets {
			if !slices.Equal(entry.Members, expected) {
				return fmt.Sprintf("%+v", entry)
			}
		}
		return ""
	})

	full.setMetadataInjector(nil)
	full.metadataCapacityBytes.Store(1 << 30)
	c.waitForVoterCount(3)
	require.False(t, full.hasExited())
}

// growTabletsToVoterCount gives the metadata disks a known size, without which a tablet keeps its base voter count.
func (c *testCluster) growTabletsToVoterCount(voterCount int) {
	for _, node := range c.metadataNodes {
		node.metadataCapacityBytes.Store(1 << 30)
	}
	c.waitForVoterCount(voterCount)
}

// A tablet has up to 12 voters, so 14 servers are the fewest that can replace both.
func TestLostVoterIsReplacedBesideAFullServer(t *testing.T) {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.storageNodeCount, options.rackCount, options.extraMetadataCount = 9, 7, 14-metadataNodeCount
	options.settings.RepairDelay, options.settings.TabletCount = time.Second, 4
	c := startCluster(t, options)
	c.growTabletsToVoterCount(12)
	objects := c.putObjects("objects/", smallSizes[:10])
	// Tablet 1 must choose between its two spares, of which one is full.
	isVoter := func(node *testNode) bool { return c.syncMap().Tablets[1].HasMember(c.getNodeRecord(node).ID) }
	candidates := c.metadataNodes[1:]
	spareIndex := slices.IndexFunc(candidates, func(node *testNode) bool { return !isVoter(node) })
	// The balancing may have added a learner.
	full := candidates[max(0, spareIndex)]
	lost := candidates[slices.IndexFunc(candidates, func(node *testNode) bool { return node != full && isVoter(node) })]
	full.metadataCapacityBytes.Store(1)
	defer func() {
		full.metadataCapacityBytes.Store(0)
		_ = full.stopServer()
	}()
	lostID := c.getNodeRecord(lost).ID
	c.stopNodes(lost)
	c.waitUntil("no tablet lists the lost server", func() string {
		for _, entry := range c.syncMap().Tablets {
			if entry.HasMember(lostID) {
				return fmt.Sprintf("%+v", entry)
			}
		}
		return ""
	})
	c.waitForVoterCount(12)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestServerStopsWhileItsMetadataDiskIsFull(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	full := c.metadataNodes[1]
	var refusalCount atomic.Int64
	full.setMetadataInjector(func(_ vfs.FS, operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileWrite {
			return nil
		}
		refusalCount.Add(1)
		return syscall.ENOSPC
	})
	defer full.setMetadataInjector(nil)
	// A server syncs its log every few seconds, and repeats a write for as long as the disk is full.
	c.waitUntil("the server waits for space", func() string {
		if count := refusalCount.Load(); count < 3 {
			return fmt.Sprint(count, " writes have failed")
		}
		return ""
	})
	require.False(t, full.hasExited())
	stopped := make(chan error, 1)
	go func() { stopped <- full.stopServer() }()
	select {
	case err := <-stopped:
		t.Log("the server has exited with: ", err)
	case <-time.After(75 * time.Second):
		require.Fail(t, "the server has not stopped")
	}
}

func (node *testNode) fillMetadataDiskAtFirstSnapshot() {
	var temporaryFileCount atomic.Int32
	node.setMetadataInjector(func(_ vfs.FS, operation errorfs.Op) error {
		// The first temporary file holds Pebble's options.
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".dbtmp") &&
			temporaryFileCount.Add(1) > 1 {
			node.metadataCapacityBytes.Store(1)
		}
		return nil
	})
}

func TestHungMetadataDiskThatIsLowOnSpaceCountsAsFailed(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	hung := c.metadataNodes[1]
	hung.metadataCapacityBytes.Store(minAvailableBytes - 1)
	c.waitUntilLowOnSpace(hung)
	isResumed := make(chan struct{})
	defer close(isResumed)
	hung.setMetadataInjector(func(_ vfs.FS, operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			<-isResumed
		}
		return nil
	})
	c.waitUntil("the node is down", func() string {
		if c.getNodeRecord(hung).State == cluster.NodeUp {
			return "it is up"
		}
		return ""
	})
}
