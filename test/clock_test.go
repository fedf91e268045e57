package test

import (
	"bytes"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/customeradmin"
	"restripe/internal/metadata"
)

const (
	oneDay  = 24 * time.Hour
	oneYear = 365 * oneDay
	// timeTolerance is far below every offset in these tests, and above the delays of a busy machine.
	timeTolerance = time.Minute
)

func putAndStat(t *testing.T, client minio.Core, bucket, key, text string) minio.ObjectInfo {
	_, err := client.Client.PutObject(t.Context(), bucket, key, strings.NewReader(text), int64(len(text)),
		minio.PutObjectOptions{SendContentMd5: true})
	require.NoError(t, err)
	info, err := client.StatObject(t.Context(), bucket, key, minio.StatObjectOptions{})
	require.NoError(t, err)
	return info
}

// createRetainingBucket creates a bucket whose versions are in COMPLIANCE mode for dayCount days.
func createRetainingBucket(t *testing.T, client minio.Core, bucket string, dayCount uint) {
	require.NoError(t, client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{ObjectLocking: true}))
	require.NoError(t, client.SetObjectLockConfig(t.Context(), bucket, new(minio.Compliance), &dayCount,
		new(minio.Days)))
}

func requireLocked(t *testing.T, client minio.Core, bucket string, version minio.ObjectInfo) {
	err := client.RemoveObject(t.Context(), bucket, version.Key,
		minio.RemoveObjectOptions{VersionID: version.VersionID})
	require.Equal(t, "AccessDenied", getErrorCode(err), "deletion of a locked version")
}

func requireRetainedForOneDay(t *testing.T, client minio.Core, bucket string, version minio.ObjectInfo) {
	_, retainUntil, err := client.GetObjectRetention(t.Context(), bucket, version.Key, version.VersionID)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(oneDay), *retainUntil, timeTolerance)
	requireLocked(t, client, bucket, version)
}

// runExpiryPass makes versions expire after a day, and waits until a pass has applied that rule to a versioned bucket.
// The pass removes a lone delete marker at any age, and reaches the one that it is given here last.
func runExpiryPass(t *testing.T, client minio.Core, bucket string) {
	const lastKey = "~last"
	require.NoError(t, client.RemoveObject(t.Context(), bucket, lastKey, minio.RemoveObjectOptions{}))
	require.NoError(t, client.SetBucketLifecycle(t.Context(), bucket, &lifecycle.Configuration{Rules: []lifecycle.Rule{
		{
			ID: "versions", Status: "Enabled", Expiration: lifecycle.Expiration{Days: 1},
			NoncurrentVersionExpiration: lifecycle.NoncurrentVersionExpiration{NoncurrentDays: 1},
		},
		{ID: "markers", Status: "Enabled", Expiration: lifecycle.Expiration{DeleteMarker: true}},
	}}))
	waitUntil(t, "the lifecycle pass has ended", func() bool {
		return len(slices.Collect(client.ListObjectsIter(t.Context(), bucket,
			minio.ListObjectsOptions{WithVersions: true, Prefix: lastKey}))) == 0
	})
}

func TestOneWrongClock(t *testing.T) {
	cluster := startSkewedCluster(t, "--chunk-size", "64KiB", "--garbage-delay", "1h")
	// A leader expires no lease until it has led for the duration of one.
	leasesExpireAt := time.Now().Add(metadata.LeaseDuration)
	for _, test := range []struct {
		name string
		run  func(*testing.T, skewedCluster)
	}{
		{"leader 25 hours behind", testLeaderBehind},
		{"leader 40 days ahead and a locked version", testLeaderAheadWithLock},
		{"leader 40 days ahead and an upload", testLeaderAheadWithUpload},
		{"gateway 10 minutes behind", testGatewayMinutesBehind},
		{"gateway 3 days behind", testGatewayDaysBehind},
		{"leader 2 minutes ahead", func(t *testing.T, cluster skewedCluster) {
			time.Sleep(time.Until(leasesExpireAt))
			testLeaderAheadWithTransfers(t, cluster)
		}},
		{"root a year ahead", testRootAhead},
		{"administrator 10 years behind", testAdministratorBehind},
		{"gateway starts 40 years ahead", testGatewayStartsAhead},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, cluster.forTest(t)) })
	}
}

