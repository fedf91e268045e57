package test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
)

const lockedBucket = "locked"

func listVersions(t *testing.T, client *minio.Core) (versions []minio.ObjectInfo) {
	for version := range client.Client.ListObjects(t.Context(), lockedBucket, minio.ListObjectsOptions{WithVersions: true, Recursive: true, MaxKeys: 2}) {
		require.NoError(t, version.Err)
		versions = append(versions, version)
	}
	return versions
}

func removeVersions(t *testing.T, client *minio.Core, versions []minio.ObjectInfo, bypassesGovernance bool) (errorCodes []string) {
	queue := make(chan minio.ObjectInfo, len(versions))
	for _, version := range versions {
		queue <- version
	}
	close(queue)
	for failure := range client.RemoveObjects(t.Context(), lockedBucket, queue, minio.RemoveObjectsOptions{GovernanceBypass: bypassesGovernance}) {
		errorCodes = append(errorCodes, getErrorCode(failure.Err))
	}
	return errorCodes
}

// putLockedVersions stores a version by PutObject, by a multipart upload and by a copy, and returns their contents by ID.
func putLockedVersions(t *testing.T, client *minio.Core) map[string][]byte {
	contents := map[string][]byte{}
	options := minio.PutObjectOptions{
		Mode: minio.Governance, RetainUntilDate: time.Now().Add(24 * time.Hour), UserTags: map[string]string{"class": "daily"}, PartSize: 5 * mebibyte,
	}
	var source minio.CopySrcOptions
	for index, size := range []int{100 * kibibyte, 6 * mebibyte} {
		content := bytes.Repeat([]byte{byte(index + 1)}, size)
		info, err := client.Client.PutObject(t.Context(), lockedBucket, "key", bytes.NewReader(content), int64(size), options)
		require.NoError(t, err)
		contents[info.VersionID], source = content, minio.CopySrcOptions{Bucket: lockedBucket, Object: "key", VersionID: info.VersionID}
	}
	destination := minio.CopyDestOptions{Bucket: lockedBucket, Object: "copy", Mode: options.Mode, RetainUntilDate: options.RetainUntilDate}
	info, err := client.Client.CopyObject(t.Context(), destination, source)
	require.NoError(t, err)
	contents[info.VersionID] = contents[source.VersionID]
	require.Len(t, contents, 3)
	return contents
}

func verifyVersions(t *testing.T, client *minio.Core, expected []minio.ObjectInfo, contents map[string][]byte) {
	require.Equal(t, expected, listVersions(t, client))
	for _, version := range expected {
		body, info, _, err := client.GetObject(t.Context(), lockedBucket, version.Key, minio.GetObjectOptions{VersionID: version.VersionID})
		if version.IsDeleteMarker {
			require.Equal(t, http.StatusMethodNotAllowed, minio.ToErrorResponse(err).StatusCode)
			continue
		}
		require.NoError(t, err)
		content, err := io.ReadAll(body)
		require.NoError(t, err)
		require.NoError(t, body.Close())
		require.True(t, bytes.Equal(contents[version.VersionID], content), "version %s has other content", version.VersionID)
		require.Equal(t, []any{version.VersionID, version.ETag, version.LastModified, 1}, []any{info.VersionID, info.ETag, info.LastModified, info.UserTagCount})
	}
}

func TestLockedVersionsSurviveUntilBypassed(t *testing.T) {
	cluster, ctx := startCluster(t, "--tablets", "2", "--repair-delay", "1s"), t.Context()
	client := cluster.createKey("owner", "--rights", "all").gateways[0]
	writer := cluster.createKey("owner", "--rights", "read,write,delete,delete-version,set-retention").gateways[1]
	require.NoError(t, client.MakeBucket(ctx, lockedBucket, minio.MakeBucketOptions{ObjectLocking: true}))
	contents := putLockedVersions(t, writer)
	locked := listVersions(t, client)

	require.Equal(t, []string{"AccessDenied", "AccessDenied", "AccessDenied"}, removeVersions(t, client, locked, false))
	require.Equal(t, "AccessDenied", getErrorCode(writer.RemoveObject(ctx, lockedBucket, "copy", minio.RemoveObjectOptions{VersionID: locked[0].VersionID, GovernanceBypass: true})))
	require.Equal(t, "InvalidBucketState", getErrorCode(client.SuspendVersioning(ctx, lockedBucket)))
	setHold := func(client *minio.Core, status minio.LegalHoldStatus) error {
		return client.PutObjectLegalHold(ctx, lockedBucket, "copy", minio.PutObjectLegalHoldOptions{Status: &status})
	}
	require.NoError(t, setHold(writer, minio.LegalHoldEnabled))
	require.Equal(t, "AccessDenied", getErrorCode(setHold(writer, minio.LegalHoldDisabled)))
	require.NoError(t, setHold(client, minio.LegalHoldDisabled))

	rule := lifecycle.Rule{ID: "all", Status: "Enabled", Expiration: lifecycle.Expiration{Date: lifecycle.ExpirationDate{Time: time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)}}}
	require.NoError(t, client.SetBucketLifecycle(ctx, lockedBucket, &lifecycle.Configuration{Rules: []lifecycle.Rule{rule}}))
	waitUntil(t, "both keys expire", func() bool { return len(listVersions(t, client)) == len(locked)+2 })
	versions := listVersions(t, client)
	require.Equal(t, "NoSuchKey", getErrorCode(getText(ctx, client, lockedBucket, "key")))
	require.Equal(t, "BucketNotEmpty", getErrorCode(client.RemoveBucket(ctx, lockedBucket)))

	cluster.runAdminCommand("gc", "--wait")
	cluster.convertAndWait("12+3")
	cluster.convertAndWait("6+3")
	killed := cluster.killDataNodes()
	verifyVersions(t, client, versions, contents)
	waitUntil(t, "the shards of the killed nodes are rebuilt", func() bool {
		status := cluster.getStatus()
		survivors := slices.DeleteFunc(slices.Clone(status.Nodes), func(node admin.NodeStatus) bool { return node.State == "lost" })
		return len(survivors) == len(status.Nodes)-len(killed) && status.MinFaultTolerance == len(killed)
	})
	cluster.restartNodes(killed)
	verifyVersions(t, client, versions, contents)

	require.Empty(t, removeVersions(t, client, versions, true))
	require.NoError(t, client.RemoveBucket(ctx, lockedBucket))
	cluster.runAdminCommand("gc", "--wait")
	require.Zero(t, cluster.getStatus().VolumeCount)
	require.Zero(t, sumAllocatedBytes(listShardFiles(t, cluster.readManifest().Nodes...)))
}
