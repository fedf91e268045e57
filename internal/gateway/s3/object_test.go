package s3

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/xmldoc"
)

var readMethods = []string{http.MethodGet, http.MethodHead}

func TestRanges(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	fixture := newFixture(t)
	fixture.storeObject("key", "0123456789")
	for header, expected := range map[string]struct{ contentRange, body string }{
		"bytes=2-4":                    {"bytes 2-4/10", "234"},
		"bytes=9-":                     {"bytes 9-9/10", "9"},
		"bytes=-3":                     {"bytes 7-9/10", "789"},
		"bytes=-11":                    {"bytes 0-9/10", "0123456789"},
		"bytes=8-99999999999999999999": {"bytes 8-9/10", "89"},
		"bytes=4-2":                    {"", "0123456789"},
		"bytes=0-1,3-4":                {"", "0123456789"},
		"items=0-1":                    {"", "0123456789"},
	} {
		status := http.StatusPartialContent
		if expected.contentRange == "" {
			status = http.StatusOK
		}
		for _, method := range readMethods {
			response := fixture.requireStatus(status, rawRequest{method: method, target: "/bucket/key", headers: headers{"range": header}})
			assert.Equal(t, expected.contentRange, response.header.Get("Content-Range"), header)
			assert.Equal(t, strconv.Itoa(len(expected.body)), response.header.Get("Content-Length"), header)
			if method == http.MethodGet {
				assert.Equal(t, expected.body, response.body, header)
			}
		}
	}
	for _, header := range []string{"bytes=10-", "bytes=10-20", "bytes=-0"} {
		response := fixture.requireError(apierror.InvalidRange, rawRequest{method: http.MethodGet, target: "/bucket/key", headers: headers{"range": header}})
		assert.Equal(t, "bytes */10", response.header.Get("Content-Range"))
	}
	fixture.storeObject("empty", "")
	fixture.requireStatus(http.StatusRequestedRangeNotSatisfiable, rawRequest{method: http.MethodHead, target: "/bucket/empty", headers: headers{"range": "bytes=0-"}})
}

func TestConditionalReads(t *testing.T) {
	fixture := newFixture(t)
	etag := fixture.storeObject("key", oldContent)
	modified := fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodHead, target: "/bucket/key"}).header.Get("Last-Modified")
	earlier := time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat)
	for status, conditions := range map[int][]headers{
		http.StatusOK: {
			{"if-match": etag}, {"if-match": strings.Trim(etag, `"`)}, {"if-match": `"other", ` + etag}, {"if-match": "*"},
			{"if-none-match": `"other"`}, {"if-modified-since": earlier}, {"if-unmodified-since": modified}, {"if-unmodified-since": "invalid"},
			{"if-match": etag, "if-unmodified-since": earlier}, {"if-none-match": `"other"`, "if-modified-since": modified},
		},
		http.StatusNotModified: {
			{"if-none-match": etag}, {"if-none-match": "W/" + etag}, {"if-none-match": "*"}, {"if-modified-since": modified},
			{"if-none-match": etag, "if-modified-since": earlier},
		},
		http.StatusPreconditionFailed: {
			{"if-match": `"other"`}, {"if-match": "W/" + etag}, {"if-unmodified-since": earlier},
			{"if-match": `"other"`, "if-none-match": etag}, {"if-match": `"other"`, "range": "bytes=100-"},
		},
	} {
		for _, condition := range conditions {
			for _, method := range readMethods {
				response := fixture.requireStatus(status, rawRequest{method: method, target: "/bucket/key", headers: condition})
				assert.Equal(t, status != http.StatusPreconditionFailed, response.header.Get("ETag") == etag)
			}
		}
	}
}