func testLeaderBehind(t *testing.T, cluster skewedCluster) {
	const bucket = "leader-behind"
	client, leader := cluster.newS3Client(0), cluster.getLeader(1)
	createRetainingBucket(t, client, bucket, 1)
	cluster.stepClock(leader, -25*time.Hour)
	version := putAndStat(t, client, bucket, "key", "content")
	require.Contains(t, cluster.runAdminCommand("status"),
		"the clock of node "+leader+" is 25h0m0s behind the cluster time")
	cluster.stepClock(leader, 0)
	requireRetainedForOneDay(t, client, bucket, version)
	require.Empty(t, cluster.getStatus().Warnings)
}

func testLeaderAheadWithLock(t *testing.T, cluster skewedCluster) {
	const bucket = "leader-ahead"
	client := cluster.newS3Client(0)
	createRetainingBucket(t, client, bucket, 30)
	locked := putAndStat(t, client, bucket, "key", "noncurrent")
	putAndStat(t, client, bucket, "key", "current")
	cluster.stepClock(cluster.getLeader(1), 40*oneDay)
	runExpiryPass(t, client, bucket)
	for _, versionID := range []string{locked.VersionID, ""} {
		_, err := client.StatObject(t.Context(), bucket, "key", minio.StatObjectOptions{VersionID: versionID})
		require.NoError(t, err, "version %q", versionID)
	}
	requireLocked(t, client, bucket, locked)
}

func testLeaderAheadWithUpload(t *testing.T, cluster skewedCluster) {
	client := cluster.newS3Client(0)
	uploadID, err := client.NewMultipartUpload(t.Context(), bucketName, "upload", minio.PutObjectOptions{})
	require.NoError(t, err)
	cluster.stepClock(cluster.getLeader(1), 40*oneDay)
	cluster.runAdminCommand("gc", "--wait")
	require.NoError(t, client.AbortMultipartUpload(t.Context(), bucketName, "upload", uploadID))
}

func testLeaderAheadWithTransfers(t *testing.T, cluster skewedCluster) {
	// The object exceeds a read window and the socket buffers, so that half of it makes the transfers take leases.
	client, data := cluster.newS3Client(0), generateBytes(96*mebibyte)
	putData := func(key string, body io.Reader) error {
		_, err := client.PutObject(t.Context(), bucketName, key, body, int64(len(data)), "", "",
			minio.PutObjectOptions{DisableContentSha256: true})
		return err
	}
	require.NoError(t, putData("download", bytes.NewReader(data)))
	download, _, _, err := client.GetObject(t.Context(), bucketName, "download", minio.GetObjectOptions{})
	require.NoError(t, err)
	defer download.Close()
	require.NoError(t, client.RemoveObject(t.Context(), bucketName, "download", minio.RemoveObjectOptions{}))
	source, sink := io.Pipe()
	defer sink.Close()
	uploadResult := make(chan error, 1)
	go func() {
		defer source.Close()
		uploadResult <- putData("upload", source)
	}()
	_, err = sink.Write(data[:len(data)/2])
	require.NoError(t, err)

	cluster.stepClock(cluster.getLeader(1), 2*time.Minute)
	cluster.runAdminCommand("gc", "--wait")

	_, _ = sink.Write(data[len(data)/2:]) // The result of the upload has the cause of any error.
	require.NoError(t, sink.Close())
	assert.NoError(t, <-uploadResult, "upload")
	downloaded, err := io.ReadAll(download)
	require.NoError(t, err, "download")
	require.True(t, bytes.Equal(data, downloaded))
}

func testGatewayMinutesBehind(t *testing.T, cluster skewedCluster) {
	right, wrong := cluster.newS3Client(0), cluster.newS3Client(1)
	cluster.stepClock(cluster.readManifest().Nodes[1].Name, -10*time.Minute)
	for _, key := range []string{"overwritten", "deleted"} {
		first := putAndStat(t, right, bucketName, key, "first")
		if key == "deleted" {
			require.NoError(t, right.RemoveObject(t.Context(), bucketName, key, minio.RemoveObjectOptions{}))
		}
		// If-Modified-Since compares whole seconds.
		time.Sleep(time.Second)
		putAndStat(t, wrong, bucketName, key, "second")
		var options minio.GetObjectOptions
		require.NoError(t, options.SetModified(first.LastModified))
		_, err := right.StatObject(t.Context(), bucketName, key, options)
		assert.NoError(t, err, "If-Modified-Since on key %s", key)
	}
}

