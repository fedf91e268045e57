package test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/customeradmin"
	"restripe/internal/base/clock"
	"restripe/internal/metadata"
)

var mixedSizes = []int64{0, 1, 4 * kibibyte, 512 * kibibyte, 13 * mebibyte}

// customerKey is a key with one S3 client per gateway.
type customerKey struct {
	customeradmin.KeyReport
	gateways []*minio.Core
}

func (cluster *testCluster) createKey(customer string, flags ...string) customerKey {
	output := cluster.runAdminCommand(append([]string{"key", "create", "--json", "--customer", customer}, flags...)...)
	key := customerKey{KeyReport: decodeJSON[customeradmin.KeyReport](cluster.t, output)}
	manifest := cluster.readManifest()
	transport := &http.Transport{TLSClientConfig: loadTLSConfig(cluster.t, manifest.CAFile)}
	cluster.t.Cleanup(transport.CloseIdleConnections)
	for _, endpoint := range manifest.S3Endpoints {
		location, err := url.Parse(endpoint)
		require.NoError(cluster.t, err)
		client, err := minio.NewCore(location.Host, &minio.Options{
			Creds: credentials.NewStaticV4(key.AccessKey, key.SecretKey, ""), Region: "us-east-1",
			BucketLookup: minio.BucketLookupPath,
			Secure:       manifest.CAFile != "", Transport: transport,
		})
		require.NoError(cluster.t, err)
		key.gateways = append(key.gateways, client)
	}
	return key
}

func putText(ctx context.Context, client *minio.Core, bucket, key string) error {
	_, err := client.PutObject(ctx, bucket, key, strings.NewReader(key), int64(len(key)), "", "",
		minio.PutObjectOptions{})
	return err
}

func getText(ctx context.Context, client *minio.Core, bucket, key string) error {
	body, _, _, err := client.GetObject(ctx, bucket, key, minio.GetObjectOptions{})
	if err != nil {
		return err
	}
	return body.Close()
}

func copyText(ctx context.Context, client *minio.Core, sourceBucket, targetBucket string) error {
	return keepError(client.CopyObject(ctx, sourceBucket, "key", targetBucket, "copy", nil, minio.CopySrcOptions{},
		minio.PutObjectOptions{}))
}

func getErrorCode(err error) string { return minio.ToErrorResponse(err).Code }

// getStatusCode returns the HTTP status of the S3 error that err wraps, or 0.
func getStatusCode(err error) int {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.StatusCode
}

func keepError[Result any](_ Result, err error) error { return err }

// loadTLSConfig trusts only the authority in caPath, or none if that is empty.
func loadTLSConfig(t *testing.T, caPath string) *tls.Config {
	authorities := x509.NewCertPool()
	if caPath != "" {
		encoded, err := os.ReadFile(caPath)
		require.NoError(t, err)
		require.True(t, authorities.AppendCertsFromPEM(encoded))
	}
	return &tls.Config{RootCAs: authorities}
}

func putZeros(t *testing.T, client *minio.Core, bucket, key string, size int64, options minio.PutObjectOptions) error {
	return keepError(
		client.PutObject(t.Context(), bucket, key, bytes.NewReader(make([]byte, size)), size, "", "", options),
	)
}

// sumListings computes through S3 what a bucket stores.
func sumListings(t *testing.T, client *minio.Core, bucket string) (sum metadata.BucketUsage) {
	for entry := range client.Client.ListObjects(t.Context(), bucket,
		minio.ListObjectsOptions{WithVersions: true, Recursive: true}) {
		require.NoError(t, entry.Err)
		if entry.IsDeleteMarker {
			sum.DeleteMarkerCount++
		} else {
			sum.AddUsage(metadata.BucketUsage{LogicalBytes: entry.Size, VersionCount: 1}, 1)
		}
	}
	uploads, err := client.ListMultipartUploads(t.Context(), bucket, "", "", "", "", 1000)
	require.NoError(t, err)
	for _, upload := range uploads.Uploads {
		parts, err := client.ListObjectParts(t.Context(), bucket, upload.Key, upload.UploadID, 0, 1000)
		require.NoError(t, err)
		for _, part := range parts.ObjectParts {
			sum.AddUsage(metadata.BucketUsage{PartBytes: part.Size, PartCount: 1}, 1)
		}
	}
	return sum
}

// requireExactUsage compares the usage of a customer that stores something with its listings.
func requireExactUsage(t *testing.T, runAdminCommand func(...string) string, customer string, client *minio.Core) {
	report := getCustomerUsage(t, runAdminCommand, customer)
	var total metadata.BucketUsage
	for _, bucket := range report.Buckets {
		expected := sumListings(t, client, bucket.Name)
		require.Equal(t, expected, bucket.BucketUsage, bucket.Name)
		total.AddUsage(expected, 1)
	}
	require.Positive(t, total.LogicalBytes)
	require.Equal(t, total, report.BucketUsage)
}

// getUsageFlags selects a period that does not end at a midnight during the test.
func getUsageFlags(customer string) []string {
	return []string{"usage", "--customer", customer, "--from", time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly)}
}