func TestIfRange(t *testing.T) {
	fixture := newFixture(t)
	etag := fixture.storeObject("key", "0123456789")
	modified := fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodHead, target: "/bucket/key"}).header.Get("Last-Modified")
	later := time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)
	for _, test := range []struct {
		validator, byteRange string
		expectedStatus       int
		expectedBody         string
	}{
		{etag, "bytes=8-", http.StatusPartialContent, "89"}, {modified, "bytes=8-", http.StatusPartialContent, "89"},
		{`"other"`, "bytes=8-", http.StatusOK, "0123456789"}, {"W/" + etag, "bytes=8-", http.StatusOK, "0123456789"},
		{later, "bytes=10-", http.StatusOK, "0123456789"}, {etag, "bytes=10-", http.StatusRequestedRangeNotSatisfiable, ""},
	} {
		request := rawRequest{method: http.MethodHead, target: "/bucket/key", headers: headers{"if-range": test.validator, "range": test.byteRange}}
		fixture.requireStatus(test.expectedStatus, request)
		request.method = http.MethodGet
		if body := fixture.requireStatus(test.expectedStatus, request).body; test.expectedBody != "" {
			assert.Equal(t, test.expectedBody, body)
		}
	}
}

func TestConditionalWrites(t *testing.T) {
	fixture := newFixture(t)
	newRequest := func(body string, condition headers) rawRequest {
		return rawRequest{method: http.MethodPut, target: "/bucket/key", body: body, headers: condition}
	}
	etag := fixture.requireStatus(http.StatusOK, newRequest(oldContent, headers{"if-none-match": "*"})).header.Get("ETag")
	fixture.requireError(apierror.PreconditionFailed, newRequest(newContent, headers{"if-none-match": "*"}))
	fixture.requireError(apierror.PreconditionFailed, newRequest(newContent, headers{"if-match": `"other"`}))
	fixture.requireError(apierror.InvalidArgument, newRequest(newContent, headers{"if-match": `""`}))
	fixture.requireContent("key", oldContent)
	fixture.requireStatus(http.StatusOK, newRequest(newContent, headers{"if-match": etag}))
	fixture.requireContent("key", newContent)
}

func TestStoredHeadersAndOverrides(t *testing.T) {
	fixture := newFixture(t)
	stored := headers{
		"cache-control": "no-cache", "content-disposition": "attachment", "content-encoding": "gzip", "content-language": "fr",
		"content-type": "text/plain", "expires": "Thu, 01 Jan 2099 00:00:00 GMT", "x-amz-meta-name": "é", "x-amz-meta-empty": "",
	}
	request := newPutRequest(signedChunksMode)
	request.headers = headers{"cookie": "not stored", "x-amz-acl": "private", "x-amz-storage-class": "STANDARD"}
	for name, value := range stored {
		request.headers[name] = strings.Replace(value, "gzip", "aws-chunked, gzip", 1)
	}
	fixture.requireStatus(http.StatusOK, request)
	version, err := fixture.backend.HeadObject(t.Context(), testBucket, "key", "")
	require.NoError(t, err)
	assert.Equal(t, stored, version.Attributes.Headers)
	for _, method := range readMethods {
		response := fixture.requireStatus(http.StatusOK, rawRequest{method: method, target: "/bucket/key?versionId=null&x-id=GetObject"})
		assert.Contains(t, response.wire, "\r\nx-amz-meta-name: é\r\n")
		for name, value := range stored {
			assert.Equal(t, []string{value}, response.header.Values(name), name)
			if !strings.HasPrefix(name, exchange.UserMetadataPrefix) {
				overridden := fixture.requireStatus(http.StatusOK, rawRequest{method: method, target: "/bucket/key?response-" + name + "=a;b"})
				assert.Equal(t, []string{"a;b"}, overridden.header.Values(name), name)
			}
		}
	}
	fixture.requireError(apierror.InvalidArgument, rawRequest{method: http.MethodGet, target: "/bucket/key?response-expires=a%0D%0Aadded:1"})
	fixture.storeObject("untyped", "<html>")
	untyped := fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodGet, target: "/bucket/untyped"})
	assert.Equal(t, "binary/octet-stream", untyped.header.Get("Content-Type"))
}

