package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/sigv4"
)

func (fixture *fixture) newHTTPRequest(method, target, body string) *http.Request {
	request, err := http.NewRequestWithContext(fixture.t.Context(), method, fixture.server.URL+target,
		strings.NewReader(body))
	require.NoError(fixture.t, err)
	return request
}

func (fixture *fixture) sendHTTPRequest(request *http.Request) (status int, body string) {
	response, err := fixture.server.Client().Do(request)
	require.NoError(fixture.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(fixture.t, err)
	return response.StatusCode, string(content)
}

func TestVersion2SignsHeadersAndURLs(t *testing.T) {
	const key = "a b+größe"
	for name, sign := range map[string]func(*http.Request, string, bool) *http.Request{
		"header": func(request *http.Request, secretKey string, isVirtualHost bool) *http.Request {
			return signer.SignV2(*request, testAccessKey, secretKey, isVirtualHost)
		},
		"URL": func(request *http.Request, secretKey string, isVirtualHost bool) *http.Request {
			return signer.PreSignV2(*request, testAccessKey, secretKey, 60, isVirtualHost)
		},
	} {
		fixture := newFixture(t)
		put := fixture.newHTTPRequest(http.MethodPut, "/bucket/"+sigv4.EncodePath(key), "content")
		put.Header = http.Header{"Content-Type": {"text/plain"}, "X-Amz-Meta-Origin": {"test"}}
		status, body := fixture.sendHTTPRequest(sign(put, testSecretKey, false))
		require.Equal(t, http.StatusOK, status, "%s: %s", name, body)
		fixture.requireContent(key, "content")

		get := fixture.newHTTPRequest(http.MethodGet, "/"+sigv4.EncodePath(key)+"?response-content-type=a%2Fb", "")
		get.Host = testBucket + "." + testDomain
		_, body = fixture.sendHTTPRequest(sign(get, testSecretKey, true))
		require.Equal(t, "content", body, name)

		_, body = fixture.sendHTTPRequest(
			sign(fixture.newHTTPRequest(http.MethodGet, "/bucket?prefix=a", ""), testSecretKey, false),
		)
		require.Contains(t, body, "<Size>7</Size>", name)
		_, body = fixture.sendHTTPRequest(
			sign(fixture.newHTTPRequest(http.MethodGet, "/bucket", ""), "other secret", false),
		)
		require.Contains(t, body, "SignatureDoesNotMatch", name)
	}
}

func TestVersion2URLAllowsOnlyWhatWasSigned(t *testing.T) {
	fixture := newOverwriteFixture(t)
	presign := func(lifetimeSeconds int64) *http.Request {
		request := fixture.newHTTPRequest(http.MethodPut, "/bucket/key", "new")
		return signer.PreSignV2(*request, testAccessKey, testSecretKey, lifetimeSeconds, false)
	}
	addParameter := func(parameter string) func(*http.Request) {
		return func(request *http.Request) { request.URL.RawQuery += "&" + parameter }
	}
	for name, change := range map[string]func(*http.Request){
		"method":              func(request *http.Request) { request.Method = http.MethodDelete },
		"key":                 func(request *http.Request) { request.URL.Path += "2" },
		"bucket in the host":  func(request *http.Request) { request.Host = "other." + testDomain },
		"header":              func(request *http.Request) { request.Header.Set(exchange.CopySourceHeader, "bucket/other") },
		"header in the query": addParameter(exchange.CopySourceHeader + "=" + url.QueryEscape("bucket/other")),
		"content type":        addParameter("content-type=text%2Fhtml"),
		"subresource":         addParameter("retention"),
		"expiry": func(request *http.Request) {
			request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "Expires=", "Expires=1", 1)
		},
		"expired": func(request *http.Request) { request.URL = presign(-5).URL },
	} {
		request := presign(60)
		change(request)
		status, body := fixture.sendHTTPRequest(request)
		require.Equal(t, http.StatusForbidden, status, "%s: %s", name, body)
	}
	fixture.requireContent("key", oldContent)
}

func TestVersion2RequestCannotBeReplayedWithAnotherDate(t *testing.T) {
	fixture := newOverwriteFixture(t)
	signedDate := time.Now().Add(-24 * time.Hour).UTC().Format(http.TimeFormat)
	request := fixture.newHTTPRequest(http.MethodGet, "/bucket/key", "")
	request.Header.Set("X-Amz-Date", signedDate)
	request = signer.SignV2(*request, testAccessKey, testSecretKey, false)
	_, body := fixture.sendHTTPRequest(request)
	require.Contains(t, body, "RequestTimeTooSkewed")

	request.URL.RawQuery = "X-Amz-Date=" + url.QueryEscape(signedDate)
	request.Header.Set("X-Amz-Date", time.Now().UTC().Format(http.TimeFormat))
	status, body := fixture.sendHTTPRequest(request)
	require.Equal(t, http.StatusBadRequest, status, body)
}

