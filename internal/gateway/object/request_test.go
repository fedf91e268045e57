package object_test

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

var (
	extremeTimes = []string{
		"2040-01-01T00:00:00+24:00", "2040-01-02T01:00:00+24:60", "2040-01-01T00:00:00-23:60", "9999-12-31T23:00:00-01:00", "9999-12-31T23:59:59.999999999Z",
		"9999-12-31T00:00:00Z", "0000-01-01T00:00:00+01:00", "0000-01-01T00:00:00Z", "0001-01-01T00:00:00Z", "10000-01-01T00:00:00Z", "",
		"Sat, 01 Jan 0000 00:00:00 GMT", "Fri, 31 Dec 9999 23:59:59 GMT", "Sunday, 06-Nov-94 08:49:37 GMT+23", "Sun Nov  6 08:49:37 0000",
	}
	extremeNumbers = []string{
		"", "0", "-1", "1", "10001", "1000000", "2147483647", "2147483648", "9223372036854775807", "9223372036854775808", "-9223372036854775808", "1e9",
	}
	extremeTexts = []string{"", "null", "0", "%", "=", "ſHA1", "\xff", "AAAA", "AAAAAA==-1", strings.Repeat("f", 32), strings.Repeat("0", 32), strings.Repeat("f", 2000)}
)

// requestTemplate is a request in which VALUE stands for each of values, and UPLOAD for the ID of an upload with one part.
type requestTemplate struct {
	method, target, header, body string
	values                       []string
}

func formatLifecycleDocument(filter, action string) string {
	return "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>" + filter + "</Filter>" + action + "</Rule></LifecycleConfiguration>"
}

func listRequestTemplates(bucket string) []requestTemplate {
	copyQuery := "x-amz-copy-source=" + bucket + "/key"
	completion := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>9dd4e461268c8034f5c8564e155c67a6</ETag></Part></CompleteMultipartUpload>"
	lock := "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention><Mode>GOVERNANCE</Mode>" +
		"<Years>VALUE</Years></DefaultRetention></Rule></ObjectLockConfiguration>"
	return []requestTemplate{
		{"DELETE", "other", "x-amz-if-match-last-modified-time:VALUE", "", extremeTimes},
		{"DELETE", "other", "x-amz-if-match-size:VALUE", "", extremeNumbers},
		{"DELETE", "other?versionId=VALUE", "", "", extremeTexts},
		{"POST", "?delete", "", "<Delete><Object><Key>other</Key><LastModifiedTime>VALUE</LastModifiedTime></Object></Delete>", extremeTimes},
		{"PUT", "?lifecycle", "", formatLifecycleDocument("<Prefix>probe</Prefix>", "<Expiration><Date>VALUE</Date></Expiration>"), extremeTimes},
		{"PUT", "?lifecycle", "", formatLifecycleDocument("", "<Expiration><Days>VALUE</Days></Expiration>"), extremeNumbers},
		{"PUT", "?lifecycle", "", formatLifecycleDocument("<ObjectSizeLessThan>VALUE</ObjectSizeLessThan>", "<Expiration><Days>9</Days></Expiration>"), extremeNumbers},
		{"PUT", "?object-lock", "", lock, extremeNumbers},
		{"PUT", "other?x-amz-object-lock-mode=GOVERNANCE", "x-amz-object-lock-retain-until-date:VALUE", "", extremeTimes},
		{"PUT", "probe?retention", "", "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>VALUE</RetainUntilDate></Retention>", extremeTimes},
		{"PUT", "other", "x-amz-checksum-algorithm:VALUE", "x", extremeTexts},
		{"PUT", "other", "x-amz-checksum-crc32:VALUE", "x", extremeTexts},
		{"PUT", "other", "x-amz-tagging:VALUE", "", extremeTexts},
		{"PUT", "other", "x-amz-decoded-content-length:VALUE", "x", extremeNumbers},
		{"PUT", "other?" + copyQuery, "x-amz-checksum-algorithm:VALUE", "", extremeTexts},
		{"PUT", "other?" + copyQuery, "x-amz-copy-source-if-unmodified-since:VALUE", "", extremeTimes},
		{"PUT", "upload?uploadId=UPLOAD&partNumber=VALUE", "", "x", extremeNumbers},
		{"PUT", "upload?uploadId=UPLOAD&partNumber=2&" + copyQuery, "x-amz-copy-source-range:bytes=VALUE-VALUE", "", extremeNumbers},
		{"PUT", "upload?uploadId=VALUE&partNumber=1", "", "x", extremeTexts},
		{"POST", "upload?uploads", "x-amz-checksum-algorithm:VALUE", "", extremeTexts},
		{"POST", "upload?uploadId=UPLOAD", "x-amz-mp-object-size:VALUE", completion, extremeNumbers},
		{"POST", "upload?uploadId=UPLOAD", "x-amz-checksum-crc32:VALUE", completion, extremeTexts},
		{"GET", "upload?uploadId=UPLOAD&part-number-marker=VALUE&max-parts=VALUE", "", "", extremeNumbers},
		{"GET", "key", "range:bytes=VALUE-", "", extremeNumbers},
		{"GET", "key", "range:bytes=-VALUE", "", extremeNumbers},
		{"GET", "key", "range:bytes=0-VALUE", "", extremeNumbers},
		{"GET", "key", "if-modified-since:VALUE", "", extremeTimes},
		{"GET", "key?partNumber=VALUE", "", "", extremeNumbers},
		{"GET", "key?versionId=VALUE", "", "", extremeTexts},
		{"GET", "key?attributes&x-amz-object-attributes=ObjectParts", "x-amz-part-number-marker:VALUE", "", extremeNumbers},
		{"GET", "key?attributes&x-amz-object-attributes=ObjectParts", "x-amz-max-parts:VALUE", "", extremeNumbers},
		{"GET", "?max-keys=VALUE", "", "", extremeNumbers},
		{"GET", "?list-type=2&continuation-token=VALUE", "", "", extremeTexts},
		{"GET", "?prefix=VALUE&delimiter=VALUE&marker=VALUE", "", "", extremeTexts},
		{"GET", "?versions&key-marker=key&version-id-marker=VALUE", "", "", extremeTexts},
		{"GET", "?uploads&key-marker=upload&upload-id-marker=VALUE", "", "", extremeTexts},
	}
}