// testGatewayDaysBehind has the gateway's clock step during an upload, after the check of its signature.
func testGatewayDaysBehind(t *testing.T, cluster skewedCluster) {
	const bucket = "gateway-behind"
	right, wrong, data := cluster.newS3Client(0), cluster.newS3Client(1), generateBytes(32*mebibyte)
	require.NoError(t, right.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}))
	require.NoError(t, right.EnableVersioning(t.Context(), bucket))
	source, sink := io.Pipe()
	defer sink.Close()
	uploadResult := make(chan error, 1)
	go func() {
		defer source.Close()
		_, err := wrong.PutObject(t.Context(), bucket, "key", source, int64(len(data)), "", "",
			minio.PutObjectOptions{DisableContentSha256: true})
		uploadResult <- err
	}()
	_, err := sink.Write(data[:len(data)-1])
	require.NoError(t, err)
	cluster.stepClock(cluster.readManifest().Nodes[1].Name, -3*oneDay)
	_, err = sink.Write(data[len(data)-1:])
	require.NoError(t, err)
	require.NoError(t, sink.Close())
	require.NoError(t, <-uploadResult)
	runExpiryPass(t, right, bucket)
	_, err = right.StatObject(t.Context(), bucket, "key", minio.StatObjectOptions{})
	require.NoError(t, err)
}

func testRootAhead(t *testing.T, cluster skewedCluster) {
	nodes := cluster.readManifest().Nodes
	root, maintained := cluster.getLeader(0), nodes[len(nodes)-1].Name
	cluster.stepClock(root, oneYear)
	cluster.runAdminCommand("node", "maintenance", "start", maintained, "--duration", "1h")
	for _, node := range cluster.getStatus().Nodes {
		if node.Name == maintained {
			assert.WithinDuration(t, time.Now().Add(time.Hour), node.MaintenanceExpiry, timeTolerance)
		}
		assert.Equal(t, map[string]float64{root: oneYear.Seconds()}[node.Name], node.ClockSkewSeconds, node.Name)
	}
	cluster.runAdminCommand("node", "maintenance", "end", maintained)
	assert.InDelta(t, 0, cluster.convertAndWait("12+3").DurationSeconds, commandTimeout.Seconds())
}

func testAdministratorBehind(t *testing.T, cluster skewedCluster) {
	offsetPath := filepath.Join(t.TempDir(), "offset")
	writeClockOffset(t, offsetPath, -10*oneYear)
	environment := []string{"RESTRIPE_CONFIG=" + cluster.readManifest().AdminConfig, "CLOCK_OFFSET_FILE=" + offsetPath}
	output := requireSuccess(t,
		newCommand(t, environment, getSkewedExecutable(t), "key", "create", "--customer", "skewed", "--json"))
	require.WithinDuration(t, time.Now(), decodeJSON[customeradmin.KeyReport](t, output).CreatedAt, timeTolerance)
}