func TestVersion2URLCannotLoseItsVersion(t *testing.T) {
	fixture := newOverwriteFixture(t)
	presign := func(query string) *http.Request {
		request := fixture.newHTTPRequest(http.MethodGet, "/bucket/key?"+query, "")
		return signer.PreSignV2(*request, testAccessKey, testSecretKey, 60, false)
	}
	_, body := fixture.sendHTTPRequest(presign("response-content-disposition=a%26b"))
	require.Equal(t, oldContent, body)

	request := presign("response-content-disposition=a&versionId=other")
	query := request.URL.Query()
	query.Del("versionId")
	query.Set("response-content-disposition", "a&versionId=other")
	request.URL.RawQuery = query.Encode()
	status, body := fixture.sendHTTPRequest(request)
	require.Equal(t, http.StatusBadRequest, status, body)
}

func TestVersion2SignsEverySubresource(t *testing.T) {
	require.True(t, slices.IsSorted(sigv4.SignedSubresources))
	for _, route := range newRoutes(nil, nil) {
		if route.subresource != "" && route.subresource != "list-type" {
			require.Contains(t, sigv4.SignedSubresources, route.subresource)
		}
	}
}

// F776. Each request has the string to sign of an expired URL for the object own, of which the holder has chosen a
// file name or content type.
func TestVersion2LineBreakCannotMoveThePathOrExpiry(t *testing.T) {
	const expired, forged = "1000", "99999999999"
	fixture := newOverwriteFixture(t)
	for _, test := range []struct {
		method, path, stringToSign string
		query                      url.Values
	}{{
		http.MethodGet, "/bucket/key",
		"GET\n\n\n" + expired + "\n/bucket/own?response-content-disposition=\n" + forged + "\n/bucket/key",
		url.Values{"content-type": {"\n" + expired + "\n/bucket/own?response-content-disposition="}},
	}, {
		http.MethodGet, "/bucket/key",
		"GET\n\n\n" + expired + "\n/bucket/own?response-content-disposition=\n\n" + forged + "\n/bucket/key",
		url.Values{"content-md5": {"\n\n" + expired + "\n/bucket/own?response-content-disposition="}},
	}, {
		http.MethodPut, "/bucket/key",
		"PUT\n\n\n" + forged + "\n/bucket/key?acl=\n" + expired + "\n/bucket/own",
		url.Values{"acl": {"\n" + expired + "\n/bucket/own"}, "x-id": {"1"}},
	}} {
		mac := hmac.New(sha1.New, []byte(testSecretKey))
		_, _ = io.WriteString(mac, test.stringToSign)
		test.query.Set("Signature", base64.StdEncoding.EncodeToString(mac.Sum(nil)))
		test.query.Set("AWSAccessKeyId", testAccessKey)
		test.query.Set("Expires", forged)
		_, body := fixture.sendHTTPRequest(fixture.newHTTPRequest(test.method, test.path+"?"+test.query.Encode(), ""))
		assert.Contains(t, body, "contains a line break", test.stringToSign)
	}
}

// F1040.
func TestRepeatedHeaderHasOnlyTheEffectThatWasSigned(t *testing.T) {
	fixture := newOverwriteFixture(t)
	request := fixture.newHTTPRequest(http.MethodPut, "/bucket/key", "new")
	request.Header.Set("Content-Type", "image/png")
	request = signer.SignV2(*request, testAccessKey, testSecretKey, false)
	request.Header.Add("Content-Type", "text/html")
	status, body := fixture.sendHTTPRequest(request)
	assert.Equal(t, http.StatusForbidden, status, body)

	fixture.storeObject("own", "other content")
	fixture.storeObject("own,file", "signed content")
	request = fixture.newHTTPRequest(http.MethodPut, "/bucket/copy", "")
	request.Header.Set(exchange.CopySourceHeader, "bucket/own,file")
	request = signer.PreSignV4(*request, testAccessKey, testSecretKey, "", "us-east-1", 60)
	request.Header[http.CanonicalHeaderKey(exchange.CopySourceHeader)] = []string{"bucket/own", "file"}
	status, body = fixture.sendHTTPRequest(request)
	require.Equal(t, http.StatusOK, status, body)
	fixture.requireContent("copy", "signed content")
}

// F834. Like boto3, the test signs the request without its subresource.
func TestVersion2SignatureWithoutItsSubresourceNamesTheCause(t *testing.T) {
	fixture := newOverwriteFixture(t)
	request := signer.SignV2(*fixture.newHTTPRequest(http.MethodGet, "/bucket/key", ""), testAccessKey, testSecretKey, false)
	request.URL.RawQuery = "retention"
	status, body := fixture.sendHTTPRequest(request)
	require.Equal(t, http.StatusForbidden, status)
	require.Contains(t, body, "needs Signature Version 4")
}