// A panic outside the goroutine of a request ends this process, and one inside it closes the connection or fails the call.
func TestExtremeRequestValuesCauseNoServerError(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	g := startCluster(t).createS3Bucket(t)
	require.NoError(t, g.changeVersioning(bucketmeta.VersioningEnabled))
	g.putParts("key", []byte("content"))
	unencodable := metadata.DeleteCondition{ModifiedAt: time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC)}
	results, err := g.DeleteObjects(g.ctx, g.bucket, []metadata.DeleteTarget{{Key: "key", Condition: unencodable}})
	require.NoError(t, err)
	requireKind(t, errkind.Invalid, results[0].Err)
	for _, template := range listRequestTemplates(g.bucket) {
		upload := g.createUpload("upload")
		_, err := g.UploadPart(g.ctx, upload, 1, newBody([]byte("x")))
		require.NoError(t, err)
		for _, value := range template.values {
			headers := map[string]string{}
			if name, pattern, hasHeader := strings.Cut(template.header, ":"); hasHeader {
				headers[name] = strings.ReplaceAll(pattern, "VALUE", value)
			}
			target := strings.NewReplacer("VALUE", url.QueryEscape(value), "UPLOAD", upload.ID.String()).Replace(template.target)
			response, err := g.sendRequest(template.method, target, headers, strings.ReplaceAll(template.body, "VALUE", value))
			require.NoError(t, err, "%s %s %s with VALUE %.50q", template.method, template.target, template.header, value)
			assert.True(t, response.status < http.StatusInternalServerError || response.status == http.StatusNotImplemented,
				"%s %s %s with VALUE %.50q: %.300s", template.method, template.target, template.header, value, response.body)
			if template.method == http.MethodPut && strings.HasPrefix(target, "?") && response.status == http.StatusOK {
				// A stored configuration takes part in later requests.
				g.requireStatus(http.StatusOK, http.MethodGet, target, nil, "")
				g.requireStatus(http.StatusOK, http.MethodPut, "probe", nil, "")
			}
		}
	}
}

// pausedStore stands for a gateway that resumes after its client has left. It starts its calls before net/http has
// cancelled the context of the request.
type pausedStore struct {
	*object.Store
	// whilePaused must disconnect the client.
	whilePaused func()
	results     chan error
}

func (store pausedStore) pauseRequest(ctx context.Context) context.Context {
	store.whilePaused()
	<-ctx.Done()
	return context.WithoutCancel(ctx)
}

func (store pausedStore) PutObject(ctx context.Context, request object.PutRequest) (metadata.Object, error) {
	version, err := store.Store.PutObject(store.pauseRequest(ctx), request)
	store.results <- err
	return version, err
}

func (store pausedStore) DeleteObjects(ctx context.Context, bucket string, targets []metadata.DeleteTarget) ([]object.DeleteResult, error) {
	results, err := store.Store.DeleteObjects(store.pauseRequest(ctx), bucket, targets)
	if err == nil {
		err = results[0].Err
	}
	store.results <- err
	return results, err
}

func TestAbandonedRequestReplacesNoLaterWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	g := startCluster(t).createS3Bucket(t)
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		clientCtx, disconnect := context.WithCancel(g.ctx)
		later := []byte(strings.ToLower(method))
		store := pausedStore{g.Store, func() {
			disconnect()
			assert.NoError(t, g.putBytes("key", later))
		}, make(chan error, 1)}
		client := &s3Gateway{gateway: &gateway{ctx: clientCtx, bucket: g.bucket}, server: g.startS3Server(store)}
		_, err := client.sendRequest(method, "key", nil, "")
		require.ErrorIs(t, err, context.Canceled)
		requireKind(t, errkind.Unavailable, <-store.results)
		g.requireBytes("key", nil, later)
	}
}
