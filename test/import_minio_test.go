package test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/sse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/devtools/devcluster"
)

// startMinIO runs the server with the keys of key, and returns a client.
func startMinIO(t *testing.T, key customerKey) *minio.Core {
	ports, err := devcluster.ReservePorts(2)
	require.NoError(t, err)
	t.Cleanup(ports.Close)
	address := fmt.Sprint("127.0.0.1:", ports.BasePort)
	server := newCommand(t, []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + key.AccessKey, "MINIO_ROOT_PASSWORD=" + key.SecretKey,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CI_CD=1",
		"MINIO_KMS_SECRET_KEY=key:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=",
	}, "minio", "server", "--quiet", "--address", address, "--console-address", fmt.Sprint("127.0.0.1:", ports.BasePort+1),
		t.TempDir())
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		require.NoError(t, server.Process.Kill())
		require.ErrorContains(t, server.Wait(), "killed")
	})
	client, err := minio.NewCore(address, &minio.Options{
		Creds: credentials.NewStaticV4(key.AccessKey, key.SecretKey, ""), Region: "us-east-1", TrailingHeaders: true,
	})
	require.NoError(t, err)
	waitUntil(t, "MinIO is ready", func() bool { return keepError(client.ListBuckets(t.Context())) == nil })
	return client
}

func TestImportFromMinIO(t *testing.T) {
	if _, err := exec.LookPath("minio"); err != nil {
		require.NotEqual(t, "true", os.Getenv("CI"), "minio must be on PATH when CI=true")
		t.Skip("minio is not on PATH")
	}
	const bucket = importSourceBucket
	fixture := startImportFixture(t)
	ctx, source, target := t.Context(), startMinIO(t, fixture.source), fixture.target.gateways[0]
	fixture.sourceEndpoint = source.EndpointURL().String()
	requireExactCopy := func() {
		fixture.runImport(t, bucket)
		require.Equal(t, fetchHistories(t, source, bucket), fetchHistories(t, target, bucket))
		fixture.runImport(t, bucket, "--verify")
	}
	putBytes := func(key string, size int, options minio.PutObjectOptions) minio.UploadInfo {
		options.PartSize = minPartSize
		info, err := source.Client.PutObject(ctx, bucket, key, bytes.NewReader(generateBytes(size)), int64(size), options)
		require.NoError(t, err)
		return info
	}

	require.NoError(t, source.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	putBytes("key", 1, minio.PutObjectOptions{})
	putBytes("a+b c/größe", 0, minio.PutObjectOptions{UserTags: map[string]string{"a b": "c"}})
	requireExactCopy()

	putBytes("key", 2, minio.PutObjectOptions{})
	require.NoError(t, source.EnableVersioning(ctx, bucket))
	require.NoError(t, source.RemoveObject(ctx, bucket, "key", minio.RemoveObjectOptions{}))
	putBytes("key", 11*mebibyte, minio.PutObjectOptions{Checksum: minio.ChecksumCRC32C})
	putBytes("checksum", 100, minio.PutObjectOptions{Checksum: minio.ChecksumSHA256})
	for _, size := range []int{100, 6 * mebibyte} {
		putBytes("kms", size, minio.PutObjectOptions{ServerSideEncryption: newKMSEncryption(t, "key")})
	}
	// These versions span two pages.
	var writes errgroup.Group
	writes.SetLimit(8)
	for index := range 1010 {
		writes.Go(func() error { return putText(ctx, source, bucket, fmt.Sprint("many/", index%30)) })
	}
	require.NoError(t, writes.Wait())
	require.NoError(t, source.SetBucketEncryption(ctx, bucket, sse.NewConfigurationSSES3()))
	putBytes("encrypted", 6*mebibyte, minio.PutObjectOptions{})
	requireExactCopy()
	require.NoError(t, keepError(target.GetBucketEncryption(ctx, bucket)))

	latest := putBytes("key", 3, minio.PutObjectOptions{})
	fixture.runImport(t, bucket)
	require.NoError(t, source.RemoveObject(ctx, bucket, "key", minio.RemoveObjectOptions{VersionID: latest.VersionID}))
	requireImportFailure(t, fixture.newCommand(bucket, "--verify", "--prefix", "key"), latest.VersionID)

	fixture.sourceBucket = lockedBucket
	require.NoError(t, source.MakeBucket(ctx, lockedBucket, minio.MakeBucketOptions{ObjectLocking: true}))
	require.NoError(t, putText(ctx, source, lockedBucket, "key"))
	fixture.runImport(t, lockedBucket)
	retainUntil := time.Now().Add(time.Hour).Truncate(time.Second)
	require.NoError(t, source.PutObjectRetention(ctx, lockedBucket, "key",
		minio.PutObjectRetentionOptions{Mode: new(minio.Compliance), RetainUntilDate: &retainUntil}))
	fixture.runImport(t, lockedBucket)
	_, copiedRetainUntil, err := target.GetObjectRetention(ctx, lockedBucket, "key", "")
	require.NoError(t, err)
	require.WithinDuration(t, retainUntil, *copiedRetainUntil, 0)
	fixture.runImport(t, lockedBucket, "--verify")
}
