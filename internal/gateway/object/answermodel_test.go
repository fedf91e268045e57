package object_test

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

// moveBucket gives all keys of a bucket with one range to destination.
func (c *rangeCluster) moveBucket(g *gateway, destination tablet.ID) {
	bucket := c.waitForBucket(g, func(bucketmeta.Bucket) bool { return true })
	keys, shares := bucket.LocateKeys("")
	if shares[0].Tablet == destination {
		return
	}
	_, err := bucketmeta.BeginTransfer.Call(c.ctx, c.router, metadata.RootTablet, bucketmeta.TransferRequest{
		Name: bucket.Name, ID: bucket.ID, Keys: keys, Slots: shares[0].Slots, Reason: bucketmeta.SizeSplit,
		Destination: destination,
	})
	require.NoError(g.t, err)
	c.waitForBucket(g, func(bucket bucketmeta.Bucket) bool { return bucket.SelectTablet("") == destination })
}

// uploadHistory sends the S3 requests of one key, and records their answers.
type uploadHistory struct {
	*s3Gateway
	key                                string
	creationHeaders, completionHeaders map[string]string
	uploadTarget, document             string
	firstCompletion                    string
	// placeholders numbers the random values in the order of their appearance.
	placeholders map[string]int
	answers      []string
}

var (
	// randomValuePattern matches the bucket's name, upload IDs and version IDs, and the ETags of parts.
	randomValuePattern = regexp.MustCompile(`\b[0-9a-f]{32}\b`)
	// variableElementPattern matches what differs between two equal answers.
	variableElementPattern = regexp.MustCompile(`<(RequestId|Location|LastModified)>[^<]*`)
)

// recordAnswer returns the response, and its normalized form.
func (history *uploadHistory) recordAnswer(
	expectedStatus int, method, target string, headers map[string]string, body string,
) (response s3Response, answer string) {
	history.t.Helper()
	response = history.requireStatus(expectedStatus, method, target, headers, body)
	for _, name := range []string{"Date", "Last-Modified", "X-Amz-Request-Id", "Content-Length"} {
		response.header.Del(name)
	}
	answer = variableElementPattern.ReplaceAllString(fmt.Sprint(response.header, response.body), "")
	answer = randomValuePattern.ReplaceAllStringFunc(answer, func(value string) string {
		history.placeholders[value] = cmp.Or(history.placeholders[value], len(history.placeholders)+1)
		return fmt.Sprint("#", history.placeholders[value])
	})
	history.answers = append(history.answers, answer)
	return response, answer
}

func (history *uploadHistory) startUpload() {
	response, _ := history.recordAnswer(http.StatusOK, http.MethodPost, history.key+"?uploads", history.creationHeaders, "")
	_, rest, _ := strings.Cut(response.body, "<UploadId>")
	id, _, _ := strings.Cut(rest, "<")
	history.uploadTarget = history.key + "?uploadId=" + id
	response, _ = history.recordAnswer(http.StatusOK, http.MethodPut, history.uploadTarget+"&partNumber=3", nil, "part")
	history.document = "<CompleteMultipartUpload><Part><PartNumber>3</PartNumber><ETag>" + response.header.Get("ETag") +
		"</ETag></Part></CompleteMultipartUpload>"
}

// completeUpload requires the same answer from each call.
func (history *uploadHistory) completeUpload() {
	history.t.Helper()
	_, answer := history.recordAnswer(
		http.StatusOK, http.MethodPost, history.uploadTarget, history.completionHeaders, history.document)
	history.firstCompletion = cmp.Or(history.firstCompletion, answer)
	require.Equal(history.t, history.firstCompletion, answer, "key %s", history.key)
	otherPart := strings.Replace(history.document, ">3<", ">4<", 1)
	history.recordAnswer(http.StatusNotFound, http.MethodPost, history.uploadTarget, history.completionHeaders, otherPart)
}

func (history *uploadHistory) readAndRemoveVersion() {
	response, _ := history.recordAnswer(http.StatusPartialContent, http.MethodGet, history.key+"?partNumber=1", nil, "")
	history.recordAnswer(http.StatusOK, http.MethodGet, history.key+"?attributes",
		map[string]string{"x-amz-object-attributes": "ETag,Checksum,ObjectParts,ObjectSize"}, "")
	target := history.key + "?versionId=" + cmp.Or(response.header.Get("x-amz-version-id"), "null")
	history.recordAnswer(http.StatusNoContent, http.MethodDelete, target, nil, "")
}