func TestLimits(t *testing.T) {
	fixture := newOverwriteFixture(t)
	newRequest := func(target string, headers headers) rawRequest {
		return rawRequest{method: http.MethodPut, target: target, headers: headers}
	}
	for _, name := range []string{"ab", strings.Repeat("a", 64), "Upper", "under_score", "-abc", "abc-", "a..b", "a.-b", "192.168.5.4", "/key"} {
		fixture.requireError(apierror.InvalidBucketName, newRequest("/"+name, nil))
	}
	for _, name := range []string{"abc", strings.Repeat("a", 63), "1.2-3/"} {
		fixture.requireStatus(http.StatusOK, newRequest("/"+name, nil))
	}
	fixture.requireError(apierror.KeyTooLong, newRequest("/bucket/k"+strings.Repeat("%C3%A9", 512), nil))
	fixture.requireError(apierror.InvalidURI, newRequest("/bucket/%FF", nil))
	fixture.requireError(apierror.InvalidURI, newRequest("/bucket/key?%zz", nil))
	fixture.requireError(apierror.NoSuchBucket, newRequest("/missing/key", nil))
	fixture.requireStatus(http.StatusOK, newRequest("/bucket/other", headers{"x-amz-meta-a": strings.Repeat("v", 2047)}))
	fixture.requireError(apierror.MetadataTooLarge, newRequest("/bucket/key", headers{"x-amz-meta-a": strings.Repeat("v", 2047), "x-amz-meta-b": ""}))
	fixture.requireError(apierror.RequestHeaderSectionTooLarge, newRequest("/bucket/key", headers{"content-type": strings.Repeat("v", 8192)}))
	fixture.requireError(apierror.InvalidArgument, newRequest("/bucket/key", headers{"x-amz-meta-a": "\xff"}))
}

func TestUnimplementedRequestsChangeNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	uploadTarget := fixture.createUpload("key")
	for _, subresource := range []string{"restore", "torrent", "logging", "logging=1", "unknown", "=1", "uploads&tagging", "acl&partNumber=1"} {
		for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete, http.MethodPatch} {
			for _, path := range []string{"/", "/bucket", "/bucket/key"} {
				fixture.requireError(apierror.NotImplemented, rawRequest{method: method, target: path + "?" + subresource})
			}
		}
	}
	for _, method := range []string{http.MethodPut, http.MethodPost, http.MethodDelete, http.MethodPatch} {
		for _, path := range []string{"/", "/bucket", "/bucket/key"} {
			fixture.requireError(apierror.NotImplemented, rawRequest{method: method, target: path + "?unknown=1"})
		}
	}
	fixture.requireError(apierror.NotImplemented, rawRequest{method: http.MethodPut, target: "/bucket/key?partNumber=1"})
	for name, value := range (headers{
		"x-amz-acl": "public-read", "x-amz-grant-read": "id=1",
		"x-amz-server-side-encryption": "aws:kms:dsse", "x-amz-storage-class": "GLACIER",
		"x-amz-write-offset-bytes": "3", "x-amz-checksum-sha384": "a", "x-amz-checksum-algorithm": "SHA384", "x-amz-unknown": "1",
		"content-range": "bytes 3-4/5", "if-none-match": `"a", "b"`, "if-match": `"a", "b"`, "if-unmodified-since": "Thu, 01 Jan 1970 00:00:00 GMT",
	}) {
		for _, request := range []rawRequest{
			{method: http.MethodPut, target: "/bucket/key"}, {method: http.MethodDelete, target: "/bucket/key"},
			{method: http.MethodPut, target: "/created"}, {method: http.MethodPost, target: "/bucket/key?uploads"},
			{method: http.MethodPut, target: uploadTarget + "&partNumber=1"},
		} {
			request.headers = headers{name: value}
			fixture.requireError(apierror.NotImplemented, request)
		}
	}
	fixture.requireError(apierror.NotImplemented, rawRequest{
		method: http.MethodPut, target: "/created", body: "<CreateBucketConfiguration><Location/></CreateBucketConfiguration>",
	})
	fixture.requireError(apierror.NoSuchBucket, rawRequest{method: http.MethodGet, target: "/created"})
	assert.NotContains(t, fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodGet, target: uploadTarget}).body, "<Part>")
	assert.Equal(t, 1, strings.Count(fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodGet, target: "/bucket?uploads"}).body, "<Upload>"))
}

