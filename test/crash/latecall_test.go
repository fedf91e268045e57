package crash

import (
	"bytes"
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/customeradmin"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster/access"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
)

// F734, F735: until it exits, such a gateway has its earlier directories and key ring.
func TestGatewayThatMissedARestoreCommitsNothing(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	gateway := c.metadataNodes[0]
	gateway.settings.Roles = []config.Role{config.RoleGateway}
	adminSettings.Seeds = adminSettings.Seeds[1:]
	for _, node := range c.listNodes() {
		node.settings.Seeds = adminSettings.Seeds
	}
	t.Cleanup(func() { c.stopNodes(append(c.listNodes(), gateway)...) })
	c.initializeCluster(adminSettings, c.listNodes())
	c.putContent("key", []byte("before"))
	directory, client := c.backUpMetadata(), c.newS3Client()

	// An inspection that hangs in its disk write keeps the gateway from checking its restore epoch.
	blocker := c.newCallBlocker()
	gateway.setMetadataInjector(func(_ vfs.FS, operation errorfs.Op) error {
		blocker.blockCall(strings.Contains(operation.Path, "restore-epoch"))
		return nil
	})
	c.metadataNodes = c.metadataNodes[1:]
	c.wipeMetadata()
	c.metadataNodes[0].settings.S3Address = gateway.settings.S3Address
	c.restoreMetadata(directory)
	c.waitUntil("the restored tablet refuses the gateway", func() string {
		err := client.RemoveObject(c.ctx, "bucket", "key", minio.RemoveObjectOptions{})
		requireCode(t, "ServiceUnavailable", err)
		if !strings.Contains(err.Error(), "restore epoch") {
			return err.Error()
		}
		return ""
	})

	blocker.releaseCalls()
	c.waitUntil("the gateway exits", func() string {
		if !gateway.hasExited() {
			return "running"
		}
		return ""
	})
	require.ErrorContains(t, gateway.stopServer(), "start it again")
	c.startNodes(gateway)
	info, err := client.StatObject(c.ctx, "bucket", "key", minio.StatObjectOptions{})
	require.NoError(t, err)
	require.EqualValues(t, len("before"), info.Size)
}

func (c *testCluster) setSuspension(isSuspended bool) {
	_, err := c.admin.ChangeCustomer(c.ctx, access.CustomerChange{Name: access.FirstCustomer, IsSuspended: &isSuspended})
	assert.NoError(c.t, err)
}

func (c *testCluster) purgeCustomer(ctx context.Context) (customeradmin.PurgeReport, error) {
	return c.newPinnedAdmin().PurgeCustomer(ctx, access.FirstCustomer, func(customeradmin.PurgeReport) {})
}

func (c *testCluster) listVersions(bucket string) []metadata.ListEntry {
	page, err := object.NewStore(c.client, 0).ListVersions(access.WithCustomer(c.ctx, access.FirstCustomer), bucket,
		metadata.ListQuery{Limit: 10})
	require.NoError(c.t, err)
	return page.Entries
}

// F736: each round pauses a purge at a later point of its deletion, up to the one at which the call is sent.
func TestPausedPurgeDeletesNoLaterWrite(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	store, customerCtx := object.NewStore(c.client, 0), access.WithCustomer(c.ctx, access.FirstCustomer)
	// The store needs no gateway, which would notice each resumption only after a second.
	putEmptyObject := func() {
		_, err := store.PutObject(customerCtx,
			object.PutRequest{Bucket: "bucket", Key: "key", Body: object.Body{Reader: bytes.NewReader(nil)}})
		assert.NoError(t, err)
	}
	putEmptyObject()
	for round, isSent := 1, false; !isSent; round++ {
		c.setSuspension(true)
		var pointCount atomic.Int32
		_, err := c.purgeCustomer(hookContext{c.ctx, func() {
			stack := debug.Stack()
			if !bytes.Contains(stack, []byte(".deleteBatch(")) || int(pointCount.Add(1)) != round {
				return
			}
			isSent = bytes.Contains(stack, []byte(".sendRequest(")) && !bytes.Contains(stack, []byte(".requireSuspension("))
			c.setSuspension(false)
			putEmptyObject()
		}})
		require.ErrorIs(t, err, errkind.Conflict, "round %d", round)
		require.Len(t, c.listVersions("bucket"), 1, "round %d", round)
	}
}

