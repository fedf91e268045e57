package exchange

import (
	"cmp"
	"net/url"
	"strings"

	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/sigv4"
)

// ParseAddress sets bucket and key. A host name BUCKET.domain names the bucket. With any other host name the
// first path component does, and a slash after it is optional.
func (request *Request) ParseAddress(domain string) (Scope, error) {
	path, isAbsolute := strings.CutPrefix(request.HTTP.URL.Path, "/")
	if !isAbsolute {
		return "", apierror.InvalidURI.Errorf("path %q does not start with a slash", path)
	}
	switch bucket, isVirtualHost := FindHostBucket(request.HTTP.Host, domain); {
	case isVirtualHost:
		request.Bucket, request.Key = bucket, path
	case path == "":
		return ServiceScope, nil
	default:
		request.Bucket, request.Key, _ = strings.Cut(path, "/")
	}
	if err := ValidateBucketName(request.Bucket); err != nil || request.Key == "" {
		return BucketScope, err
	}
	return ObjectScope, ValidateKey(request.Key)
}

func FindHostBucket(host, domain string) (bucket string, isVirtualHost bool) {
	hostName := strings.TrimSuffix(strings.ToLower((&url.URL{Host: host}).Hostname()), ".")
	bucket, isVirtualHost = strings.CutSuffix(hostName, "."+domain)
	if !isVirtualHost || domain == "" {
		return "", false
	}
	return bucket, true
}

// GetURL returns the URL of the request without its query.
func (request *Request) GetURL() string {
	scheme := "http://"
	if request.HTTP.TLS != nil {
		scheme = "https://"
	}
	return scheme + request.HTTP.Host + sigv4.EncodePath(request.HTTP.URL.Path)
}

// ParseCopySource parses the value of CopySourceHeader: a URL-encoded [/]BUCKET/KEY[?versionId=ID]. A plus sign stands
// for a space, as in a query. Trying it as a plus sign too could copy another object.
func ParseCopySource(value string) (source object.GetRequest, err error) {
	encodedPath, rawQuery, _ := strings.Cut(value, "?")
	path, pathErr := url.QueryUnescape(encodedPath)
	query, queryErr := parseQuery(rawQuery)
	source.Bucket, source.Key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if pathErr != nil || queryErr != nil || source.Key == "" || len(query) > 1 ||
		len(query) == 1 && !query.Has("versionId") {
		return source, apierror.InvalidArgument.Errorf(
			"%s %q is not a URL-encoded BUCKET/KEY with an optional ?versionId=ID", CopySourceHeader, value)
	}
	source.VersionID, err = ParseVersionParameter(query)
	return source, cmp.Or(err, ValidateBucketName(source.Bucket), ValidateKey(source.Key))
}

// Scope is the kind of resource that a path names.
type Scope string

// The scopes, as error messages name them.
const (
	ServiceScope Scope = "the service"
	BucketScope  Scope = "a bucket"
	ObjectScope  Scope = "an object"
)
