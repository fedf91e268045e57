package sigv4

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/gateway/s3/apierror"
)

// The keys, requests and signatures are the examples of the Amazon S3 API reference.
const (
	exampleAccessKey  = "AKIAIOSFODNN7EXAMPLE"
	exampleCredential = exampleAccessKey + "/20130524/us-east-1/s3/aws4_request"
	exampleOrigin     = "https://examplebucket.s3.amazonaws.com"
	getSignature      = "f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"
	presignedTarget   = "/test.txt?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=" + exampleCredential +
		"&X-Amz-Date=20130524T000000Z&X-Amz-Expires=86400&X-Amz-SignedHeaders=host" +
		"&X-Amz-Signature=aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404"
)

var exampleTime = time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC)

type exampleKeyStore struct{}

func (exampleKeyStore) GetSecretKey(accessKey string) (string, error) {
	if accessKey != exampleAccessKey {
		return "", errkind.NotFound
	}
	return "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY", nil
}

func newExampleRequest(method, target, signedHeaders, signature string, headers map[string]string) *http.Request {
	request := httptest.NewRequest(method, exampleOrigin+target, nil)
	request.Header.Set("Authorization", algorithm+" Credential="+exampleCredential+",SignedHeaders="+signedHeaders+",Signature="+signature)
	request.Header.Set("X-Amz-Date", "20130524T000000Z")
	request.Header.Set(PayloadHashHeader, emptyDigest)
	for name, value := range headers {
		request.Header.Set(name, value)
	}
	return request
}

func newExampleGet() *http.Request {
	return newExampleRequest(http.MethodGet, "/test.txt", "host;range;x-amz-content-sha256;x-amz-date", getSignature,
		map[string]string{"Range": "bytes=0-9"})
}

func verifyExample(request *http.Request, age time.Duration) error {
	_, err := VerifyRequest(request, request.URL.Query(), exampleKeyStore{}, exampleTime.Add(age))
	return err
}

func TestDocumentedExamples(t *testing.T) {
	const signedHeaders = "host;x-amz-content-sha256;x-amz-date"
	for name, request := range map[string]*http.Request{
		"GetObject": newExampleGet(),
		"PutObject": newExampleRequest(http.MethodPut, "/test$file.text", "date;"+signedHeaders+";x-amz-storage-class",
			"98ad721746da40c64f1a55b78f14c238d841ea1380cd77a1b5971af0ece108bd", map[string]string{
				"Date": "Fri, 24 May 2013 00:00:00 GMT", "X-Amz-Storage-Class": "REDUCED_REDUNDANCY",
				PayloadHashHeader: "44ce7dd67c959e0d3524ffac1771dfbba87d2b6b4b4e99e42034a8b803f8b072",
			}),
		"subresource": newExampleRequest(http.MethodGet, "/?lifecycle", signedHeaders,
			"fea454ca298b7da1c68078a5d1bdbfbbe0d65c699e0f91ac7a200a0136783543", nil),
		"unsorted query": newExampleRequest(http.MethodGet, "/?prefix=J&max-keys=2", signedHeaders,
			"34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7", nil),
		"presigned URL": httptest.NewRequest(http.MethodGet, exampleOrigin+presignedTarget, nil),
	} {
		assert.NoError(t, verifyExample(request, 0), name)
	}
}

func TestModifiedRequestIsRejected(t *testing.T) {
	setHeader := func(name, value string) func(*http.Request) {
		return func(request *http.Request) { request.Header.Set(name, value) }
	}
	editAuthorization := func(old, replacement string) func(*http.Request) {
		return setHeader("Authorization", strings.Replace(newExampleGet().Header.Get("Authorization"), old, replacement, 1))
	}
	for name, test := range map[string]struct {
		modify   func(*http.Request)
		expected apierror.Code
	}{
		"method":            {func(request *http.Request) { request.Method = http.MethodDelete }, apierror.SignatureDoesNotMatch},
		"path":              {func(request *http.Request) { request.URL.Path = "//test.txt" }, apierror.SignatureDoesNotMatch},
		"query":             {func(request *http.Request) { request.URL.RawQuery = "acl" }, apierror.SignatureDoesNotMatch},
		"host":              {func(request *http.Request) { request.Host = "localhost" }, apierror.SignatureDoesNotMatch},
		"two mechanisms":    {func(request *http.Request) { request.URL.RawQuery = "X-Amz-Algorithm=x" }, apierror.InvalidArgument},
		"signed header":     {setHeader("Range", "bytes=0-10"), apierror.SignatureDoesNotMatch},
		"payload hash":      {setHeader(PayloadHashHeader, UnsignedPayload), apierror.SignatureDoesNotMatch},
		"no payload hash":   {setHeader(PayloadHashHeader, ""), apierror.InvalidRequest},
		"unsigned header":   {setHeader("X-Amz-Meta-Added", "1"), apierror.AccessDenied},
		"invalid date":      {setHeader("X-Amz-Date", "2013"), apierror.AccessDenied},
		"anonymous":         {setHeader("Authorization", ""), apierror.AccessDenied},
		"version 2":         {setHeader("Authorization", "AWS key:signature"), apierror.InvalidRequest},
		"access key":        {editAuthorization(exampleAccessKey, "other"), apierror.InvalidAccessKeyID},
		"region":            {editAuthorization("us-east-1", "eu-west-1"), apierror.SignatureDoesNotMatch},
		"signature prefix":  {editAuthorization(getSignature, getSignature[:32]), apierror.SignatureDoesNotMatch},
		"no signature":      {editAuthorization(getSignature, ""), apierror.AuthorizationHeaderMalformed},
		"service":           {editAuthorization("/s3/", "/sts/"), apierror.AuthorizationHeaderMalformed},
		"credential date":   {editAuthorization("20130524", "20130523"), apierror.AuthorizationHeaderMalformed},
		"host is unsigned":  {editAuthorization("host;", ""), apierror.AuthorizationHeaderMalformed},
		"upper-case header": {editAuthorization("range", "Range"), apierror.AuthorizationHeaderMalformed},
	} {
		request := newExampleGet()
		test.modify(request)
		assert.ErrorIs(t, verifyExample(request, 0), test.expected, name)
	}
}

