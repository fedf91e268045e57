package exchange

import (
	"net/netip"
	"regexp"
	"strings"
	"unicode/utf8"

	"restripe/internal/gateway/s3/apierror"
)

// The limits of S3.
const (
	MaxKeySize          = 1024
	MaxUserMetadataSize = 2 << 10
	MaxStoredHeaderSize = 8 << 10
	MaxPayloadSize      = 5 << 30
	MaxPartNumber       = 10_000
	MaxPageSize         = 1000
	// chargePerListedEntry is the memory for an entry of a listing: a key of MaxKeySize, fetched twice.
	chargePerListedEntry = 2 * MaxKeySize
)

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

// reservedNamePattern has the prefixes and suffixes that S3 reserves.
var reservedNamePattern = regexp.MustCompile(
	`^(xn--|sthree-|amzn-s3-demo-)|(-s3alias|--ol-s3|\.mrap|--x-s3|--table-s3)$`)

// RejectReservedBucketName applies only to a new bucket, because an earlier release has accepted these names.
func RejectReservedBucketName(name string) error {
	if affix := reservedNamePattern.FindString(name); affix != "" {
		return apierror.InvalidBucketName.Errorf("bucket name %q starts or ends with %q, which S3 reserves", name, affix)
	}
	return nil
}

// ValidateBucketName applies the naming rules of S3, except those of RejectReservedBucketName.
func ValidateBucketName(name string) error {
	if !bucketNamePattern.MatchString(name) {
		return apierror.InvalidBucketName.Errorf(
			"bucket name %q must have 3 to 63 lower-case letters, digits, periods or hyphens, "+
				"and start and end with a letter or digit",
			name,
		)
	}
	if strings.Contains(name, "..") || strings.Contains(name, ".-") || strings.Contains(name, "-.") {
		return apierror.InvalidBucketName.Errorf("bucket name %q has a period next to a period or hyphen", name)
	}
	if _, err := netip.ParseAddr(name); err == nil {
		return apierror.InvalidBucketName.Errorf("bucket name %q is an IP address", name)
	}
	return nil
}

func ValidateKey(key string) error {
	switch {
	case key == "":
		return apierror.InvalidArgument.Errorf("the key is empty")
	case len(key) > MaxKeySize:
		return apierror.KeyTooLong.Errorf("the key has %d bytes, above the maximum of %d", len(key), MaxKeySize)
	case !utf8.ValidString(key):
		return apierror.InvalidURI.Errorf("key %q is not valid UTF-8", key)
	}
	return nil
}

func ValidatePayloadSize(size int64) error {
	if size > MaxPayloadSize {
		return apierror.EntityTooLarge.Errorf(
			"the body has %d bytes, above the maximum of %d per request", size, int64(MaxPayloadSize))
	}
	return nil
}
