package crash

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/customeradmin"
	"restripe/internal/admin/dataadmin"
	"restripe/internal/cluster/access"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/suspension"
)

func TestUsageOmitsThePartsOfForeignUploadsThatHaveEnded(t *testing.T) {
	c := startTransferCluster(t, keepSettings)
	completed, aborted, open := c.createUpload("completed"), c.createUpload("aborted"), c.createUpload("open")
	part := c.putPart("completed", completed, 1, generateContent(1, 100))
	c.putPart("aborted", aborted, 1, generateContent(2, 20))
	c.putPart("open", open, 1, generateContent(3, 3))
	home := c.moveBucket()
	c.requireUsage(metadata.BucketUsage{PartBytes: 123, PartCount: 3, UploadCount: 3})

	// A backup keeps the messages from the home.
	request := suspension.Request{Action: suspension.Begin}
	_, err := suspension.Update.Call(c.ctx, c.client.Router, home, request)
	require.NoError(t, err)
	parts := []minio.CompletePart{part}
	_, err = c.core.CompleteMultipartUpload(c.ctx, c.bucket, "completed", completed, parts, minio.PutObjectOptions{})
	require.NoError(t, err)
	require.NoError(t, c.core.AbortMultipartUpload(c.ctx, c.bucket, "aborted", aborted))
	expected := metadata.BucketUsage{LogicalBytes: 100, VersionCount: 1, PartBytes: 3, PartCount: 1, UploadCount: 1}
	c.requireUsage(expected)
	c.moveBucket()
	c.requireUsage(expected)

	waitForBacklog := func(messageCount int, reason string) {
		c.waitUntil("the status has the backlog of the outbox", func() string {
			if outbox := c.getStatus().Outbox; outbox.MessageCount != messageCount ||
				!strings.HasSuffix(outbox.Reason, reason) {
				return fmt.Sprintf("%+v", outbox)
			}
			return ""
		})
	}
	waitForBacklog(2, "a backup of the metadata is running")
	request.Action = suspension.End
	_, err = suspension.Update.Call(c.ctx, c.client.Router, home, request)
	require.NoError(t, err)
	waitForBacklog(0, "")
	c.requireUsage(expected)
}

func TestDamageReportIsExactWhileKeysMoveBetweenItsPages(t *testing.T) {
	c := startTransferCluster(t, func(settings *metadata.Settings) { settings.RangeSplitObjects = 0 })
	var expected []string
	for index := range 12 {
		expected = append(expected, c.putObjects(fmt.Sprintf("%02d/", index), []int64{rowSize})[0].Key)
	}
	c.stopNodes(c.storageNodes[0])
	var listed []string
	for request := (dataadmin.DamageRequest{MinCondition: redundancy.Degraded, Limit: 2}); ; {
		report, err := c.admin.ListDamagedObjects(c.ctx, request)
		require.NoError(t, err)
		for _, object := range report.Objects {
			listed = append(listed, object.Key)
		}
		if request.Cursor = report.NextCursor; request.Cursor == "" {
			break
		}
		require.LessOrEqual(t, len(listed), len(expected))
		// The first two pages come from hashed keys, and each later one meets a transfer.
		switch owner := c.waitForIdleBucket().SelectTablet(""); {
		case len(listed) == 4:
			c.beginTransfer(bucketmeta.TransferRequest{Destination: 1, Reason: bucketmeta.Conversion})
		case len(listed) > 4:
			destination := 1 + transferTabletCount - owner
			c.beginTransfer(bucketmeta.TransferRequest{Destination: destination, Reason: bucketmeta.SizeSplit})
		}
	}
	require.Equal(t, expected, listed)
}

// This takes metadata.LeaseDuration, for which a new leader expires nothing.
func TestCollectionAfterARestoreErasesUnfinishedBodies(t *testing.T) {
	c := startTransferCluster(t, keepSettings)
	var directory string
	content := generateContent(1, 8*rowSize)
	require.NoError(t, c.putAcross("key", content, minio.PutObjectOptions{}, func() { directory = c.backUpMetadata() }))
	c.wipeMetadata()
	c.restoreMetadata(directory)
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	c.requireEmptyDisks()
}

func TestPurgeCountsLockedVersionsOnceIfANullVersionEndsAPage(t *testing.T) {
	const pageSize, lockedCount = 1000, 2
	c := startTransferCluster(t, func(settings *metadata.Settings) { settings.RangeSplitObjects = 0 })
	c.putObjects("a/", make([]int64, pageSize-lockedCount-1))
	putKey := func(key string, options minio.PutObjectOptions) {
		_, err := c.core.Client.PutObject(c.ctx, c.bucket, key, bytes.NewReader([]byte("x")), 1, options)
		require.NoError(t, err)
	}
	putKey("b", minio.PutObjectOptions{})
	putKey("c", minio.PutObjectOptions{})
	require.NoError(t, c.core.EnableVersioning(c.ctx, c.bucket))
	require.NoError(t, c.core.SetObjectLockConfig(c.ctx, c.bucket, nil, nil, nil))
	for range lockedCount {
		putKey("b", minio.PutObjectOptions{LegalHold: minio.LegalHoldEnabled, SendContentMd5: true})
	}
	owner := c.waitForIdleBucket().Owner
	_, err := c.admin.ChangeCustomer(c.ctx, access.CustomerChange{Name: owner, IsSuspended: new(true)})
	require.NoError(t, err)
	report, err := c.admin.PurgeCustomer(c.ctx, owner, func(customeradmin.PurgeReport) {})
	require.NoError(t, err)
	require.EqualValues(t, pageSize-lockedCount+1, report.DeletedVersionCount)
	require.Len(t, report.LockedBuckets, 1)
	require.EqualValues(t, lockedCount, report.LockedBuckets[0].VersionCount)
}
