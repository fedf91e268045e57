package s3

import (
	"encoding/xml"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
)

func TestReadsIgnoreInputWithoutEffect(t *testing.T) {
	fixture := newOverwriteFixture(t)
	for target, additions := range map[string][]string{
		"/bucket?list-type=2": {"&metadata=true", "&marker=", "&allow-unordered=true", "&x-id=ListObjectsV2", "&unknown"},
		"/bucket?max-keys=5":  {"&metadata=true", "&continuation-token=", "&fetch-owner=false"},
		"/bucket?uploads":     {"&max-keys=1000"},
		"/bucket?location":    {"&prefix=", "&delimiter=%2F"},
		"/?prefix=b":          {"&bucket-region=us-east-1"},
		"/bucket/key?":        {"_=1700000000", "x-source", "response-set-cookie=a"},
	} {
		expected := fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodGet, target: target}).body
		for _, addition := range additions {
			response := fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodGet, target: target + addition})
			assert.Equal(t, expected, response.body, target+addition)
			assert.Empty(t, response.header.Get("Set-Cookie"))
		}
		for name, value := range (headers{
			"x-amz-tagging-directive": "COPY", "x-amz-acl": "public-read", "x-amz-meta-a": "b", "x-amz-optional-object-attributes": "RestoreStatus",
			"x-amz-sdk-checksum-algorithm": "CRC32", "x-amz-unknown": "1", "x-amz-security-token": "", "if-none-match": `"other"`,
		}) {
			response := fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodGet, target: target, headers: headers{name: value}})
			assert.Equal(t, expected, response.body, name)
		}
	}
}

func TestReadsRefuseInputThatChangesTheirMeaning(t *testing.T) {
	fixture := newOverwriteFixture(t)
	for _, target := range []string{
		"/bucket?logging=true", "/bucket?unknown", "/bucket?events=s3%3AObjectCreated", "/bucket?start-after=a", "/bucket?list-type=2&marker=a",
		"/bucket?list-type=2&versions", "/bucket?uploadId=1", "/bucket/key?versionid=null", "/bucket/key?tagging&partNumber=1",
	} {
		fixture.requireError(apierror.NotImplemented, rawRequest{method: http.MethodGet, target: target})
	}
	for _, name := range []string{"x-amz-server-side-encryption-customer-algorithm", "x-amz-security-token", "if-match", "x-amz-if-match-size"} {
		fixture.requireError(apierror.NotImplemented, rawRequest{method: http.MethodGet, target: "/bucket", headers: headers{name: "1"}})
	}
}

func TestWritesIgnoreInputWithoutEffect(t *testing.T) {
	fixture := newFixture(t)
	for _, extra := range []headers{
		{"x-amz-acl": ""}, {"x-amz-storage-class": ""}, {"x-amz-server-side-encryption": ""}, {"x-amz-grant-read": ""},
		{"x-amz-acl": "private", "x-amz-storage-class": "STANDARD"}, {"x-amz-metadata-directive": "REPLACE", "x-amz-tagging-directive": "COPY"},
		{"x-amz-checksum-mode": "ENABLED"}, {"x-amz-server-side-encryption-bucket-key-enabled": "false"}, {"x-amz-cf-id": "1"},
		{"x-amz-meta-a": "b", "x-amz-tagging": "c=d"},
	} {
		fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodPut, target: "/bucket/key?x-source=a", headers: extra, body: oldContent})
		fixture.requireContent("key", oldContent)

		fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodPost, target: "/bucket/other?uploads", headers: extra})
		target := fixture.createUpload("key")
		part := fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodPut, target: target + "&partNumber=1", headers: extra, body: newContent})
		fixture.requireStatus(http.StatusOK, rawRequest{
			method: http.MethodPost, target: target, headers: extra,
			body: "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + part.header.Get("ETag") + "</ETag></Part></CompleteMultipartUpload>",
		})
		fixture.requireContent("key", newContent)

		fixture.requireStatus(http.StatusNoContent, rawRequest{method: http.MethodDelete, target: "/bucket/key", headers: extra})
		fixture.requireError(apierror.NoSuchKey, rawRequest{method: http.MethodGet, target: "/bucket/key"})
	}
	fixture.requireStatus(http.StatusNoContent, rawRequest{method: http.MethodDelete, target: "/bucket/key", headers: headers{"x-amz-checksum-crc32": "AAAAAA=="}})
}

func TestEmptyHeaderKeepsItsMeaningWhereAbsenceWouldOverwrite(t *testing.T) {
	fixture := newOverwriteFixture(t)
	for _, name := range []string{exchange.CopySourceHeader, "if-match", "if-none-match"} {
		fixture.requireError(apierror.InvalidArgument, rawRequest{method: http.MethodPut, target: "/bucket/key", headers: headers{name: ""}})
	}
	fixture.requireError(apierror.InvalidArgument, rawRequest{method: http.MethodDelete, target: "/bucket/key", headers: headers{exchange.MatchSizeHeader: ""}})

	fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodPut, target: "/bucket/other", headers: headers{"x-amz-meta-a": ""}})
	assert.Contains(t, fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodHead, target: "/bucket/other"}).header, "X-Amz-Meta-A")
}

func TestCompletionAcceptsSDKRootNameAndListedParts(t *testing.T) {
	fixture := newFixture(t)
	target := fixture.createUpload("key")
	etag := fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodPut, target: target + "&partNumber=1", body: newContent}).header.Get("ETag")
	part := "<Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag><Size>3</Size><LastModified>2024-01-02T00:00:00Z</LastModified></Part>"
	fixture.requireError(apierror.MalformedXML, rawRequest{method: http.MethodPost, target: target, body: "<ObjectLockRetention>" + part + "</ObjectLockRetention>"})
	fixture.requireStatus(http.StatusOK, rawRequest{
		method: http.MethodPost, target: target, body: "<CompletedMultipartUpload" + namespaceAttribute + ">" + part + "</CompletedMultipartUpload>",
	})
	fixture.requireContent("key", newContent)
}

func TestInvalidDeleteEntryFailsAlone(t *testing.T) {
	fixture := newOverwriteFixture(t)
	type entry struct {
		Key, Code string
		VersionID string `xml:"VersionId"`
	}
	longKey := strings.Repeat("k", 1025)
	for content, expected := range map[string]entry{
		"<Key>key</Key><VersionId>1</VersionId>": {"key", "InvalidArgument", "1"},
		"<Key>key</Key><Size>large</Size>":       {"key", "InvalidArgument", ""},
		"<Key>key</Key><Other>1</Other>":         {"key", "NotImplemented", ""},
		"<Key>" + longKey + "</Key>":             {longKey, "KeyTooLongError", ""},
		"":                                       {"", "InvalidArgument", ""},
	} {
		for others, expectedDeleted := range map[string][]entry{"": nil, "<Object><Key>other</Key></Object>": {{Key: "other"}}} {
			fixture.storeObject("other", oldContent)
			response := fixture.requireStatus(http.StatusOK, newDeleteRequest("<Delete><Object>"+content+"</Object>"+others+"</Delete>"))
			var result struct{ Deleted, Error []entry }
			require.NoError(t, xml.Unmarshal([]byte(response.body), &result))
			require.Equal(t, []entry{expected}, result.Error)
			require.Equal(t, expectedDeleted, result.Deleted)
			_, err := fixture.backend.findObject(testBucket, "other")
			require.Equal(t, others != "", err != nil)
			fixture.requireContent("key", oldContent)
		}
	}
}
