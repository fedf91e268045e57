package objectapi

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"restripe/internal/base/codec"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/timestamp"
	"restripe/internal/gateway/s3/xmldoc"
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

// validateCopyConditions refuses the source conditions that checkReadConditions would ignore, because the write would
// go ahead.
func validateCopyConditions(request *exchange.Request) error {
	for _, suffix := range []string{"if-modified-since", "if-unmodified-since"} {
		name := exchange.CopyConditionPrefix + suffix
		if _, isValid := parseTimeHeader(request.Header, name); !isValid && request.FindHeader(name) != nil {
			return apierror.InvalidArgument.Errorf("%s %q is not an HTTP or ISO 8601 date", name, *request.FindHeader(name))
		}
	}
	for _, suffix := range []string{"if-match", "if-none-match"} {
		name := exchange.CopyConditionPrefix + suffix
		if etags := request.FindHeader(name); etags != nil && exchange.UnquoteETag(*etags) == "" {
			return apierror.InvalidArgument.Errorf("the ETag in %s is empty", name)
		}
	}
	return nil
}

// getUnmodifiedSince returns zero if that header is absent or invalid, or if If-Match overrides it.
func getUnmodifiedSince(header http.Header, prefix string) time.Time {
	if limit, isValid := parseTimeHeader(
		header, prefix+"If-Unmodified-Since",
	); isValid &&
		len(header.Values(prefix+"If-Match")) == 0 {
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
		return apierror.PreconditionFailed.Errorf(
			"the object was modified at %s, after If-Unmodified-Since", xmldoc.FormatTimestamp(modifiedAt))
	}
	if etags := header.Values(prefix + "If-None-Match"); len(etags) > 0 {
		if matchETag(etags, version.ETag, true) {
			return apierror.NotModified.Errorf("If-None-Match matches ETag %s", version.ETag)
		}
	} else if limit, isValid := parseTimeHeader(header, prefix+"If-Modified-Since"); isValid && !modifiedAt.After(limit) {
		return apierror.NotModified.Errorf(
			"the object was modified at %s, not after If-Modified-Since", xmldoc.FormatTimestamp(modifiedAt))
	}
	return nil
}

// matchIfRange reports whether the value of If-Range is the strong ETag or the exact modification time of version.
func matchIfRange(value string, version metadata.Object) bool {
	if modifiedAt, isTime := parseConditionTime(value); isTime {
		return modifiedAt.Equal(version.ModifiedAt.Truncate(time.Second))
	}
	return exchange.UnquoteETag(value) == version.ETag
}

func matchETag(headerValues []string, etag string, allowWeak bool) bool {
	for candidate := range strings.SplitSeq(strings.Join(headerValues, ","), ",") {
		candidate = strings.TrimSpace(candidate)
		if allowWeak {
			candidate = strings.TrimPrefix(candidate, "W/")
		}
		if candidate == "*" || exchange.UnquoteETag(candidate) == etag {
			return true
		}
	}
	return false
}

// parseWriteCondition requires the read right for a condition that names an ETag, since the outcome discloses it.
func parseWriteCondition(request *exchange.Request) (condition metadata.WriteCondition, err error) {
	if values := request.Header.Values("If-Match"); len(values) > 0 {
		if condition.IfMatch, err = parseRequiredETag(strings.Join(values, ",")); err != nil {
			return condition, err
		}
	}
	if values := request.Header.Values("If-None-Match"); len(values) > 0 {
		condition.IfNoneMatch, err = parseRequiredETag(strings.TrimPrefix(strings.Join(values, ","), "W/"))
		if condition.IfNoneMatch == "*" {
			condition.IfAbsent, condition.IfNoneMatch = true, ""
		}
	}
	if err == nil && (isExplicitETag(condition.IfMatch) || isExplicitETag(condition.IfNoneMatch)) {
		err = request.RequireRight(access.Read)
	}
	if err == nil {
		condition.Origin, err = parseOrigin(request, false)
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
	etag := exchange.UnquoteETag(value)
	if etag == "" {
		return "", apierror.InvalidArgument.Errorf("the ETag in the condition is empty")
	}
	return etag, validateHeaderValue("the condition", value)
}

// maxOriginSkew is how far the other store's clock may be ahead.
const maxOriginSkew = time.Hour

var originETagPattern = regexp.MustCompile(`^[A-Za-z0-9._+/=-]{1,128}$`)

// parseOrigin returns nil for an ordinary write.
func parseOrigin(request *exchange.Request, isDeleteMarker bool) (*metadata.Origin, error) {
	hasOrigin := false
	for _, name := range exchange.OriginHeaders {
		hasOrigin = hasOrigin || request.FindHeader(name) != nil
	}
	if !hasOrigin {
		return nil, nil
	}
	if err := request.RequireRight(access.Import); err != nil {
		return nil, err
	}
	origin := &metadata.Origin{MayRestoreDeleted: request.Header.Get(exchange.OriginRestoreHeader) == "true"}
	var err error
	if origin.VersionID, err = exchange.ParseVersionID(request.Header.Get(exchange.OriginVersionHeader)); err != nil {
		return nil, err
	}
	origin.ModifiedAt, err = time.Parse(time.RFC3339, request.Header.Get(exchange.OriginTimeHeader))
	if err != nil || origin.ModifiedAt.Unix() < 0 || origin.ModifiedAt.Sub(request.Caller.GetTime()) > maxOriginSkew {
		return nil, apierror.InvalidArgument.Errorf("%s must be a time in RFC 3339, from 1970 until now",
			exchange.OriginTimeHeader)
	}
	origin.ModifiedAt = origin.ModifiedAt.UTC()
	if !isDeleteMarker {
		origin.ETag = request.Header.Get(exchange.OriginETagHeader)
		if !originETagPattern.MatchString(origin.ETag) {
			return nil, apierror.InvalidArgument.Errorf("%s %q is not an ETag without quotes", exchange.OriginETagHeader,
				origin.ETag)
		}
	}
	origin.Previous, err = parseVersionStamp(request.Header.Get(exchange.OriginPreviousHeader))
	return origin, err
}

func parseVersionStamp(text string) (stamp metadata.VersionStamp, err error) {
	if text == "" {
		return stamp, nil
	}
	id, seconds, _ := strings.Cut(text, "@")
	if stamp.UnixSeconds, err = strconv.ParseInt(seconds, 10, 64); err != nil {
		return stamp, apierror.InvalidArgument.Errorf("%s %q does not have the form ID@UNIX_SECONDS",
			exchange.OriginPreviousHeader, text)
	}
	stamp.ID, err = exchange.ParseVersionID(id)
	return stamp, err
}
