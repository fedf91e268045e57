package sigv4

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// EncodePath percent-encodes every byte except the unreserved characters of RFC 3986 and the slash.
func EncodePath(path string) string {
	return strings.ReplaceAll(encodeComponent(path), "%2F", "/")
}

func encodeComponent(text string) string {
	return strings.ReplaceAll(url.QueryEscape(text), "+", "%20")
}

func hashCanonicalRequest(request *http.Request, encodedPath string, query url.Values, claims authorization) string {
	lines := []string{request.Method, encodedPath, formatCanonicalQuery(query)}
	for _, name := range claims.signedHeaders {
		lines = append(lines, name+":"+formatCanonicalHeader(request, name))
	}
	lines = append(lines, "", strings.Join(claims.signedHeaders, ";"), claims.payloadHash)
	digest := sha256.Sum256([]byte(strings.Join(lines, "\n")))
	return hex.EncodeToString(digest[:])
}

func formatCanonicalQuery(query url.Values) string {
	encoded := map[string][]string{}
	for name, values := range query {
		for _, value := range values {
			encodedName := encodeComponent(name)
			encoded[encodedName] = append(encoded[encodedName], encodeComponent(value))
		}
	}
	delete(encoded, signatureParameter)
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(encoded)) {
		slices.Sort(encoded[name])
		for _, value := range encoded[name] {
			pairs = append(pairs, name+"="+value)
		}
	}
	return strings.Join(pairs, "&")
}

// consumedHeaderValues holds the only value that a signed header can have had if a proxy or net/http has removed it.
var consumedHeaderValues = map[string]string{"expect": "100-continue", "transfer-encoding": "chunked"}

func formatCanonicalHeader(request *http.Request, name string) string {
	if name == "host" {
		return request.Host
	}
	values := request.Header.Values(name)
	if len(values) == 0 {
		return consumedHeaderValues[name]
	}
	value := strings.Join(values, ",")
	return strings.Join(strings.FieldsFunc(value, func(r rune) bool { return r == ' ' || r == '\t' }), " ")
}
