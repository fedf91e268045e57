package s3

import (
	"crypto/md5"
	"encoding/base64"
	"maps"
	"net/http"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/httpconn"
)

func TestInvalidEncryptionHeadersChangeNothing(t *testing.T) {
	const prefix = "x-amz-server-side-encryption"
	newCustomerHeaders := func(keySize int, changes headers) headers {
		key := make([]byte, keySize)
		digest := md5.Sum(key)
		result := headers{
			prefix + "-customer-algorithm": "AES256", prefix + "-customer-key": base64.StdEncoding.EncodeToString(key),
			prefix + "-customer-key-md5": base64.StdEncoding.EncodeToString(digest[:]),
		}
		maps.Copy(result, changes)
		return result
	}
	fixture := newOverwriteFixture(t)
	for expectedMessage, refusal := range map[string]struct {
		code    apierror.Code
		headers headers
	}{
		"needs HTTPS":      {apierror.InvalidArgument, newCustomerHeaders(32, nil)},
		"form of 32 bytes": {apierror.InvalidArgument, newCustomerHeaders(16, nil)},
		"not the MD5 digest": {
			apierror.InvalidArgument, newCustomerHeaders(32, headers{prefix + "-customer-key-md5": "AAAA"}),
		},
		"expected AES256": {
			apierror.InvalidEncryptionAlgorithm, newCustomerHeaders(32, headers{prefix + "-customer-algorithm": "DES"}),
		},
		"needs all of the headers": {apierror.InvalidArgument, headers{prefix + "-customer-algorithm": "AES256"}},
		"is neither":               {apierror.InvalidArgument, headers{prefix: "aes:kms"}},
		"a KMS key ID needs": {
			apierror.InvalidArgument, headers{prefix: "AES256", prefix + "-aws-kms-key-id": "name"},
		},
		"JSON object":             {apierror.InvalidArgument, headers{prefix: "aws:kms", prefix + "-context": "AAAA"}},
		"dsse is not implemented": {apierror.NotImplemented, headers{prefix: "aws:kms:dsse"}},
		"manages no encryption":   {apierror.NotImplemented, headers{prefix: "AES256"}},
	} {
		for method, target := range map[string]string{
			http.MethodPut: "/bucket/key", http.MethodPost: "/bucket/key?uploads",
		} {
			response := fixture.sendRequest(rawRequest{method: method, target: target, headers: refusal.headers})
			require.Contains(t, response.requireCode(t, refusal.code), expectedMessage)
		}
	}
	algorithm := headers{prefix: "AES256"}
	fixture.requireError(apierror.InvalidArgument, rawRequest{
		method: http.MethodGet, target: "/bucket/key", headers: algorithm,
	})
	partTarget := fixture.createUpload("key") + "&partNumber=1"
	fixture.requireError(apierror.InvalidRequest, rawRequest{
		method: http.MethodPut, target: partTarget, headers: algorithm,
	})
	for _, request := range []rawRequest{
		{method: http.MethodDelete, target: "/bucket/key"}, {method: http.MethodPut, target: "/created"},
	} {
		request.headers = algorithm
		fixture.requireError(apierror.NotImplemented, request)
	}
}

func TestOnlyATrustedProxyDeclaresTLS(t *testing.T) {
	proxies := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	for _, test := range []struct {
		peer, protocol string
		expected       bool
	}{
		{"10.0.0.1:1", "https", true}, {"10.0.0.1:1", "http", false}, {"10.0.0.1:1", "", false},
		{"192.0.2.1:1", "https", false},
	} {
		request := &http.Request{RemoteAddr: test.peer, Header: http.Header{"X-Forwarded-Proto": {test.protocol}}}
		require.Equal(t, test.expected, httpconn.IsSecureRequest(request, proxies), "%+v", test)
		require.False(t, httpconn.IsSecureRequest(request, nil))
	}
}
