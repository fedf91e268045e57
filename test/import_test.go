package test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"restripe/internal/admin/importer"
	"restripe/internal/metadata"
)

const importSourceBucket = "former"

// importFixture imports the bucket of one customer of a cluster into the buckets of another.
type importFixture struct {
	cluster        *testCluster
	source, target customerKey
	endpoint       string
	// sourceEndpoint and sourceBucket are empty for endpoint and importSourceBucket.
	sourceEndpoint, sourceBucket string
}

// startProxy returns the URL of a proxy to a gateway, which passes each response to change.
func (fixture importFixture) startProxy(t *testing.T, change func(*http.Response) error) string {
	gateway, err := url.Parse(fixture.endpoint)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.ModifyResponse = change
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) {
		writer.WriteHeader(http.StatusBadGateway)
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func (fixture importFixture) newCommand(bucket string, flags ...string) *exec.Cmd {
	command := fixture.cluster.newAdminCommand(append([]string{
		"import",
		"--json",
		"--from",
		cmp.Or(fixture.sourceEndpoint, fixture.endpoint),
		"--to",
		fixture.endpoint,
		"--source-bucket",
		cmp.Or(fixture.sourceBucket, importSourceBucket),
		"--bucket",
		bucket,
	}, flags...)...)
	command.Env = append(command.Environ(),
		"RESTRIPE_SOURCE_ACCESS_KEY="+fixture.source.AccessKey, "RESTRIPE_SOURCE_SECRET_KEY="+fixture.source.SecretKey,
		"RESTRIPE_ACCESS_KEY="+fixture.target.AccessKey, "RESTRIPE_SECRET_KEY="+fixture.target.SecretKey)
	return command
}

func (fixture importFixture) runImport(t *testing.T, bucket string, flags ...string) importer.Report {
	return decodeJSON[importer.Report](t, requireSuccess(t, fixture.newCommand(bucket, flags...)))
}

// requireImportFailure differs from requireFailure in that a report precedes the error.
func requireImportFailure(t *testing.T, command *exec.Cmd, expectedMessage string) {
	t.Helper()
	output, message, err := captureOutput(command)
	require.Error(t, err)
	require.Contains(t, message, expectedMessage)
	require.NotEmpty(t, decodeJSON[importer.Report](t, output).Failures)
}

// describeVersions returns all that a client sees of a bucket's versions, without the importer's code.
func describeVersions(t *testing.T, client *minio.Core, bucket string) (descriptions [][]any) {
	for entry := range client.ListObjectsIter(t.Context(), bucket,
		minio.ListObjectsOptions{WithVersions: true, Recursive: true}) {
		require.NoError(t, entry.Err)
		description := []any{
			entry.Key,
			entry.VersionID,
			entry.LastModified,
			entry.ETag,
			entry.IsLatest,
			entry.IsDeleteMarker,
		}
		if !entry.IsDeleteMarker {
			options := minio.GetObjectOptions{VersionID: entry.VersionID}
			options.Set("Accept-Encoding", "identity")
			body, _, header, err := client.GetObject(t.Context(), bucket, entry.Key, options)
			require.NoError(t, err)
			content, err := io.ReadAll(body)
			require.NoError(t, err)
			require.NoError(t, body.Close())
			header.Del("Date")
			header.Del("X-Amz-Request-Id")
			tags, err := client.GetObjectTagging(t.Context(), bucket, entry.Key,
				minio.GetObjectTaggingOptions{VersionID: entry.VersionID})
			require.NoError(t, err)
			description = append(description, xxh3.Hash(content), header, tags.ToMap())
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

func (fixture importFixture) requireEqualBuckets(t *testing.T, bucket string) {
	require.Equal(t, describeVersions(t, fixture.source.gateways[0], importSourceBucket),
		describeVersions(t, fixture.target.gateways[1], bucket))
}

// fillSource stores 7 versions, of which one has several parts.
func (fixture importFixture) fillSource(t *testing.T) {
	ctx, client := t.Context(), fixture.source.gateways[0]
	require.NoError(t, client.MakeBucket(ctx, importSourceBucket, minio.MakeBucketOptions{}))
	require.NoError(t, putText(ctx, client, importSourceBucket, "key"))
	require.NoError(t, client.EnableVersioning(ctx, importSourceBucket))
	require.NoError(t, client.SetObjectLockConfig(ctx, importSourceBucket, nil, nil, nil))
	require.NoError(t, putZeros(t, client, importSourceBucket, "key", 100, minio.PutObjectOptions{
		ContentType: "text/plain", ContentEncoding: "gzip", UserMetadata: map[string]string{"origin": "a  b"},
		UserTags: map[string]string{"a b": "c+d"}, StorageClass: "STANDARD_IA",
		Mode: minio.Compliance, RetainUntilDate: time.Now().Add(time.Hour),
	}))
	require.NoError(t, client.RemoveObject(ctx, importSourceBucket, "key", minio.RemoveObjectOptions{}))
	require.NoError(t,
		putZeros(t, client, importSourceBucket, "key", 0, minio.PutObjectOptions{LegalHold: minio.LegalHoldEnabled}))
	require.NoError(t, client.RemoveObject(ctx, importSourceBucket, "deleted", minio.RemoveObjectOptions{}))
	require.NoError(t, putText(ctx, client, importSourceBucket, "a+b=c&d%20//größe/"))
	large := io.LimitReader(rand.NewChaCha8([32]byte{}), 11*mebibyte)
	require.NoError(
		t,
		keepError(
			client.Client.PutObject(ctx, importSourceBucket, "large", large, 11*mebibyte,
				minio.PutObjectOptions{PartSize: 5 * mebibyte}),
		),
	)
	require.NoError(t,
		client.SetObjectLockConfig(ctx, importSourceBucket, new(minio.Governance), new(uint(1)), new(minio.Days)))
}

// checkEncryptedSource covers SSE-KMS too, whose ETags prove nothing, so that its versions are read twice.
func (fixture importFixture) checkEncryptedSource(t *testing.T) {
	content := bytes.Repeat([]byte("plaintext"), 600_000)
	sizes := map[string]int{}
	for name, option := range map[string]encrypt.ServerSide{"s3": encrypt.NewSSE(), "kms": newKMSEncryption(t, "")} {
		for _, size := range []int{100, len(content)} {
			key := fmt.Sprint("encrypted/", name, size)
			sizes[key] = size
			_, err := fixture.source.gateways[0].Client.PutObject(t.Context(), importSourceBucket, key,
				bytes.NewReader(content[:size]), int64(size),
				minio.PutObjectOptions{ServerSideEncryption: option, PartSize: 5 * mebibyte})
			require.NoError(t, err)
		}
	}
	report := fixture.runImport(t, "encrypted", "--prefix", "encrypted/")
	require.Equal(t, []int64{4, 2}, []int64{report.CopiedVersionCount, report.ComparedVersionCount})
	for key, size := range sizes {
		body, _, header, err := fixture.target.gateways[0].GetObject(t.Context(), "encrypted", key,
			minio.GetObjectOptions{})
		require.NoError(t, err)
		copied, err := io.ReadAll(body)
		require.NoError(t, errors.Join(err, body.Close()))
		require.True(t, bytes.Equal(content[:size], copied), key)
		expected := "AES256"
		if strings.Contains(key, "kms") {
			expected = "aws:kms default"
		}
		require.Equal(t, expected, describeEncryption(header), key)
	}
	require.EqualValues(t, 4,
		fixture.runImport(t, "encrypted", "--prefix", "encrypted/", "--verify").ComparedVersionCount)
}

func TestImport(t *testing.T) {
	cluster := startCluster(t, "--nodes", "9", "--tablets", "1")
	fixture := importFixture{
		cluster: cluster, endpoint: cluster.readManifest().S3Endpoints[0],
		source: cluster.createKey("former"), target: cluster.createKey("new", "--rights", "all"),
	}
	fixture.fillSource(t)
	target := fixture.target.gateways[0]

	t.Run("continues after a crash and a lost response", func(t *testing.T) {
		var command *exec.Cmd
		var commitCount atomic.Int64
		isStarted := make(chan struct{})
		proxy := fixture.startProxy(t, func(response *http.Response) error {
			if response.Request.Header.Get("X-Amz-Restripe-Version-Id") == "" {
				return nil
			}
			switch commitCount.Add(1) {
			case 2:
				return io.ErrUnexpectedEOF
			case 4:
				<-isStarted
				return command.Process.Kill()
			}
			return nil
		})
		command = fixture.newCommand("resumed", "--to", proxy, "--concurrency", "1")
		require.NoError(t, command.Start())
		close(isStarted)
		require.ErrorContains(t, command.Wait(), "killed")
		requireImportFailure(t, fixture.newCommand("resumed", "--verify"), "the target lacks version")

		report := fixture.runImport(t, "resumed")
		require.Equal(t, []int64{3, 4, 0},
			[]int64{report.CopiedVersionCount, report.PresentVersionCount, report.ComparedVersionCount})
		fixture.requireEqualBuckets(t, "resumed")
		require.EqualValues(t, 7, fixture.runImport(t, "resumed", "--verify").ComparedVersionCount)
		_, mode, _, _, err := target.GetObjectLockConfig(t.Context(), "resumed")
		require.NoError(t, err)
		require.Equal(t, minio.Governance, *mode)
	})

	t.Run("reads a version twice whose parts are unknown", func(t *testing.T) {
		proxy := fixture.startProxy(t, func(response *http.Response) error {
			if response.Request.URL.Query().Has("partNumber") {
				response.StatusCode = http.StatusNotImplemented
			}
			return nil
		})
		require.EqualValues(t, 1, fixture.runImport(t, "unknown-parts", "--from", proxy).ComparedVersionCount)
		fixture.requireEqualBuckets(t, "unknown-parts")
	})

	t.Run("commits no corrupt bytes", func(t *testing.T) {
		proxy := fixture.startProxy(t, func(response *http.Response) error {
			request := response.Request
			if request.Method != http.MethodGet || response.Header.Get("ETag") == "" || response.ContentLength == 0 {
				return nil
			}
			defer response.Body.Close()
			content, err := io.ReadAll(response.Body)
			content[0] ^= 1
			response.Body = io.NopCloser(bytes.NewReader(content))
			return err
		})
		requireImportFailure(t, fixture.newCommand("corrupt", "--from", proxy), "3 keys are incomplete")
		require.Equal(t, metadata.BucketUsage{DeleteMarkerCount: 1}, sumListings(t, target, "corrupt"))
		requireImportFailure(t, fixture.newCommand("resumed", "--from", proxy, "--verify"), "the bytes differ")
	})

	t.Run("adds new versions, and hides no newer write", func(t *testing.T) {
		for _, key := range []string{"key", "deleted"} {
			require.NoError(t, putText(t.Context(), fixture.source.gateways[0], importSourceBucket, key))
		}
		require.NoError(t, putText(t.Context(), target, "unknown-parts", "key"))
		requireImportFailure(t, fixture.newCommand("unknown-parts"), "already has a newer one")
		require.EqualValues(t, 2, fixture.runImport(t, "resumed").CopiedVersionCount)
		fixture.requireEqualBuckets(t, "resumed")
		require.NoError(
			t,
			target.PutObjectLegalHold(t.Context(), "resumed", "large",
				minio.PutObjectLegalHoldOptions{Status: new(minio.LegalHoldEnabled)}),
		)
		requireImportFailure(t, fixture.newCommand("resumed", "--verify", "--prefix", "large"), "Legal-Hold")
	})

	t.Run("keeps encrypted versions encrypted", func(t *testing.T) { fixture.checkEncryptedSource(t) })

	t.Run("needs its right", func(t *testing.T) {
		fixture.target = cluster.createKey("new")
		requireImportFailure(t, fixture.newCommand("refused"), "needs the right import")
	})
}