const namespaceAttribute = ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`

func newDeleteRequest(body string) rawRequest {
	return rawRequest{method: http.MethodPost, target: "/bucket?delete", body: body}
}

func TestDeleteObjects(t *testing.T) {
	fixture := newOverwriteFixture(t)
	for _, document := range []string{
		"<Delete><Object><Key> a&amp;b</Key></Object><Object><Key>missing</Key><VersionId>null</VersionId></Object></Delete>",
		"<Delete" + namespaceAttribute + "><Object><Key> a&amp;b</Key></Object><Object><Key>missing</Key></Object></Delete>",
		`<s:Delete xmlns:s="urn:s3"><s:Object><s:Key> a&amp;b</s:Key></s:Object><s:Object><s:Key>missing</s:Key></s:Object></s:Delete>`,
	} {
		fixture.storeObject(" a&b", oldContent)
		assert.Equal(t, 2, strings.Count(fixture.requireStatus(http.StatusOK, newDeleteRequest(document)).body, "<Deleted>"))
		fixture.requireError(apierror.NoSuchKey, rawRequest{method: http.MethodGet, target: "/bucket/%20a%26b"})
	}
	quiet := "<Delete><Quiet>true</Quiet>" + strings.Repeat("<Object><Key>missing</Key></Object>", 1000) + "</Delete>"
	assert.NotContains(t, fixture.requireStatus(http.StatusOK, newDeleteRequest(quiet)).body, "<Deleted>")

	fixture.storeObject("single", oldContent)
	for range 2 {
		fixture.requireStatus(http.StatusNoContent, rawRequest{method: http.MethodDelete, target: "/bucket/single"})
		fixture.requireStatus(http.StatusNotFound, rawRequest{method: http.MethodHead, target: "/bucket/single"})
	}
}

func TestInvalidDeleteRequestDeletesNothing(t *testing.T) {
	fixture := newOverwriteFixture(t)
	const format = "<Delete><Object><Key>key</Key></Object>%s</Delete>"
	for addition, expected := range map[string]apierror.Code{
		"<Object>": apierror.MalformedXML,
		"<Object><Key>&undefined;</Key></Object>":             apierror.MalformedXML,
		strings.Repeat("<Object><Key>a</Key></Object>", 1000): apierror.MalformedXML,
		strings.Repeat("<a/>", expectedDocumentTagCount):      apierror.MalformedXML,
	} {
		fixture.requireError(expected, newDeleteRequest(fmt.Sprintf(format, addition)))
	}
	fixture.requireError(apierror.MalformedXML, newDeleteRequest("<Delete/>"))
	fixture.requireError(apierror.MalformedXML, newDeleteRequest("<Other><Object><Key>key</Key></Object></Other>"))

	oversized := newDeleteRequest(fmt.Sprintf(format, "") + strings.Repeat(" ", xmldoc.MaxSize))
	fixture.requireError(apierror.MaxMessageLengthExceeded, oversized)
	oversized.useHTTPChunking = true
	fixture.requireError(apierror.MaxMessageLengthExceeded, oversized)

	corrupted := newDeleteRequest(strings.Replace(fmt.Sprintf(format, ""), "key", "kez", 1))
	corrupted.editBody = replaceOnce("kez", "key")
	fixture.requireError(apierror.ContentSHA256Mismatch, corrupted)
	corrupted.mode, corrupted.headers = unsignedMode, headers{"content-md5": encodeMD5(corrupted.body)}
	fixture.requireError(apierror.BadDigest, corrupted)
}
