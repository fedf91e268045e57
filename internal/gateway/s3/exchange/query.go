package exchange

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/sigv4"
	"restripe/internal/metadata"
)

// parseQuery returns parameters that have one value each, in valid UTF-8.
func parseQuery(rawQuery string) (url.Values, error) {
	query, err := url.ParseQuery(strings.ReplaceAll(rawQuery, ";", "%3B"))
	if err != nil {
		return nil, apierror.InvalidURI.Errorf("cannot parse the query string: %v", err)
	}
	for name, values := range query {
		if len(values) > 1 {
			return nil, apierror.InvalidArgument.Errorf("query parameter %q has %d values", name, len(values))
		}
		if !utf8.ValidString(values[0]) {
			return nil, apierror.InvalidArgument.Errorf("query parameter %q is not valid UTF-8", name)
		}
	}
	return query, nil
}

// MergeQueryHeaders removes the x-amz-* parameters from query, and returns header with those added that are
// not authorization. SDKs move such headers into the query when they presign a URL.
//
// A repeated header becomes the one value that its signature covers. "a,b" and the pair "a" and "b" have the same
// signature, so they must have the same effect.
func MergeQueryHeaders(header http.Header, query url.Values) http.Header {
	removePlaceholderChecksum(query)
	header = header.Clone()
	for name, values := range header {
		if len(values) > 1 {
			header[name] = []string{strings.Join(values, ",")}
		}
	}
	for name, values := range query {
		if !strings.HasPrefix(strings.ToLower(name), AmzPrefix) || !httpguts.ValidHeaderFieldName(name) {
			continue
		}
		if !slices.Contains(sigv4.QueryParameters, name) {
			header.Set(name, values[0])
		}
		delete(query, name)
	}
	return header
}

// removePlaceholderChecksum removes the CRC32 of zero bytes that the AWS SDK for JavaScript adds by default when it
// presigns an upload, whose body it does not know. Any other checksum in the query is verified.
func removePlaceholderChecksum(query url.Values) {
	const valueParameter, algorithmParameter = "x-amz-checksum-crc32", "x-amz-sdk-checksum-algorithm"
	if query.Get(valueParameter) == "AAAAAA==" && query.Get(algorithmParameter) == "CRC32" {
		query.Del(valueParameter)
		query.Del(algorithmParameter)
	}
}

// ParseCount returns a non-negative integer parameter, or defaultValue if it is absent or empty.
func (request *Request) ParseCount(name string, defaultValue int) (int, error) {
	return ParseCount(name, request.Query.Get(name), defaultValue)
}

func ParseCount(name, text string, defaultValue int) (int, error) {
	if text == "" {
		return defaultValue, nil
	}
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, apierror.InvalidArgument.Errorf("%s %q is not an integer from 0 to 2147483647", name, text)
	}
	return int(count), nil
}

// ParsePageSize returns a page size parameter, capped at MaxPageSize.
func (request *Request) ParsePageSize(name string) (int, error) {
	size, err := request.ParseCount(name, MaxPageSize)
	return min(size, MaxPageSize), err
}

func ParseVersionID(text string) (metadata.VersionID, error) {
	id, err := metadata.ParseVersionID(text)
	if err != nil {
		return "", apierror.InvalidArgument.Errorf("%v", err)
	}
	return id, nil
}

// ParseVersionParameter returns the versionId parameter, or "" if query has none.
func ParseVersionParameter(query url.Values) (metadata.VersionID, error) {
	if !query.Has("versionId") {
		return "", nil
	}
	return ParseVersionID(query.Get("versionId"))
}