// F736: a purge that was paused after its listing leaves the listed versions to the resumed customer.
func TestPausedPurgeDeletesNothingAfterAResumption(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	c.putContent("key", nil)
	c.setSuspension(true)
	var isResumed atomic.Bool
	_, err := c.purgeCustomer(hookContext{c.ctx, func() {
		if bytes.Contains(debug.Stack(), []byte(".deleteBatch(")) && !isResumed.Swap(true) {
			c.setSuspension(false)
		}
	}})
	require.ErrorContains(t, err, "is not suspended")
	require.Len(t, c.listVersions("bucket"), 1)
}

// F1075: a purge is paused before a deletion, or before it revokes the keys.
func TestPausedPurgeDoesNotContinueInALaterSuspension(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	c.putContent("key", nil)
	c.setSuspension(true)
	purgeAcrossResumption := func(functionName string) {
		var isResumed atomic.Bool
		_, err := c.purgeCustomer(hookContext{c.ctx, func() {
			if bytes.Contains(debug.Stack(), []byte(functionName)) && !isResumed.Swap(true) {
				c.setSuspension(false)
				c.setSuspension(true)
			}
		}})
		require.ErrorContains(t, err, "resumed and suspended again", functionName)
	}
	purgeAcrossResumption(".deleteBatch(")
	require.Len(t, c.listVersions("bucket"), 1)
	purgeAcrossResumption(".resetCustomer(")
	customer, err := c.admin.GetCustomer(c.ctx, access.FirstCustomer)
	require.NoError(t, err)
	require.True(t, customer.IsSuspended)
}

// F750.
func TestPurgeKeepsTheCurrentVersionAboveALockedOne(t *testing.T) {
	const bucket = "locked"
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	client := c.newS3Client().Client
	require.NoError(t, client.MakeBucket(c.ctx, bucket, minio.MakeBucketOptions{ObjectLocking: true}))
	putVersion := func(key string, size int64, hold minio.LegalHoldStatus) {
		_, err := client.PutObject(c.ctx, bucket, key, bytes.NewReader(make([]byte, size)), size,
			minio.PutObjectOptions{LegalHold: hold, SendContentMd5: true})
		require.NoError(t, err)
	}
	for _, key := range []string{"deleted", "overwritten"} {
		putVersion(key, 1, minio.LegalHoldEnabled)
		putVersion(key, 10, "")
	}
	putVersion("overwritten", 100, "")
	putVersion("unlocked", 1000, "")
	putVersion("unlocked", 1000, "")
	// The locked version is on a later page than the current delete marker.
	results, err := client.RemoveObjectsWithIter(c.ctx, bucket,
		slices.Values(slices.Repeat([]minio.ObjectInfo{{Key: "deleted"}}, 2100)), minio.RemoveObjectsOptions{})
	require.NoError(t, err)
	for result := range results {
		require.NoError(t, result.Err)
	}

	c.setSuspension(true)
	report, err := c.purgeCustomer(c.ctx)
	require.NoError(t, err)
	var remaining []string
	for _, entry := range c.listVersions(bucket) {
		remaining = append(remaining, fmt.Sprintf("%s: %d bytes", entry.Key, entry.Size))
	}
	require.Equal(t,
		[]string{"deleted: 0 bytes", "deleted: 1 bytes", "overwritten: 100 bytes", "overwritten: 1 bytes"}, remaining)
	require.Len(t, report.LockedBuckets, 1)
	require.Equal(t, []int64{3, 102}, []int64{report.LockedBuckets[0].VersionCount, report.LockedBuckets[0].LogicalBytes})
}
