package exchange

import (
	"slices"
	"strings"
)

// The names of the headers that S3 defines, in lower case.
const (
	ACLHeader               = "x-amz-acl"
	AmzPrefix               = "x-amz-"
	AttributeNamesHeader    = "x-amz-object-attributes"
	BucketLockHeader        = "x-amz-bucket-object-lock-enabled"
	BypassHeader            = "x-amz-bypass-governance-retention"
	ChecksumAlgorithmHeader = "x-amz-checksum-algorithm"
	ChecksumTypeHeader      = "x-amz-checksum-type"
	CopyConditionPrefix     = CopySourceHeader + "-"
	CopyRangeHeader         = "x-amz-copy-source-range"
	CopySourceHeader        = "x-amz-copy-source"
	DeleteMarkerHeader      = "x-amz-delete-marker"
	ExpectedOwnerHeader     = "x-amz-expected-bucket-owner"
	LegalHoldHeader         = "x-amz-object-lock-legal-hold"
	LockModeHeader          = "x-amz-object-lock-mode"
	MatchModifiedHeader     = "x-amz-if-match-last-modified-time"
	MatchSizeHeader         = "x-amz-if-match-size"
	MaxPartsHeader          = "x-amz-max-parts"
	MetadataDirectiveHeader = "x-amz-metadata-directive"
	ObjectSizeHeader        = "x-amz-mp-object-size"
	OwnershipHeader         = "x-amz-object-ownership"
	PartMarkerHeader        = "x-amz-part-number-marker"
	RetainUntilHeader       = "x-amz-object-lock-retain-until-date"
	SourceOwnerHeader       = "x-amz-source-expected-bucket-owner"
	StorageClassHeader      = "x-amz-storage-class"
	TaggingDirectiveHeader  = "x-amz-tagging-directive"
	TaggingHeader           = "x-amz-tagging"
	UserMetadataPrefix      = "x-amz-meta-"
	versionIDHeader         = "x-amz-version-id"
)

// StoreHeader, in the response to GetBucketVersioning, identifies this store to an import. A proxy may replace Server.
const StoreHeader = "x-amz-restripe-store"

// With these headers, PutObject, CompleteMultipartUpload and DeleteObject add a version that comes from another store.
const (
	OriginVersionHeader = "x-amz-restripe-version-id"
	// OriginTimeHeader is in RFC 3339.
	OriginTimeHeader = "x-amz-restripe-last-modified"
	OriginETagHeader = "x-amz-restripe-etag"
	// OriginPreviousHeader has the key's latest version as ID@UNIX_SECONDS. It is absent for a key without versions.
	OriginPreviousHeader = "x-amz-restripe-previous"
	// OriginRestoreHeader is "true" if the version may be one that the cluster has deleted.
	OriginRestoreHeader = "x-amz-restripe-restore-deleted"
)

// OriginHeaders lists those five.
var OriginHeaders = []string{
	OriginVersionHeader, OriginTimeHeader, OriginETagHeader, OriginPreviousHeader, OriginRestoreHeader,
}

// DefaultContentType is that of an object that was stored without one.
const DefaultContentType = "binary/octet-stream"

// RemoveTransportEncoding removes aws-chunked, which describes the request and not the object.
func RemoveTransportEncoding(contentEncoding string) string {
	encodings := slices.DeleteFunc(strings.Split(contentEncoding, ","), func(encoding string) bool {
		return strings.EqualFold(strings.TrimSpace(encoding), "aws-chunked")
	})
	return strings.TrimSpace(strings.Join(encodings, ","))
}
