package test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/tags"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/devtools/devcluster"
)

// operationBench times one operation at one size, with one request at a time, in a bucket of its own.
type operationBench struct {
	*testing.B
	client *minio.Core
	ctx    context.Context
	bucket string
	// size is a number of bytes, keys, parts or buckets.
	size int
}

// BenchmarkOperations times each S3 operation at a small and a large size, on 15 node processes.
func BenchmarkOperations(b *testing.B) {
	client, bucketCount := startBenchmarkCluster(b), 0
	byteCounts, entryCounts, partCounts := []int{4 * kibibyte, 64 * mebibyte}, []int{1, 1000}, []int{1, 20}
	for _, operation := range []struct {
		name  string
		sizes []int
		run   func(operationBench)
	}{
		{"PutObject", byteCounts, benchPut}, {"GetObject", byteCounts, benchGet}, {"HeadObject", byteCounts, benchHead},
		{"CopyObject", byteCounts, benchCopy("copy")}, {"CopyOntoItself", byteCounts, benchCopy("key")},
		{"DeleteObject", byteCounts, benchDelete},
		{"PutObjectTagging", byteCounts, benchTagging}, {"PutObjectRetention", byteCounts, benchRetention},
		{"UploadPart", byteCounts, benchUploadPart}, {"UploadPartCopy", byteCounts, benchCopyPart},
		{"CompleteMultipartUpload", partCounts, benchComplete}, {"GetObjectAttributes", partCounts, benchAttributes},
		{"AbortMultipartUpload", entryCounts, benchAbort}, {"ListParts", entryCounts, benchListParts},
		{"ListMultipartUploads", entryCounts, benchListUploads},
		{"ListObjectsV2", entryCounts, benchList(false)}, {"ListObjectVersions", entryCounts, benchList(true)},
		{"DeleteObjects", entryCounts, benchDeleteMany},
		{"CreateAndDeleteBucket", []int{1}, benchBucket}, {"ListBuckets", entryCounts, benchListBuckets},
	} {
		for _, size := range operation.sizes {
			b.Run(fmt.Sprint(operation.name, "/", size), func(b *testing.B) {
				bucketCount++
				bench := operationBench{b, client, b.Context(), fmt.Sprintf("bucket-%d", bucketCount), size}
				require.NoError(b, client.MakeBucket(bench.ctx, bench.bucket, minio.MakeBucketOptions{
					ObjectLocking: operation.name == "PutObjectRetention",
				}))
				operation.run(bench)
			})
		}
	}
}

func startBenchmarkCluster(b *testing.B) *minio.Core {
	ports, err := devcluster.ReservePorts(devcluster.NewDefaultOptions().GetPortCount())
	require.NoError(b, err)
	b.Cleanup(ports.Close)
	change := func(options *devcluster.Options) error {
		options.NodeCount, options.RackCount, options.GatewayCount, options.Settings.GarbageDelay = 15, 5, 1, 0
		options.BasePort = ports.BasePort
		return nil
	}
	cluster, err := devcluster.StartCluster(b.Context(), b.TempDir(), change,
		devcluster.Launcher{Executable: executable})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, cluster.StopCluster(context.Background())) })
	manifest, err := cluster.ReadManifest()
	require.NoError(b, err)
	client, err := minio.NewCore(strings.TrimPrefix(manifest.S3Endpoints[0], "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(manifest.AccessKey, manifest.SecretKey, ""), Region: "us-east-1",
		BucketLookup: minio.BucketLookupPath,
	})
	require.NoError(b, err)
	return client
}

// timeRequests times request. It calls prepare, unless that is nil, before each request and outside the time.
func (bench operationBench) timeRequests(prepare func(), request func() error) {
	for bench.Loop() {
		if prepare != nil {
			bench.StopTimer()
			prepare()
			bench.StartTimer()
		}
		require.NoError(bench, request())
	}
}

