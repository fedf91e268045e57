package s3

import (
	"net/url"
	"strings"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/sigv4"
)

// parseAddress sets bucket and key. A host name BUCKET.domain names the bucket. With any other host name the
// first path component does, and a slash after it is optional.
func (call *call) parseAddress(domain string) (scope, error) {
	path, isAbsolute := strings.CutPrefix(call.request.URL.Path, "/")
	if !isAbsolute {
		return "", apierror.InvalidURI.Errorf("path %q does not start with a slash", path)
	}
	switch bucket, isVirtualHost := findHostBucket(call.request.Host, domain); {
	case isVirtualHost:
		call.bucket, call.key = bucket, path
	case path == "":
		return serviceScope, nil
	default:
		call.bucket, call.key, _ = strings.Cut(path, "/")
	}
	if err := ValidateBucketName(call.bucket); err != nil || call.key == "" {
		return bucketScope, err
	}
	return objectScope, validateKey(call.key)
}

func findHostBucket(host, domain string) (bucket string, isVirtualHost bool) {
	hostName := strings.TrimSuffix(strings.ToLower((&url.URL{Host: host}).Hostname()), ".")
	bucket, isVirtualHost = strings.CutSuffix(hostName, "."+domain)
	if !isVirtualHost || domain == "" {
		return "", false
	}
	return bucket, true
}

// getRequestURL returns the URL of the request without its query.
func (call *call) getRequestURL() string {
	scheme := "http://"
	if call.request.TLS != nil {
		scheme = "https://"
	}
	return scheme + call.request.Host + sigv4.EncodePath(call.request.URL.Path)
}