func newUploadHistories(g *s3Gateway, versioning bucketmeta.Versioning) (histories []*uploadHistory) {
	origin := map[string]string{
		exchange.OriginVersionHeader: "null", exchange.OriginTimeHeader: "2020-01-01T00:00:00Z",
		exchange.OriginETagHeader: "foreign", exchange.OriginRestoreHeader: "true",
	}
	if versioning == bucketmeta.VersioningEnabled {
		origin[exchange.OriginVersionHeader] = "imported-version-id"
	}
	for _, completionHeaders := range []map[string]string{nil, origin} {
		for _, encryption := range []map[string]string{nil, {encryptionHeader: "aws:kms"}} {
			creationHeaders := map[string]string{exchange.ChecksumAlgorithmHeader: "CRC32"}
			maps.Copy(creationHeaders, encryption)
			histories = append(histories, &uploadHistory{
				s3Gateway: g, key: fmt.Sprint("key", len(histories)), creationHeaders: creationHeaders,
				completionHeaders: completionHeaders, placeholders: map[string]int{},
			})
		}
	}
	return histories
}

// runUploadHistories moves the keys before each of three phases, to the tablet at that distance from the first owner.
func (c *rangeCluster) runUploadHistories(
	t *testing.T, versioning bucketmeta.Versioning, distances [3]tablet.ID,
) (answers []string) {
	g := &s3Gateway{gateway: c.startGateway(t)}
	g.bucket, g.server = "bucket-"+metadata.NewContentID().String(), g.startS3Server(g.Store)
	require.NoError(t, g.Store.CreateBucket(g.ctx, g.bucket, bucketmeta.Configuration{Versioning: versioning}))
	histories, home := newUploadHistories(g, versioning), c.fetchBucket(g.gateway).SelectTablet("")
	for _, history := range histories {
		history.startUpload()
	}
	for phase, distance := range distances {
		c.moveBucket(g.gateway, 1+(home-1+distance)%rangeTabletCount)
		for _, history := range histories {
			history.completeUpload()
			if phase == 1 {
				history.readAndRemoveVersion()
			}
		}
		for _, history := range histories {
			history.completeUpload()
		}
	}
	for _, history := range histories {
		answers = append(answers, history.answers...)
	}
	return answers
}

// F805, F1191 and F1300: plain and encrypted, written and imported uploads get the same answers wherever their keys are.
func testAnswersAreIndependentOfTransfers(t *testing.T, c *rangeCluster) {
	setGarbageDelay := func(delay time.Duration) {
		_, err := c.admin.ChangeSettings(c.ctx, func(settings *metadata.Settings) error {
			settings.GarbageDelay, settings.RangeSplitObjects = delay, 0
			return nil
		})
		require.NoError(t, err)
	}
	setGarbageDelay(time.Hour)
	defer setGarbageDelay(0)
	for _, versioning := range []bucketmeta.Versioning{bucketmeta.Unversioned, bucketmeta.VersioningEnabled} {
		expected := c.runUploadHistories(t, versioning, [3]tablet.ID{})
		for _, distances := range [][3]tablet.ID{{0, 1, 1}, {1, 1, 0}, {1, 2, 2}} {
			answers := c.runUploadHistories(t, versioning, distances)
			require.Equal(t, expected, answers, "versioning %q, distances %v", versioning, distances)
		}
	}
}

// F1301: the first commit finds that the key has moved. The key returns, and a volume refuses the last row.
func testKeyReturnsInCommit(t *testing.T, c *rangeCluster) {
	g, data := c.createRangeBucket(t), generateBytes(1, 2*rowSize)
	home := c.fetchBucket(g).SelectTablet("key")
	var commitCount, callCount atomic.Int64
	ctx := routing.WithAttemptCheck(g.ctx, func() error {
		// The commit is the first call, and the registration of the last row the second.
		if commitCount.Load() == 1 && callCount.Add(1) == 2 {
			c.moveBucket(g, home)
			return shard.ErrSealed
		}
		return nil
	})
	beginCommit := func() *metadata.VersionID {
		if commitCount.Load() == 0 {
			c.moveBucket(g, 1+home%rangeTabletCount)
		}
		commitCount.Add(1)
		return nil
	}
	_, err := g.PutObject(ctx, object.PutRequest{Bucket: g.bucket, Key: "key", Body: newBody(data), BeginCommit: beginCommit})
	require.NoError(t, err)
	assert.EqualValues(t, 2, commitCount.Load())
	g.requireBytes("key", nil, data)
}