// runForEachEntry calls create concurrently with the numbers from 1 to size.
func (bench operationBench) runForEachEntry(create func(number int) error) {
	var group errgroup.Group
	group.SetLimit(16)
	for index := range bench.size {
		group.Go(func() error { return create(index + 1) })
	}
	require.NoError(bench, group.Wait())
}

func discardResult[Result any](_ Result, err error) error { return err }

func (bench operationBench) putBytes(key string, data []byte) error {
	return discardResult(bench.client.PutObject(bench.ctx, bench.bucket, key, bytes.NewReader(data),
		int64(len(data)), "", "",
		minio.PutObjectOptions{DisableContentSha256: true}))
}

func (bench operationBench) createObject() {
	require.NoError(bench, bench.putBytes("key", generateBytes(bench.size)))
}

func (bench operationBench) createEmptyObjects() {
	bench.runForEachEntry(func(number int) error { return bench.putBytes(fmt.Sprint(number), nil) })
}

func (bench operationBench) putPart(uploadID string, number int, data []byte) (minio.ObjectPart, error) {
	return bench.client.PutObjectPart(bench.ctx, bench.bucket, "key", uploadID, number, bytes.NewReader(data),
		int64(len(data)),
		minio.PutObjectPartOptions{DisableContentSha256: true})
}

func (bench operationBench) createUpload() string {
	uploadID, err := bench.client.NewMultipartUpload(bench.ctx, bench.bucket, "key", minio.PutObjectOptions{})
	require.NoError(bench, err)
	return uploadID
}

// createParts returns an upload with size parts of partSize bytes.
func (bench operationBench) createParts(partSize int) (uploadID string, parts []minio.CompletePart) {
	uploadID, parts, data := bench.createUpload(), make([]minio.CompletePart, bench.size), generateBytes(partSize)
	bench.runForEachEntry(func(number int) error {
		part, err := bench.putPart(uploadID, number, data)
		parts[number-1] = minio.CompletePart{PartNumber: number, ETag: part.ETag}
		return err
	})
	return uploadID, parts
}

func (bench operationBench) completeUpload(uploadID string, parts []minio.CompletePart) error {
	return discardResult(bench.client.CompleteMultipartUpload(bench.ctx, bench.bucket, "key", uploadID, parts,
		minio.PutObjectOptions{}))
}

func benchPut(bench operationBench) {
	data := generateBytes(bench.size)
	bench.timeRequests(nil, func() error { return bench.putBytes("key", data) })
}