func getCustomerUsage(
	t *testing.T, runAdminCommand func(...string) string, customer string,
) *customeradmin.CustomerUsage {
	output := runAdminCommand(append(getUsageFlags(customer), "--json", "--timeout", "3m")...)
	return decodeJSON[customeradmin.UsageReport](t, output).Customers[0]
}

func describeEncryption(header http.Header) string {
	return strings.Join(strings.Fields(fmt.Sprintln(
		header.Get(algorithmHeader), header.Get(keyIDHeader), header.Get(algorithmHeader+"-Customer-Algorithm"))), " ")
}

func newKMSEncryption(t *testing.T, keyID string) encrypt.ServerSide {
	option, err := encrypt.NewSSEKMS(keyID, nil)
	require.NoError(t, err)
	return option
}

func newCustomerEncryption(t *testing.T, key []byte) encrypt.ServerSide {
	option, err := encrypt.NewSSEC(key)
	require.NoError(t, err)
	return option
}

const minPartSize = 5 * mebibyte

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
}

const lockedBucket = "locked"

func listVersions(t *testing.T, client *minio.Core) (versions []minio.ObjectInfo) {
	for version := range client.Client.ListObjects(t.Context(), lockedBucket, minio.ListObjectsOptions{
		WithVersions: true, Recursive: true, MaxKeys: 2,
	}) {
		require.NoError(t, version.Err)
		versions = append(versions, version)
	}
	return versions
}

func removeVersions(
	t *testing.T, client *minio.Core, versions []minio.ObjectInfo, bypassesGovernance bool,
) (errorCodes []string) {
	queue := make(chan minio.ObjectInfo, len(versions))
	for _, version := range versions {
		queue <- version
	}
	close(queue)
	for failure := range client.RemoveObjects(t.Context(), lockedBucket, queue,
		minio.RemoveObjectsOptions{GovernanceBypass: bypassesGovernance}) {
		errorCodes = append(errorCodes, getErrorCode(failure.Err))
	}
	return errorCodes
}

// putLockedVersions stores a version by PutObject, by a multipart upload and by a copy, and returns their contents by
// ID.
func putLockedVersions(t *testing.T, client *minio.Core) map[string][]byte {
	contents := map[string][]byte{}
	options := minio.PutObjectOptions{
		Mode: minio.Governance, RetainUntilDate: time.Now().Add(24 * time.Hour),
		UserTags: map[string]string{"class": "daily"}, PartSize: 5 * mebibyte,
	}
	var source minio.CopySrcOptions
	for index, size := range []int{100 * kibibyte, 6 * mebibyte} {
		content := bytes.Repeat([]byte{byte(index + 1)}, size)
		info, err := client.Client.PutObject(t.Context(), lockedBucket, "key", bytes.NewReader(content),
			int64(size), options)
		require.NoError(t, err)
		contents[info.VersionID] = content
		source = minio.CopySrcOptions{Bucket: lockedBucket, Object: "key", VersionID: info.VersionID}
	}
	destination := minio.CopyDestOptions{
		Bucket: lockedBucket, Object: "copy", Mode: options.Mode, RetainUntilDate: options.RetainUntilDate,
	}
	info, err := client.Client.CopyObject(t.Context(), destination, source)
	require.NoError(t, err)
	contents[info.VersionID] = contents[source.VersionID]
	require.Len(t, contents, 3)
	return contents
}

func verifyVersions(t *testing.T, client *minio.Core, expected []minio.ObjectInfo, contents map[string][]byte) {
	require.Equal(t, expected, listVersions(t, client))
	for _, version := range expected {
		body, info, _, err := client.GetObject(t.Context(), lockedBucket, version.Key,
			minio.GetObjectOptions{VersionID: version.VersionID})
		if version.IsDeleteMarker {
			require.Equal(t, http.StatusMethodNotAllowed, minio.ToErrorResponse(err).StatusCode)
			continue
		}
		require.NoError(t, err)
		content, err := io.ReadAll(body)
		require.NoError(t, err)
		require.NoError(t, body.Close())
		require.True(t, bytes.Equal(contents[version.VersionID], content), "version %s has other content",
			version.VersionID)
		require.Equal(t, []any{version.VersionID, version.ETag, version.LastModified, 1}, []any{
			info.VersionID, info.ETag, info.LastModified, info.UserTagCount,
		})
	}
}

func isGatewayReady(endpoint string) bool {
	response, err := http.Get(endpoint + "/-/ready")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// startLoadBalancer sends each request to a gateway that was ready at its last poll, and does not retry on another.
func startLoadBalancer(t *testing.T, endpoints []string) string {
	var ready atomic.Pointer[[]string]
	var requestCount atomic.Int64
	ready.Store(&endpoints)
	t.Cleanup(clock.StartRepeating(t.Context(), 5*pollInterval, func(context.Context) bool {
		if polled := slices.DeleteFunc(slices.Clone(endpoints), func(endpoint string) bool {
			return !isGatewayReady(endpoint)
		}); len(polled) > 0 {
			ready.Store(&polled)
		}
		return true
	}))
	balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		candidates := *ready.Load()
		target, _ := url.Parse(candidates[requestCount.Add(1)%int64(len(candidates))])
		request.Out.URL.Scheme, request.Out.URL.Host = target.Scheme, target.Host
	}})
	t.Cleanup(balancer.Close)
	return balancer.URL
}
