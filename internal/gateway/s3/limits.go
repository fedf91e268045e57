package s3

import (
	"net/netip"
	"regexp"
	"strings"
	"unicode/utf8"

	"restripe/internal/gateway/s3/apierror"
)

const (
	maxKeySize           = 1024
	maxUserMetadataSize  = 2 << 10
	maxStoredHeaderSize  = 8 << 10
	maxRequestHeaderSize = 64 << 10
	maxPayloadSize       = 5 << 30
	maxPartNumber        = 10_000
	maxPageSize          = 1000
	maxDeleteKeyCount    = 1000
	// maxRequestFieldCount admits maxStoredHeaderSize bytes of the shortest user metadata.
	maxRequestFieldCount = 1000
	// maxDocumentSize admits maxDeleteKeyCount keys of maxKeySize in which every byte is escaped.
	maxDocumentSize = 8 << 20
	// maxDocumentTagCount admits maxPartNumber parts, and bounds the memory of a decoded document.
	maxDocumentTagCount = 16 * maxPartNumber
)

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

// ValidateBucketName applies the naming rules of S3.
func ValidateBucketName(name string) error {
	if !bucketNamePattern.MatchString(name) {
		return apierror.InvalidBucketName.Errorf(
			"bucket name %q must have 3 to 63 lower-case letters, digits, periods or hyphens, and start and end with a letter or digit", name)
	}
	if strings.Contains(name, "..") || strings.Contains(name, ".-") || strings.Contains(name, "-.") {
		return apierror.InvalidBucketName.Errorf("bucket name %q has a period next to a period or hyphen", name)
	}
	if _, err := netip.ParseAddr(name); err == nil {
		return apierror.InvalidBucketName.Errorf("bucket name %q is an IP address", name)
	}
	return nil
}

func validateKey(key string) error {
	switch {
	case key == "":
		return apierror.InvalidArgument.Errorf("the key is empty")
	case len(key) > maxKeySize:
		return apierror.KeyTooLong.Errorf("the key has %d bytes, above the maximum of %d", len(key), maxKeySize)
	case !utf8.ValidString(key):
		return apierror.InvalidURI.Errorf("key %q is not valid UTF-8", key)
	}
	return nil
}

func validatePayloadSize(size int64) error {
	if size > maxPayloadSize {
		return apierror.EntityTooLarge.Errorf("the body has %d bytes, above the maximum of %d per request", size, int64(maxPayloadSize))
	}
	return nil
}
