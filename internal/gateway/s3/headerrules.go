package s3

import (
	"maps"
	"slices"
	"strings"

	"restripe/internal/base/checksum"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/bucketapi"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/payload"
	"restripe/internal/gateway/s3/sse"
)

// headerRules maps the lower-case name of each restricted header that an operation implements to the values
// that it implements. A nil list allows any value. The key UserMetadataPrefix stands for all user metadata.
type headerRules map[string][]string

var (
	// unrestrictedHeaders have the same effect, if any, on every operation.
	unrestrictedHeaders = []string{
		"x-amz-date", "x-amz-content-sha256", "x-amz-user-agent", "x-amz-api-version", "x-amz-te",
		"x-amz-request-payer", exchange.ExpectedOwnerHeader,
	}

	checksumRules     = newChecksumRules()
	checksumTypeRules = headerRules{
		exchange.ChecksumAlgorithmHeader: checksum.Algorithms,
		exchange.ChecksumTypeHeader:      {"COMPOSITE", "FULL_OBJECT"},
	}
	payloadRules = mergeRules(checksumRules, checksumTypeRules, headerRules{
		"x-amz-decoded-content-length": nil, "x-amz-trailer": nil, "x-amz-sdk-checksum-algorithm": checksum.Algorithms,
	})
	aclRules    = headerRules{exchange.ACLHeader: {"private", "bucket-owner-full-control", "bucket-owner-read"}}
	bucketRules = mergeRules(aclRules, headerRules{
		exchange.BucketLockHeader: {"true", "false"}, exchange.OwnershipHeader: bucketapi.Ownerships,
		"x-amz-bucket-namespace": {"global"},
	})
	attributeRules = mergeRules(aclRules, encryptionRules, headerRules{
		exchange.TaggingHeader: nil, exchange.LockModeHeader: nil, exchange.RetainUntilHeader: nil,
		exchange.LegalHoldHeader: nil, exchange.UserMetadataPrefix: nil, exchange.StorageClassHeader: nil,
	})
	writeConditionRules = headerRules{"if-match": nil, "if-none-match": nil}
	completionRules     = mergeRules(encryptionRules, headerRules{exchange.ObjectSizeHeader: nil})
	readRules           = mergeRules(newReadConditionRules(""), encryptionRules,
		headerRules{"if-range": nil, "x-amz-checksum-mode": nil})
	objectAttributesRules = mergeRules(newReadConditionRules(""), encryptionRules, headerRules{
		exchange.AttributeNamesHeader: nil, exchange.MaxPartsHeader: nil, exchange.PartMarkerHeader: nil,
	})
	copySourceRules = mergeRules(newReadConditionRules(exchange.CopyConditionPrefix), sourceEncryptionRules, headerRules{
		exchange.CopySourceHeader: nil, exchange.SourceOwnerHeader: nil,
	})
	copyPartRules   = mergeRules(copySourceRules, encryptionRules, headerRules{exchange.CopyRangeHeader: nil})
	copyObjectRules = mergeRules(copySourceRules, attributeRules, writeConditionRules, headerRules{
		exchange.MetadataDirectiveHeader: nil, exchange.TaggingDirectiveHeader: nil,
		exchange.ChecksumAlgorithmHeader: checksum.Algorithms,
		// No object has annotations, so both values have the same effect. The AWS CLI sends this header with each small copy.
		"x-amz-object-annotation-directive": {"COPY", "EXCLUDE"},
	})
	deleteRules           = headerRules{exchange.BypassHeader: nil}
	deleteConditionRules  = headerRules{"if-match": nil, exchange.MatchSizeHeader: nil, exchange.MatchModifiedHeader: nil}
	originRules           = newNameRules(exchange.OriginHeaders)
	encryptionRules       = newNameRules(sse.ObjectHeaders)
	sourceEncryptionRules = newNameRules(sse.SourceHeaders)
	// lifecycleRules accepts the header that SDKs may send, which concerns only transitions.
	lifecycleRules = mergeRules(payloadRules, headerRules{"x-amz-transition-default-minimum-object-size": nil})
)

// isRestrictedHeader reports whether ignoring the header could mislead a client about the result of its request.
func isRestrictedHeader(name string) bool {
	return strings.HasPrefix(name, exchange.AmzPrefix) && !slices.Contains(unrestrictedHeaders, name) ||
		strings.HasPrefix(name, "if-") || name == "content-range"
}

func getRuleName(headerName string) string {
	if strings.HasPrefix(headerName, exchange.UserMetadataPrefix) {
		return exchange.UserMetadataPrefix
	}
	return headerName
}

func (rules headerRules) allowsHeader(name, value string) bool {
	allowedValues, exists := rules[getRuleName(name)]
	return exists && (allowedValues == nil || containsFold(allowedValues, value))
}

// containsFold is slices.Contains that ignores letter case.
func containsFold(values []string, value string) bool {
	return slices.ContainsFunc(values, func(candidate string) bool { return strings.EqualFold(candidate, value) })
}

func (rules headerRules) checkHeader(name, value string) error {
	if _, exists := rules[getRuleName(name)]; !exists {
		return apierror.NotImplemented.Errorf("header %s is not implemented for this operation", name)
	}
	if !rules.allowsHeader(name, value) {
		return apierror.NotImplemented.Errorf(
			"value %q of header %s is not implemented; the implemented values are %q", value, name, rules[name])
	}
	return nil
}

func newChecksumRules() headerRules {
	rules := headerRules{}
	for _, algorithm := range checksum.Algorithms {
		rules[payload.GetChecksumHeader(algorithm)] = nil
	}
	return rules
}

func newReadConditionRules(prefix string) headerRules {
	return headerRules{
		prefix + "if-match":            nil,
		prefix + "if-none-match":       nil,
		prefix + "if-modified-since":   nil,
		prefix + "if-unmodified-since": nil,
	}
}

func mergeRules(sources ...headerRules) headerRules {
	merged := headerRules{}
	for _, source := range sources {
		maps.Copy(merged, source)
	}
	return merged
}

func newNameRules(names []string) headerRules {
	rules := headerRules{}
	for _, name := range names {
		rules[name] = nil
	}
	return rules
}
