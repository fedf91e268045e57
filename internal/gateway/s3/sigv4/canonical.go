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

func formatCanonicalHeader(request *http.Request, name string) string {
	// net/http moves these two out of the header map.
	switch name {
	case "host":
		return request.Host
	case "transfer-encoding":
		return strings.Join(request.TransferEncoding, ",")
	}
	value := strings.Join(request.Header.Values(name), ",")
	return strings.Join(strings.FieldsFunc(value, func(r rune) bool { return r == ' ' || r == '\t' }), " ")
}
