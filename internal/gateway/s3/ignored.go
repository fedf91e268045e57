package s3

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"restripe/internal/gateway/s3/exchange"
)

// Clients send headers and query parameters for which an operation has no use. This file decides which of those cannot
// change the stored data, its protection or the meaning of the response. They are removed before the operation runs.

// customParameterPrefix starts the query parameters that S3 ignores in every operation, such as the x-id of some SDKs.
const customParameterPrefix = "x-"

var (
	// selectorParameters select an operation or its target, even with an empty value.
	selectorParameters = append(listSubresources(), "versionId", "partNumber",
		"accelerate", "analytics", "events", "intelligent-tiering", "inventory", "logging", "metrics", "notification",
		"requestPayment", "restore", "select", "session", "torrent")
	// cursorParameters continue a listing. A client whose cursor is ignored would receive the first page forever.
	cursorParameters = []string{
		"marker", "continuation-token", "start-after", "key-marker", "version-id-marker", "upload-id-marker",
		"part-number-marker",
	}

	// ineffectiveHeaderRules has the headers that only other operations read, and the values that request what is always
	// the case.
	ineffectiveHeaderRules = mergeRules(aclRules, headerRules{
		exchange.StorageClassHeader: exchange.StorageClasses, exchange.MetadataDirectiveHeader: nil,
		exchange.TaggingDirectiveHeader: nil, exchange.BypassHeader: nil,
		"x-amz-checksum-mode": nil, "x-amz-sdk-checksum-algorithm": nil, "x-amz-bucket-object-lock-token": nil,
		"x-amz-server-side-encryption-bucket-key-enabled": {"false"}, "x-amz-cf-id": nil, "x-amz-request-id": nil,
	})
	// descriptionRules has the headers that some clients repeat in each request for an object. They apply only when it or
	// its upload is created.
	descriptionRules = headerRules{exchange.UserMetadataPrefix: nil, exchange.TaggingHeader: nil}
)

func listSubresources() (names []string) {
	for _, route := range newRoutes(nil, nil) {
		names = append(names, route.subresource)
	}
	return names
}

func (route *route) isRead() bool {
	return route.method == http.MethodGet || route.method == http.MethodHead
}

// canIgnoreParameter applies to a parameter that route does not implement.
func (route *route) canIgnoreParameter(name, value string) bool {
	switch {
	case strings.HasPrefix(name, customParameterPrefix):
		return true
	case !route.isRead() || containsFold(selectorParameters, name):
		return false
	case slices.Contains(cursorParameters, name):
		return value == ""
	}
	// An unknown name without a value may be the subresource of an operation that is not implemented.
	return value != "" || route.subresource != "" || slices.Contains(listParameters, name)
}

// isConditionHeader takes a name in lower case.
func isConditionHeader(name string) bool {
	return strings.HasPrefix(name, "if-") || strings.HasPrefix(name, exchange.AmzPrefix+"if-")
}

// isEmptyValueSignificant reports whether an empty header differs from an absent one. Without an empty condition, copy
// source or checksum, a write would succeed that the client meant to restrict.
func isEmptyValueSignificant(name string) bool {
	_, isChecksum := checksumRules[name]
	return isChecksum || isConditionHeader(name) || strings.HasPrefix(name, exchange.CopySourceHeader) ||
		strings.HasPrefix(name, exchange.UserMetadataPrefix)
}

// canIgnoreHeader applies to a restricted header, whose name is in lower case.
func (route *route) canIgnoreHeader(name, value string) bool {
	switch {
	case route.headers.allowsHeader(name, value):
		return false
	case value == "" && !isEmptyValueSignificant(name):
		return true
	case ineffectiveHeaderRules.allowsHeader(name, value):
		return true
	case route.isRead() && isConditionHeader(name):
		// The full response is always a valid answer to a cache's revalidation.
		return name == "if-none-match" || name == "if-modified-since" || name == "if-range"
	case route.isRead():
		return !strings.HasPrefix(name, exchange.AmzPrefix+"server-side-encryption") &&
			name != exchange.AmzPrefix+"security-token"
	case route.method == http.MethodDelete:
		return descriptionRules.allowsHeader(name, value) || payloadRules.allowsHeader(name, value)
	}
	return route.subresource == "uploadId" && descriptionRules.allowsHeader(name, value)
}

// removeIgnoredInput leaves in the header and query of request only what route implements, and what it must refuse.
func (route *route) removeIgnoredInput(request *exchange.Request) {
	maps.DeleteFunc(request.Query, func(name string, _ []string) bool { return !route.hasParameter(name) })
	maps.DeleteFunc(request.Header, func(name string, values []string) bool {
		name = strings.ToLower(name)
		return isRestrictedHeader(name) && route.canIgnoreHeader(name, strings.Join(values, ","))
	})
}
