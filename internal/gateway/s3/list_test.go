package s3

import (
	"encoding/xml"
	"net/http"
	"strconv"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata/bucketmeta"
)

func (fixture *fixture) getDocument(target string) string {
	fixture.t.Helper()
	return fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodGet, target: target}).body
}

func TestListingEncodesKeys(t *testing.T) {
	fixture := newFixture(t)
	fixture.storeObject("a+ é/<\x01", "")
	assert.Contains(t, fixture.getDocument("/bucket/"), "<Key>a+ é/&lt;&#x1;</Key>")
	assert.Contains(t, fixture.getDocument("/bucket/?encoding-type=url"), "<Key>a%2B%20%C3%A9/%3C%01</Key>")
	document := fixture.getDocument("/bucket?list-type=2&encoding-type=url&prefix=a%2B&delimiter=%3C&start-after=%25")
	for _, element := range []string{
		"<ListBucketResult" + namespaceAttribute + ">", "<EncodingType>url</EncodingType>", "<Prefix>a%2B</Prefix>", "<Delimiter>%3C</Delimiter>",
		"<StartAfter>%25</StartAfter>", "<CommonPrefixes><Prefix>a%2B%20%C3%A9/%3C</Prefix></CommonPrefixes>", "<KeyCount>1</KeyCount>",
	} {
		assert.Contains(t, document, element)
	}
}

func TestListingPageSizeLimits(t *testing.T) {
	fixture := newFixture(t)
	for index := range 1001 {
		fixture.storeObject(strconv.Itoa(index), "")
	}
	for _, target := range []string{"/bucket?", "/bucket?list-type=2&"} {
		for parameter, expectedCount := range map[string]int{"": 1000, "max-keys=5000": 1000, "max-keys=0": 0} {
			var result minio.ListBucketV2Result
			require.NoError(t, xml.Unmarshal([]byte(fixture.getDocument(target+parameter)), &result))
			assert.Len(t, result.Contents, expectedCount)
			assert.Equal(t, expectedCount > 0, result.IsTruncated)
		}
	}
	fixture.requireError(apierror.NoSuchBucket, rawRequest{method: http.MethodGet, target: "/missing?max-keys=0"})
}

func TestInvalidListingParameters(t *testing.T) {
	fixture := newFixture(t)
	for _, target := range []string{
		"/bucket?max-keys=-1", "/bucket?max-keys=a", "/bucket?encoding-type=base64", "/bucket?list-type=3", "/bucket?prefix=%FF",
		"/bucket?prefix=a&prefix=b", "/bucket?list-type=2&continuation-token=2YQ", "/bucket?list-type=2&continuation-token=1!",
		"/bucket?uploads&key-marker=a&upload-id-marker=b", "/?max-buckets=0",
	} {
		fixture.requireError(apierror.InvalidArgument, rawRequest{method: http.MethodGet, target: target})
	}
}

func TestListBucketsPagination(t *testing.T) {
	fixture := newFixture(t)
	for _, name := range []string{"backup-2", "backup-3", "backup-1"} {
		require.NoError(t, fixture.backend.CreateBucket(t.Context(), name, bucketmeta.Configuration{}))
	}
	var token string
	for _, expected := range [][]string{{"backup-1", "backup-2"}, {"backup-3"}} {
		var page struct {
			Names             []string `xml:"Buckets>Bucket>Name"`
			ContinuationToken string
		}
		require.NoError(t, xml.Unmarshal([]byte(fixture.getDocument("/?prefix=backup&max-buckets=2&continuation-token="+token)), &page))
		assert.Equal(t, expected, page.Names)
		token = page.ContinuationToken
	}
	assert.Empty(t, token)
}
