package test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/minio/minio-go/v7"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/admin/customeradmin"
	"restripe/internal/metadata"
)

func TestCustomers(t *testing.T) {
	cluster := startCluster(t, "--nodes", "9", "--tablets", "2")
	t.Run("usage", func(t *testing.T) { checkUsage(t, cluster) })
	t.Run("usage of a running download", func(t *testing.T) { checkRunningDownloadUsage(t, cluster) })
	t.Run("quota", func(t *testing.T) { checkQuota(t, cluster) })
	t.Run("request rate and bandwidth", func(t *testing.T) { checkRateLimits(t, cluster) })
	t.Run("suspension and purge", func(t *testing.T) { checkSuspensionAndPurge(t, cluster) })
	t.Run("metrics and dashboard", func(t *testing.T) { checkUsageMonitoring(t, cluster) })
	t.Run("usage after a crash of all nodes", func(t *testing.T) { checkUsageAfterCrash(t, cluster) })
	t.Run("quota of records", func(t *testing.T) { checkRecordQuota(t, cluster) })
	t.Run("invalid commands", func(t *testing.T) {
		for expected, arguments := range map[string]string{
			`customer "nobody" has no key`:     "usage --customer nobody",
			"keeps only the 100 days":          "usage --month 2020-01",
			"in the form 2006-01-02":           "usage --from yesterday",
			`customer "nobody" does not exist`: "customer suspend nobody",
			"is not suspended":                 "customer purge default",
			"needs one customer name":          "customer resume",
			`invalid size "much"`:              "customer set default --quota much",
			"at least one of the flags":        "customer set default",
		} {
			requireFailure(t, cluster.newAdminCommand(strings.Fields(arguments)...), expected)
		}
	})
}

// startUpload leaves an upload with one part of size bytes.
func startUpload(t *testing.T, client *minio.Core, bucket string, size int64) {
	id, err := client.NewMultipartUpload(t.Context(), bucket, "upload", minio.PutObjectOptions{})
	require.NoError(t, err)
	body := bytes.NewReader(make([]byte, size))
	_, err = client.PutObjectPart(t.Context(), bucket, "upload", id, 1, body, size, minio.PutObjectPartOptions{})
	require.NoError(t, err)
}

func checkUsage(t *testing.T, cluster *testCluster) {
	ctx, gateways := t.Context(), cluster.createKey("billed").gateways
	client := gateways[0]
	require.NoError(t, client.MakeBucket(ctx, "billed-plain", minio.MakeBucketOptions{}))
	require.NoError(t, client.MakeBucket(ctx, "billed-versions", minio.MakeBucketOptions{ObjectLocking: true}))
	for _, size := range []int64{1000, 200_000} {
		require.NoError(t, putZeros(t, client, "billed-plain", "key", size, minio.PutObjectOptions{}))
		require.NoError(t, putZeros(t, client, "billed-versions", "key", size, minio.PutObjectOptions{}))
	}
	require.NoError(t, client.RemoveObject(ctx, "billed-versions", "key", minio.RemoveObjectOptions{}))
	startUpload(t, client, "billed-versions", 30)
	for _, gateway := range gateways {
		body, _, _, err := gateway.GetObject(ctx, "billed-plain", "key", minio.GetObjectOptions{})
		require.NoError(t, err)
		require.NoError(t, keepError(io.Copy(io.Discard, body)))
		require.NoError(t, body.Close())
	}

	var report *customeradmin.CustomerUsage
	waitUntil(t, "the gateways have reported, and byte-hours have accrued", func() bool {
		report = getCustomerUsage(t, cluster.runAdminCommand, "billed")
		return report.RequestCount >= 12 && report.Buckets[0].ByteHours > 0
	})
	require.Equal(t, metadata.BucketUsage{
		LogicalBytes: 401_000, VersionCount: 3, DeleteMarkerCount: 1, PartBytes: 30, PartCount: 1,
	}, report.BucketUsage)
	plain := report.Buckets[0]
	require.Equal(t, []int64{200_000, 6, 3, 600_000},
		[]int64{plain.LogicalBytes, plain.RequestCount, plain.WriteRequestCount, plain.EgressBytes})
	require.GreaterOrEqual(t, plain.IngressBytes, int64(201_000))
	require.Less(t, plain.ByteHours, 200_000.0)

	rows, err := csv.NewReader(
		strings.NewReader(cluster.runAdminCommand(append(getUsageFlags("billed"), "--csv")...)),
	).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 4)
	require.Equal(t, []string{"scope", "customer", "bucket", "logical_bytes", "version_count"}, rows[0][:5])
	require.Equal(t, []string{"bucket", "billed", "billed-versions", "201000", "2"}, rows[3][:5])
	require.Regexp(t, `\nbucket,billed,billed-plain,\d{4}-\d\d-\d\d,\d+,`,
		cluster.runAdminCommand(append(getUsageFlags("billed"), "--csv", "--daily")...))
	require.Regexp(t, `\nbilled +392 KiB +3 +30.0 B +- `, cluster.runAdminCommand("usage"))
}