func testGatewayStartsAhead(t *testing.T, cluster skewedCluster) {
	const bucket = "gateway-ahead"
	client, node := cluster.newS3Client(1), cluster.readManifest().Nodes[1]
	cluster.stepClock(node.Name, 40*oneYear)
	cluster.restartNode(node.Name)
	cluster.waitUntilHealthy()
	createRetainingBucket(t, client, bucket, 1)
	version := putAndStat(t, client, bucket, "key", "content")
	require.WithinDuration(t, time.Now(), version.LastModified, timeTolerance)
	require.NoError(t, client.PutObjectRetention(t.Context(), bucket, "key", minio.PutObjectRetentionOptions{
		Mode: new(minio.Compliance), RetainUntilDate: new(time.Now().Add(2 * oneDay)),
	}))

	target, err := client.PresignedGetObject(t.Context(), bucket, "key", time.Hour, nil)
	require.NoError(t, err)
	response, err := http.Get(target.String())
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	date, err := http.ParseTime(response.Header.Get("Date"))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), date, timeTolerance)

	policy := minio.NewPostPolicy()
	require.NoError(t, errors.Join(policy.SetBucket(bucketName), policy.SetKey("form"),
		policy.SetExpires(time.Now().UTC().Add(time.Hour))))
	target, fields, err := client.PresignedPostPolicy(t.Context(), policy)
	require.NoError(t, err)
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for name, value := range fields {
		require.NoError(t, form.WriteField(name, value))
	}
	_, err = form.CreateFormFile("file", "empty")
	require.NoError(t, errors.Join(err, form.Close()))
	response, err = http.Post(target.String(), form.FormDataContentType(), &body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusNoContent, response.StatusCode)

	uploadID, err := client.NewMultipartUpload(t.Context(), bucket, "upload", minio.PutObjectOptions{})
	require.NoError(t, err)
	_, err = client.PutObjectPart(t.Context(), bucket, "upload", uploadID, 1, strings.NewReader("part"), 4,
		minio.PutObjectPartOptions{})
	require.NoError(t, err)
	parts, err := client.ListObjectParts(t.Context(), bucket, "upload", uploadID, 0, 1)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), parts.ObjectParts[0].LastModified, timeTolerance)
	uploads, err := client.ListMultipartUploads(t.Context(), bucket, "", "", "", "", 1)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), uploads.Uploads[0].Initiated, timeTolerance)
	buckets, err := client.ListBuckets(t.Context())
	require.NoError(t, err)
	index := slices.IndexFunc(buckets, func(info minio.BucketInfo) bool { return info.Name == bucket })
	require.WithinDuration(t, time.Now(), buckets[index].CreationDate, timeTolerance)
}

// The leader has never had a right clock, and has few voters to outvote it.
func TestLeaderThatStartsWithWrongClock(t *testing.T) {
	const bucket = "retained"
	cluster := startSkewedCluster(t, "--nodes", "4", "--racks", "4", "--gateways", "1", "--data-slots", "2",
		"--parity-slots", "1", "--profile", "2+1")
	client, wrongNode := cluster.newS3Client(0), cluster.getStatus().Tablets[1].Members[1]
	createRetainingBucket(t, client, bucket, 1)
	before := putAndStat(t, client, bucket, "before", "content")
	cluster.stepClock(wrongNode, 10*oneYear)
	cluster.restartNode(wrongNode)
	waitUntil(t, "the node with the wrong clock leads", func() bool {
		cluster.waitUntilHealthy()
		leader := cluster.getLeader(1)
		if leader != wrongNode {
			cluster.restartNode(leader)
		}
		return leader == wrongNode
	})
	requireLocked(t, client, bucket, before)
	requireRetainedForOneDay(t, client, bucket, putAndStat(t, client, bucket, "after", "content"))
}

// F831.
func TestMaintenanceDelaysPackingButNotTheRewriteOfOverdueRows(t *testing.T) {
	cluster := startSkewedCluster(t, "--nodes", "4", "--racks", "4", "--gateways", "1", "--data-slots", "3",
		"--parity-slots", "1", "--profile", "3+1", "--pack-delay", "1s", "--garbage-delay", "0s")
	nodes, objects := cluster.readManifest().Nodes, cluster.putObjects("packed/", []int64{1000, 50_000})
	cluster.runAdminCommand("gc", "--wait")
	cluster.runAdminCommand("node", "maintenance", "start", nodes[len(nodes)-1].Name, "--duration", "720h")
	kept := append(cluster.putObjects("unpacked/", []int64{2000}), objects[1])
	client := cluster.newS3Client(0)
	require.NoError(t, client.RemoveObject(t.Context(), bucketName, objects[0].Key, minio.RemoveObjectOptions{}))
	waitUntil(t, "the row is dirty", func() bool { return cluster.getStatus().Packing.DeadBytes > 0 })
	stepAllClocks := func(offset time.Duration) {
		for _, node := range nodes {
			cluster.stepClock(node.Name, offset)
		}
	}
	stepAllClocks(29 * oneDay)
	waitUntil(t, "a move has copied the row", func() bool { return cluster.getStatus().Packing.DeadBytes == 0 })
	require.EqualValues(t, 2000, cluster.getStatus().Packing.UnpackedBytes)
	stepAllClocks(0)
	waitUntil(t, "the gateway accepts the client's time", func() bool {
		_, err := client.StatObject(t.Context(), bucketName, objects[1].Key, minio.StatObjectOptions{})
		return err == nil
	})
	cluster.verifyObjects(kept)
}