func benchGet(bench operationBench) {
	bench.createObject()
	bench.timeRequests(nil, func() error {
		body, _, _, err := bench.client.GetObject(bench.ctx, bench.bucket, "key", minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		return discardResult(io.ReadFull(body, make([]byte, bench.size)))
	})
}

func benchHead(bench operationBench) {
	bench.createObject()
	bench.timeRequests(nil, func() error {
		return discardResult(bench.client.StatObject(bench.ctx, bench.bucket, "key", minio.StatObjectOptions{}))
	})
}

func benchCopy(targetKey string) func(operationBench) {
	return func(bench operationBench) {
		bench.createObject()
		bench.timeRequests(nil, func() error {
			return discardResult(bench.client.Client.CopyObject(bench.ctx,
				minio.CopyDestOptions{
					Bucket: bench.bucket, Object: targetKey, ReplaceMetadata: true,
				}, minio.CopySrcOptions{Bucket: bench.bucket, Object: "key"}))
		})
	}
}

func benchDelete(bench operationBench) {
	bench.timeRequests(bench.createObject, func() error {
		return bench.client.RemoveObject(bench.ctx, bench.bucket, "key", minio.RemoveObjectOptions{})
	})
}

func benchTagging(bench operationBench) {
	bench.createObject()
	tagSet, err := tags.ParseObjectTags("a=b")
	require.NoError(bench, err)
	bench.timeRequests(nil, func() error {
		return bench.client.PutObjectTagging(bench.ctx, bench.bucket, "key", tagSet, minio.PutObjectTaggingOptions{})
	})
}

func benchRetention(bench operationBench) {
	bench.createObject()
	bench.timeRequests(nil, func() error {
		return bench.client.PutObjectRetention(bench.ctx, bench.bucket, "key",
			minio.PutObjectRetentionOptions{
				Mode: new(minio.Compliance), RetainUntilDate: new(time.Now().Add(time.Hour)),
			})
	})
}

func benchUploadPart(bench operationBench) {
	uploadID, data := bench.createUpload(), generateBytes(bench.size)
	bench.timeRequests(nil, func() error { return discardResult(bench.putPart(uploadID, 1, data)) })
}

func benchCopyPart(bench operationBench) {
	bench.createObject()
	uploadID := bench.createUpload()
	bench.timeRequests(nil, func() error {
		return discardResult(bench.client.CopyObjectPart(bench.ctx, bench.bucket, "key", bench.bucket, "key", uploadID,
			1, 0, int64(bench.size), nil))
	})
}

func benchComplete(bench operationBench) {
	var uploadID string
	var parts []minio.CompletePart
	bench.timeRequests(func() { uploadID, parts = bench.createParts(minPartSize) }, func() error {
		return bench.completeUpload(uploadID, parts)
	})
}

func benchAttributes(bench operationBench) {
	require.NoError(bench, bench.completeUpload(bench.createParts(minPartSize)))
	bench.timeRequests(nil, func() error {
		return discardResult(bench.client.GetObjectAttributes(bench.ctx, bench.bucket, "key",
			minio.ObjectAttributesOptions{}))
	})
}

func benchAbort(bench operationBench) {
	var uploadID string
	bench.timeRequests(func() { uploadID, _ = bench.createParts(0) }, func() error {
		return bench.client.AbortMultipartUpload(bench.ctx, bench.bucket, "key", uploadID)
	})
}

func benchListParts(bench operationBench) {
	uploadID, _ := bench.createParts(0)
	bench.timeRequests(nil, func() error {
		return discardResult(bench.client.ListObjectParts(bench.ctx, bench.bucket, "key", uploadID, 0, bench.size))
	})
}

func benchListUploads(bench operationBench) {
	bench.runForEachEntry(func(number int) error {
		return discardResult(bench.client.NewMultipartUpload(bench.ctx, bench.bucket, fmt.Sprint(number),
			minio.PutObjectOptions{}))
	})
	bench.timeRequests(nil, func() error {
		return discardResult(bench.client.ListMultipartUploads(bench.ctx, bench.bucket, "", "", "", "", bench.size))
	})
}

func benchList(withVersions bool) func(operationBench) {
	return func(bench operationBench) {
		bench.createEmptyObjects()
		bench.timeRequests(nil, func() (err error) {
			for entry := range bench.client.ListObjectsIter(bench.ctx, bench.bucket, minio.ListObjectsOptions{
				Recursive: true, WithVersions: withVersions,
			}) {
				err = entry.Err
			}
			return err
		})
	}
}

func benchDeleteMany(bench operationBench) {
	bench.timeRequests(bench.createEmptyObjects, func() (err error) {
		keys := make(chan minio.ObjectInfo, bench.size)
		for index := range bench.size {
			keys <- minio.ObjectInfo{Key: fmt.Sprint(index + 1)}
		}
		close(keys)
		for failure := range bench.client.RemoveObjects(bench.ctx, bench.bucket, keys, minio.RemoveObjectsOptions{}) {
			err = failure.Err
		}
		return err
	})
}

func benchBucket(bench operationBench) {
	bench.timeRequests(nil, func() error {
		require.NoError(bench, bench.client.MakeBucket(bench.ctx, "temporary", minio.MakeBucketOptions{}))
		return bench.client.RemoveBucket(bench.ctx, "temporary")
	})
}

// benchListBuckets also lists the buckets of the other operations.
func benchListBuckets(bench operationBench) {
	bench.runForEachEntry(func(number int) error {
		return bench.client.MakeBucket(bench.ctx, fmt.Sprint("listed-", number), minio.MakeBucketOptions{})
	})
	bench.timeRequests(nil, func() error { return discardResult(bench.client.ListBuckets(bench.ctx)) })
}
