package s3

import (
	"regexp"
	"strconv"
	"strings"
	"time"

	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
)

// With these headers, PutObject, CompleteMultipartUpload and DeleteObject add a version that comes from another store.
const (
	OriginVersionHeader = "x-amz-restripe-version-id"
	// OriginTimeHeader is in RFC 3339.
	OriginTimeHeader = "x-amz-restripe-last-modified"
	OriginETagHeader = "x-amz-restripe-etag"
	// OriginPreviousHeader has the key's latest version as ID@UNIX_SECONDS. It is absent for a key without versions.
	OriginPreviousHeader = "x-amz-restripe-previous"

	// maxOriginSkew is how far the other store's clock may be ahead.
	maxOriginSkew = time.Hour
)

var (
	originRules = headerRules{
		OriginVersionHeader:  nil,
		OriginTimeHeader:     nil,
		OriginETagHeader:     nil,
		OriginPreviousHeader: nil,
	}
	originETagPattern = regexp.MustCompile(`^[A-Za-z0-9._+/=-]{1,128}$`)
)

// parseOrigin returns nil for an ordinary write.
func (call *call) parseOrigin(isDeleteMarker bool) (*metadata.Origin, error) {
	hasOrigin := false
	for name := range originRules {
		hasOrigin = hasOrigin || call.findHeader(name) != nil
	}
	if !hasOrigin {
		return nil, nil
	}
	if err := call.requireRight(access.Import); err != nil {
		return nil, err
	}
	origin := &metadata.Origin{}
	var err error
	if origin.VersionID, err = parseVersionID(call.header.Get(OriginVersionHeader)); err != nil {
		return nil, err
	}
	origin.ModifiedAt, err = time.Parse(time.RFC3339, call.header.Get(OriginTimeHeader))
	if err != nil || origin.ModifiedAt.Unix() < 0 || origin.ModifiedAt.Sub(call.now) > maxOriginSkew {
		return nil, apierror.InvalidArgument.Errorf("%s must be a time in RFC 3339, from 1970 until now",
			OriginTimeHeader)
	}
	origin.ModifiedAt = origin.ModifiedAt.UTC()
	if !isDeleteMarker {
		origin.ETag = call.header.Get(OriginETagHeader)
		if !originETagPattern.MatchString(origin.ETag) {
			return nil, apierror.InvalidArgument.Errorf("%s %q is not an ETag without quotes", OriginETagHeader,
				origin.ETag)
		}
	}
	origin.Previous, err = parseVersionStamp(call.header.Get(OriginPreviousHeader))
	return origin, err
}

func parseVersionStamp(text string) (stamp metadata.VersionStamp, err error) {
	if text == "" {
		return stamp, nil
	}
	id, seconds, _ := strings.Cut(text, "@")
	if stamp.UnixSeconds, err = strconv.ParseInt(seconds, 10, 64); err != nil {
		return stamp, apierror.InvalidArgument.Errorf("%s %q does not have the form ID@UNIX_SECONDS",
			OriginPreviousHeader, text)
	}
	stamp.ID, err = parseVersionID(id)
	return stamp, err
}