// F1580. The object exceeds the socket buffers, so the download runs until the client reads the rest.
func checkRunningDownloadUsage(t *testing.T, cluster *testCluster) {
	const bucket, objectBytes, firstBytes = "streamed", 48 << 20, 1 << 20
	client := cluster.createKey("streamed").gateways[0]
	require.NoError(t, client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}))
	require.NoError(t, putZeros(t, client, bucket, "key", objectBytes, minio.PutObjectOptions{DisableMultipart: true}))
	body, _, _, err := client.GetObject(t.Context(), bucket, "key", minio.GetObjectOptions{})
	require.NoError(t, err)
	require.NoError(t, keepError(io.CopyN(io.Discard, body, firstBytes)))
	var report *customeradmin.UsageFigures
	updateReport := func() { report = getCustomerUsage(t, cluster.runAdminCommand, "streamed").Buckets[0] }
	countReads := func() int64 { return report.RequestCount - report.WriteRequestCount }
	waitUntil(t, "the bytes of the running download are billed", func() bool {
		updateReport()
		return report.EgressBytes >= firstBytes
	})
	require.Zero(t, countReads())
	require.NoError(t, keepError(io.Copy(io.Discard, body)))
	require.NoError(t, body.Close())
	waitUntil(t, "the finished download is billed", func() bool {
		updateReport()
		return countReads() > 0
	})
	require.EqualValues(t, objectBytes, report.EgressBytes)
}