func TestClockSkew(t *testing.T) {
	for _, sign := range []time.Duration{-1, 1} {
		assert.NoError(t, verifyExample(newExampleGet(), sign*15*time.Minute))
		assert.ErrorIs(t, verifyExample(newExampleGet(), sign*(15*time.Minute+time.Second)), apierror.RequestTimeTooSkewed)
	}
}

func TestPresignedExpiry(t *testing.T) {
	verifyExpiry := func(expirySeconds string, age time.Duration) error {
		return verifyExample(httptest.NewRequest(http.MethodGet, exampleOrigin+strings.Replace(presignedTarget, "86400", expirySeconds, 1), nil), age)
	}
	assert.NoError(t, verifyExpiry("86400", 24*time.Hour))
	assert.ErrorIs(t, verifyExpiry("86400", 24*time.Hour+time.Second), apierror.AccessDenied)
	assert.ErrorIs(t, verifyExpiry("86400", -time.Hour), apierror.AccessDenied)
	assert.ErrorIs(t, verifyExpiry("86401", 0), apierror.SignatureDoesNotMatch)
	assert.ErrorIs(t, verifyExpiry("604801", 0), apierror.AuthorizationQueryParametersError)
	assert.ErrorIs(t, verifyExpiry("-1", 0), apierror.AuthorizationQueryParametersError)
}

func TestPresignedURLDoesNotIgnorePayloadHash(t *testing.T) {
	request := httptest.NewRequest(http.MethodGet, exampleOrigin+presignedTarget, nil)
	request.Header.Set(PayloadHashHeader, emptyDigest)
	assert.ErrorIs(t, verifyExample(request, 0), apierror.SignatureDoesNotMatch)
}

func TestCanonicalForms(t *testing.T) {
	assert.Equal(t, "/a%20b%2B%252F//../~%2A%C3%A9", EncodePath("/a b+%2F//../~*é"))
	assert.Equal(t, "a=%2F%20&a-b=", formatCanonicalQuery(url.Values{"a-b": {""}, "a": {"/ "}}))
	request := &http.Request{Header: http.Header{"X-Amz-Meta-A": {"x   y\u00a0", "z"}}, TransferEncoding: []string{"chunked"}}
	assert.Equal(t, "x y\u00a0,z", formatCanonicalHeader(request, "x-amz-meta-a"))
	assert.Equal(t, "chunked", formatCanonicalHeader(request, "transfer-encoding"))
}

func FuzzAuthorization(f *testing.F) {
	f.Add(newExampleGet().Header.Get("Authorization"), "20130524T000000Z", "")
	f.Add(algorithm+" Credential=/,,=", "Fri, 24 May 2013 00:00:00 GMT", "a=b")
	f.Add("", "", strings.TrimPrefix(presignedTarget, "/test.txt?"))
	f.Fuzz(func(t *testing.T, header, date, rawQuery string) {
		request := newExampleGet()
		request.Header.Set("Authorization", header)
		request.Header.Set("X-Amz-Date", date)
		request.URL.RawQuery = rawQuery
		if err := verifyExample(request, 0); err != nil {
			var apiError *apierror.Error
			require.ErrorAs(t, err, &apiError)
			require.Less(t, apiError.Code.Status, http.StatusInternalServerError)
			return
		}
		require.Contains(t, header, getSignature)
		require.Equal(t, "20130524T000000Z", date)
	})
}
