package s3

import (
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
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
