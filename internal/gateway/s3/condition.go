package s3

import (
	"net/http"
	"strings"
	"time"

	"restripe/internal/base/codec"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/timestamp"
	"restripe/internal/metadata"
)

// parseConditionTime returns a time in UTC that is not zero and that a message to a tablet can hold.
func parseConditionTime(text string) (parsed time.Time, isValid bool) {
	parsed, isValid = timestamp.ParseTime(text)
	return parsed, isValid && !parsed.IsZero() && codec.CanEncodeTime(parsed)
}

// parseTimeHeader is parseConditionTime for a header that may be absent.
func parseTimeHeader(header http.Header, name string) (parsed time.Time, isValid bool) {
	if values := header.Values(name); len(values) == 1 {
		return parseConditionTime(values[0])
	}
	return time.Time{}, false
}

// validateCopyConditions refuses the source conditions that checkReadConditions would ignore, because the write would go ahead.
func (call *call) validateCopyConditions() error {
	for _, name := range []string{copyConditionPrefix + "if-modified-since", copyConditionPrefix + "if-unmodified-since"} {
		if _, isValid := parseTimeHeader(call.header, name); !isValid && call.findHeader(name) != nil {
			return apierror.InvalidArgument.Errorf("%s %q is not an HTTP or ISO 8601 date", name, *call.findHeader(name))
		}
	}
	for _, name := range []string{copyConditionPrefix + "if-match", copyConditionPrefix + "if-none-match"} {
		if etags := call.findHeader(name); etags != nil && unquoteETag(*etags) == "" {
			return apierror.InvalidArgument.Errorf("the ETag in %s is empty", name)
		}
	}
	return nil
}

// getUnmodifiedSince returns zero if that header is absent or invalid, or if If-Match overrides it.
func getUnmodifiedSince(header http.Header, prefix string) time.Time {
	if limit, isValid := parseTimeHeader(header, prefix+"If-Unmodified-Since"); isValid && len(header.Values(prefix+"If-Match")) == 0 {
		return limit
	}
	return time.Time{}
}

// checkReadConditions evaluates the four conditional headers in the order of RFC 9110, section 13.2.2.
// Their names start with prefix. A date that does not parse is ignored.
func checkReadConditions(header http.Header, prefix string, version metadata.Object) error {
	modifiedAt := version.ModifiedAt.Truncate(time.Second)
	if etags := header.Values(prefix + "If-Match"); len(etags) > 0 {
		if !matchETag(etags, version.ETag, false) {
			return apierror.PreconditionFailed.Errorf("If-Match %q does not match ETag %s", etags, version.ETag)
		}
	} else if limit := getUnmodifiedSince(header, prefix); !limit.IsZero() && modifiedAt.After(limit) {
		return apierror.PreconditionFailed.Errorf("the object was modified at %s, after If-Unmodified-Since", formatTimestamp(modifiedAt))
	}
	if etags := header.Values(prefix + "If-None-Match"); len(etags) > 0 {
		if matchETag(etags, version.ETag, true) {
			return apierror.NotModified.Errorf("If-None-Match matches ETag %s", version.ETag)
		}
	} else if limit, isValid := parseTimeHeader(header, prefix+"If-Modified-Since"); isValid && !modifiedAt.After(limit) {
		return apierror.NotModified.Errorf("the object was modified at %s, not after If-Modified-Since", formatTimestamp(modifiedAt))
	}
	return nil
}

// matchIfRange reports whether the value of If-Range is the strong ETag or the exact modification time of version.
func matchIfRange(value string, version metadata.Object) bool {
	if modifiedAt, isTime := parseConditionTime(value); isTime {
		return modifiedAt.Equal(version.ModifiedAt.Truncate(time.Second))
	}
	return unquoteETag(value) == version.ETag
}

func matchETag(headerValues []string, etag string, allowWeak bool) bool {
	for candidate := range strings.SplitSeq(strings.Join(headerValues, ","), ",") {
		if candidate = strings.TrimSpace(candidate); allowWeak {
			candidate = strings.TrimPrefix(candidate, "W/")
		}
		if candidate == "*" || unquoteETag(candidate) == etag {
			return true
		}
	}
	return false
}

// parseWriteCondition requires the read right for a condition that names an ETag, since the outcome discloses it.
func (call *call) parseWriteCondition() (condition metadata.WriteCondition, err error) {
	if values := call.header.Values("If-Match"); len(values) > 0 {
		if condition.IfMatch, err = parseRequiredETag(strings.Join(values, ",")); err != nil {
			return condition, err
		}
	}
	if values := call.header.Values("If-None-Match"); len(values) > 0 {
		if condition.IfNoneMatch, err = parseRequiredETag(strings.TrimPrefix(strings.Join(values, ","), "W/")); condition.IfNoneMatch == "*" {
			condition.IfAbsent, condition.IfNoneMatch = true, ""
		}
	}
	if err == nil && (isExplicitETag(condition.IfMatch) || isExplicitETag(condition.IfNoneMatch)) {
		err = call.requireRight(access.Read)
	}
	if err == nil {
		condition.Origin, err = call.parseOrigin(false)
	}
	return condition, err
}

func isExplicitETag(etag string) bool { return etag != "" && etag != "*" }

// parseRequiredETag parses the If-Match or If-None-Match value of a write or deletion.
func parseRequiredETag(value string) (string, error) {
	if strings.Contains(value, ",") {
		return "", apierror.NotImplemented.Errorf("ETag list %q is not implemented for writes; send one ETag or *", value)
	}
	// An empty ETag would make the write unconditional.
	etag := unquoteETag(value)
	if etag == "" {
		return "", apierror.InvalidArgument.Errorf("the ETag in the condition is empty")
	}
	return etag, validateHeaderValue("the condition", value)
}
