package objectapi

import (
	"math"
	"net/http"
	"strconv"
	"strings"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
)

// parseRange returns nil unless header is one valid byte range. Like S3, the gateway answers any other Range
// header with the whole object and status 200.
func parseRange(header string) *metadata.ByteRange {
	specification, isByteRange := strings.CutPrefix(strings.ToLower(header), "bytes=")
	firstText, lastText, hasHyphen := strings.Cut(strings.TrimSpace(specification), "-")
	first, hasFirst := parsePosition(firstText)
	last, hasLast := parsePosition(lastText)
	switch {
	case !isByteRange || !hasHyphen:
		return nil
	case firstText == "" && hasLast:
		return &metadata.ByteRange{Last: last, IsSuffix: true}
	case hasFirst && lastText == "":
		return &metadata.ByteRange{First: first, Last: math.MaxInt64}
	case hasFirst && hasLast && first <= last:
		return &metadata.ByteRange{First: first, Last: last}
	default:
		return nil
	}
}

// parsePosition parses decimal digits, and saturates at math.MaxInt64.
func parsePosition(text string) (position int64, isValid bool) {
	if text == "" || strings.Trim(text, "0123456789") != "" {
		return 0, false
	}
	// The only possible error is an overflow, for which ParseInt returns the maximum.
	position, _ = strconv.ParseInt(text, 10, 64)
	return position, true
}

// parseSizeHeader returns nil if the header is absent.
func parseSizeHeader(header http.Header, name string) (*int64, error) {
	if len(header.Values(name)) == 0 {
		return nil, nil
	}
	size, isValid := parsePosition(header.Get(name))
	if !isValid {
		return nil, apierror.InvalidArgument.Errorf("%s %q is not a non-negative integer", name, header.Get(name))
	}
	return &size, nil
}