func checkQuota(t *testing.T, cluster *testCluster) {
	const bucket = "limited"
	ctx, gateways := t.Context(), cluster.createKey("limited").gateways
	require.NoError(t, gateways[0].MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	require.NoError(t, putZeros(t, gateways[0], bucket, "first", 600<<10, minio.PutObjectOptions{}))
	startUpload(t, gateways[0], bucket, 300<<10)
	require.Regexp(t, `limited +active +1MiB`, cluster.runAdminCommand("customer", "set", "limited", "--quota", "1MiB"))
	waitForCode := func(client *minio.Core, size int64, expected string) {
		waitUntil(t, fmt.Sprintf("a write of %d bytes gets %q", size, expected), func() bool {
			return getErrorCode(putZeros(t, client, bucket, "second", size, minio.PutObjectOptions{})) == expected
		})
	}
	for _, gateway := range gateways {
		waitForCode(gateway, 200<<10, "QuotaExceeded")
	}
	require.NoError(t, gateways[1].RemoveObject(ctx, bucket, "second", minio.RemoveObjectOptions{}))
	waitForCode(gateways[0], 124<<10, "")
	waitForCode(gateways[1], 124<<10, "QuotaExceeded")
	require.NoError(t, getText(ctx, gateways[1], bucket, "first"))
	require.NoError(t, gateways[1].RemoveObject(ctx, bucket, "first", minio.RemoveObjectOptions{}))
	waitForCode(gateways[1], 500<<10, "")
	cluster.runAdminCommand("customer", "set", "limited", "--quota", "none")
	require.NoError(t, putZeros(t, gateways[2], bucket, "third", 2<<20, minio.PutObjectOptions{}))
	cluster.runAdminCommand("customer", "set", "limited", "--quota", "4MiB")
}

// checkRecordQuota reaches the 1,000 records of a small quota only if it counts each kind (F1079).
func checkRecordQuota(t *testing.T, cluster *testCluster) {
	const bucket, markerCount = "records", 997
	ctx, client := t.Context(), cluster.createKey("records").gateways[0]
	require.NoError(t, client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	require.NoError(t, client.EnableVersioning(ctx, bucket))
	deleteKeys := func(keys ...string) {
		objects := make(chan minio.ObjectInfo, len(keys))
		for _, key := range keys {
			objects <- minio.ObjectInfo{Key: key}
		}
		close(objects)
		for failure := range client.RemoveObjects(ctx, bucket, objects, minio.RemoveObjectsOptions{}) {
			require.NoError(t, failure.Err)
		}
	}
	deleteKeys(slices.Repeat([]string{"absent"}, markerCount)...)
	require.NoError(t, putZeros(t, client, bucket, "empty", 0, minio.PutObjectOptions{}))
	startUpload(t, client, bucket, 1)
	cluster.runAdminCommand("customer", "set", "records", "--quota", "1MiB")
	// The condition fails a write that the quota admits, so that it adds no record.
	waitForCode := func(expected string) {
		options := minio.PutObjectOptions{}
		options.SetMatchETag("other")
		waitUntil(t, "a write gets "+expected, func() bool {
			return getErrorCode(putZeros(t, client, bucket, "empty", 0, options)) == expected
		})
	}
	waitForCode("QuotaExceeded")
	for upload := range client.ListIncompleteUploads(ctx, bucket, "", true) {
		require.NoError(t, client.AbortMultipartUpload(ctx, bucket, upload.Key, upload.UploadID))
	}
	waitForCode("PreconditionFailed")
	deleteKeys("absent", "absent")
	waitForCode("QuotaExceeded")
	deleteKeys("absent", "other", "empty", "empty")
	require.Equal(t, metadata.BucketUsage{VersionCount: 1, DeleteMarkerCount: markerCount + 3}, sumListings(t, client, bucket))
}

// checkRateLimits asserts only least durations, which a loaded machine cannot break.
func checkRateLimits(t *testing.T, cluster *testCluster) {
	const bucket, size = "paced", 512 << 10
	requireFailure(t, cluster.newAdminCommand("customer", "set", "paced", "--request-rate", "20"), "does not exist")
	// The limits precede the key that the gateways fetch at its first use.
	cluster.createKey("paced")
	cluster.runAdminCommand("customer", "set", "paced", "--request-rate", "20", "--bandwidth", "1MiB/s")
	gateways := cluster.createKey("paced").gateways
	require.NoError(t, gateways[0].MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}))
	measureOnAllGateways := func(requestCount int, sendRequest func(*minio.Core) error) time.Duration {
		startedAt := time.Now()
		var clients errgroup.Group
		for index := range requestCount {
			clients.Go(func() error { return sendRequest(gateways[index%len(gateways)]) })
		}
		require.NoError(t, clients.Wait())
		return time.Since(startedAt)
	}
	require.Greater(t, measureOnAllGateways(60, func(client *minio.Core) error {
		return keepError(client.BucketExists(t.Context(), bucket))
	}), time.Second)
	require.Greater(t, measureOnAllGateways(3, func(client *minio.Core) error {
		if err := putZeros(t, client, bucket, "key", size, minio.PutObjectOptions{}); err != nil {
			return err
		}
		body, _, _, err := client.GetObject(t.Context(), bucket, "key", minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		return keepError(io.Copy(io.Discard, body))
	}), time.Second)
	require.NoError(t, gateways[0].RemoveObject(t.Context(), bucket, "key", minio.RemoveObjectOptions{}))
	require.Regexp(t, `paced +active +none +none +1.00 MiB/s`,
		cluster.runAdminCommand("customer", "set", "paced", "--request-rate", "none"))
}

func checkSuspensionAndPurge(t *testing.T, cluster *testCluster) {
	ctx, gateways := t.Context(), cluster.createKey("departed").gateways
	client := gateways[0]
	require.NoError(t, client.MakeBucket(ctx, "departed-plain", minio.MakeBucketOptions{}))
	require.NoError(t, client.MakeBucket(ctx, "departed-locked", minio.MakeBucketOptions{ObjectLocking: true}))
	require.NoError(t, putText(ctx, client, "departed-plain", "key"))
	require.NoError(t,
		putZeros(t, client, "departed-locked", "held", 50, minio.PutObjectOptions{LegalHold: minio.LegalHoldEnabled}))
	require.NoError(t, putText(ctx, client, "departed-locked", "key"))
	startUpload(t, client, "departed-locked", 30)
	// The delete markers fill more than a page of a listing.
	markers := slices.Repeat([]minio.ObjectInfo{{Key: "key"}}, 1200)
	results, err := client.RemoveObjectsWithIter(ctx, "departed-locked", slices.Values(markers),
		minio.RemoveObjectsOptions{})
	require.NoError(t, err)
	for result := range results {
		require.NoError(t, result.Err)
	}
	waitForCode := func(expected string) {
		for _, gateway := range gateways {
			waitUntil(t, "ListBuckets gets "+expected,
				func() bool { return getErrorCode(keepError(gateway.ListBuckets(ctx))) == expected })
		}
	}
	cluster.runAdminCommand("customer", "suspend", "departed")
	waitUntil(t, "a read is refused",
		func() bool { return getErrorCode(getText(ctx, client, "departed-plain", "key")) == "AccessDenied" })
	waitForCode("AccessDenied")
	others := getCustomerUsage(t, cluster.runAdminCommand, "billed").BucketUsage

	output, message, err := captureOutput(cluster.newAdminCommand("customer", "purge", "departed", "--json"))
	require.Error(t, err)
	require.Contains(t, message, "stays suspended")
	report := decodeJSON[customeradmin.PurgeReport](t, output)
	require.Equal(t, customeradmin.PurgeReport{
		Customer: "departed", DeletedBucketCount: 1, DeletedVersionCount: 1202, DeletedBytes: 6, AbortedUploadCount: 1,
		LockedBuckets: []customeradmin.LockedBucket{{
			Name: "departed-locked", VersionCount: 1, LogicalBytes: 50,
			Example: "held: the version is protected by an Object Lock legal hold",
		}},
	}, report)
	require.Equal(t, metadata.BucketUsage{LogicalBytes: 50, VersionCount: 1},
		getCustomerUsage(t, cluster.runAdminCommand, "departed").BucketUsage)

	cluster.runAdminCommand("customer", "resume", "departed")
	require.NoError(t, getText(ctx, client, "departed-locked", "held"))
	release := minio.PutObjectLegalHoldOptions{Status: new(minio.LegalHoldDisabled)}
	require.NoError(t, client.PutObjectLegalHold(ctx, "departed-locked", "held", release))
	cluster.runAdminCommand("customer", "suspend", "departed")
	require.Contains(t, cluster.runAdminCommand("customer", "purge", "departed"), "its keys are revoked")
	waitForCode("InvalidAccessKeyId")
	require.Equal(t, others, getCustomerUsage(t, cluster.runAdminCommand, "billed").BucketUsage)
	require.NoError(t,
		cluster.createKey("successor").gateways[1].MakeBucket(ctx, "departed-locked", minio.MakeBucketOptions{}))
}

func checkUsageMonitoring(t *testing.T, cluster *testCluster) {
	process := startDashboardProcess(t, cluster.newAdminCommand)
	for path, expected := range map[string][]string{
		"/metrics": {
			`restripe_customer_logical_bytes{customer="billed"} 401000`,
			`restripe_customer_quota_bytes{customer="limited"} 4.194304e+06`,
		},
		"/metrics/buckets": {`restripe_bucket_part_bytes{bucket="billed-versions",customer="billed"} 30`},
	} {
		problems, err := promlint.New(strings.NewReader(process.waitForMetrics(path, expected...))).Lint()
		require.NoError(t, err)
		require.Empty(t, problems)
	}
	tab := startBrowser(t, findChromium(t))
	tab.runActions(chromedp.Navigate(process.baseURL + "/#token=" + process.token))
	tab.waitForText(
		`(?s)Usage.*limited\s+2.49 MiB\s+2\s+300 KiB\s+69% of 4.00 MiB.*billed\s+392 KiB\s+3\s.*billed-versions\s+196 KiB`,
	)
	tab.checkLayouts("usage")
}

// checkUsageAfterCrash kills the nodes while writes and deletions are in flight.
func checkUsageAfterCrash(t *testing.T, cluster *testCluster) {
	key := cluster.createKey("crashed")
	require.NoError(t, key.gateways[0].MakeBucket(t.Context(), "crashed", minio.MakeBucketOptions{ObjectLocking: true}))
	var requestCount atomic.Int64
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	for index, client := range key.gateways {
		writers.Go(func() {
			// The errors are those of the crash.
			for size := int64(1); !isStopped.Load(); size++ {
				_ = putZeros(t, client, "crashed", fmt.Sprint(size%5), size, minio.PutObjectOptions{})
				_ = client.RemoveObject(t.Context(), "crashed", fmt.Sprint(index), minio.RemoveObjectOptions{})
				requestCount.Add(1)
			}
		})
	}
	waitUntil(t, "writes have finished", func() bool { return requestCount.Load() > 50 })
	var names []string
	for _, node := range cluster.readManifest().Nodes {
		names = append(names, node.Name)
	}
	require.NoError(t, cluster.openProcessControl().KillNodes(names...))
	isStopped.Store(true)
	requireSuccess(t, cluster.newDevCommand("start-node", names...))
	writers.Wait()
	cluster.waitUntilHealthy()
	requireExactUsage(t, cluster.runAdminCommand, "crashed", key.gateways[0])
	require.EqualValues(t, 600_000, getCustomerUsage(t, cluster.runAdminCommand, "billed").Buckets[0].EgressBytes)
}
