package s3

import (
	"maps"
	"slices"
	"strings"

	"restripe/internal/base/checksum"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/payload"
)

const (
	amzPrefix          = "x-amz-"
	userMetadataPrefix = "x-amz-meta-"
	storageClassHeader = "x-amz-storage-class"
	objectSizeHeader   = "x-amz-mp-object-size"
)

// headerRules maps the lower-case name of each restricted header that an operation implements to the values
// that it implements. A nil list allows any value. The key userMetadataPrefix stands for all user metadata.
type headerRules map[string][]string

var (
	// neutralHeaders have the same effect, if any, on every operation.
	neutralHeaders = []string{
		"x-amz-date", "x-amz-content-sha256", "x-amz-user-agent", "x-amz-api-version", "x-amz-te", "x-amz-request-payer", expectedOwnerHeader,
	}

	checksumRules     = newChecksumRules()
	checksumTypeRules = headerRules{checksumAlgorithmHeader: checksum.Algorithms, checksumTypeHeader: {"COMPOSITE", "FULL_OBJECT"}}
	payloadRules      = mergeRules(checksumRules, checksumTypeRules, headerRules{
		"x-amz-decoded-content-length": nil, "x-amz-trailer": nil, "x-amz-sdk-checksum-algorithm": checksum.Algorithms,
	})
	aclRules    = headerRules{aclHeader: {"private", "bucket-owner-full-control", "bucket-owner-read"}}
	bucketRules = mergeRules(aclRules, headerRules{
		bucketLockHeader: {"true", "false"}, ownershipHeader: ownerships, "x-amz-bucket-namespace": {"global"},
	})
	attributeRules = mergeRules(aclRules, encryptionRules, headerRules{
		taggingHeader: nil, lockModeHeader: nil, retainUntilHeader: nil, legalHoldHeader: nil, userMetadataPrefix: nil, storageClassHeader: nil,
	})
	writeConditionRules = headerRules{"if-match": nil, "if-none-match": nil}
	completionRules     = mergeRules(encryptionRules, headerRules{objectSizeHeader: nil})
	readRules           = mergeRules(newReadConditionRules(""), encryptionRules,
		headerRules{"if-range": nil, "x-amz-checksum-mode": nil})
	objectAttributesRules = mergeRules(newReadConditionRules(""), encryptionRules, headerRules{
		attributeNamesHeader: nil, maxPartsHeader: nil, partMarkerHeader: nil,
	})
	copySourceRules = mergeRules(newReadConditionRules(copyConditionPrefix), sourceEncryptionRules, headerRules{
		copySourceHeader: nil, sourceOwnerHeader: nil,
	})
	copyPartRules   = mergeRules(copySourceRules, encryptionRules, headerRules{copyRangeHeader: nil})
	copyObjectRules = mergeRules(copySourceRules, attributeRules, writeConditionRules, headerRules{
		metadataDirectiveHeader: nil, taggingDirectiveHeader: nil, checksumAlgorithmHeader: checksum.Algorithms,
		// No object has annotations, so both values have the same effect. The AWS CLI sends this header with each small copy.
		"x-amz-object-annotation-directive": {"COPY", "EXCLUDE"},
	})
	deleteRules = headerRules{bypassHeader: nil}
)

// isRestrictedHeader reports whether ignoring the header could mislead a client about the result of its request.
func isRestrictedHeader(name string) bool {
	return strings.HasPrefix(name, amzPrefix) && !slices.Contains(neutralHeaders, name) ||
		strings.HasPrefix(name, "if-") || name == "content-range"
}

func getRuleName(headerName string) string {
	if strings.HasPrefix(headerName, userMetadataPrefix) {
		return userMetadataPrefix
	}
	return headerName
}

func (rules headerRules) allowsHeader(name, value string) bool {
	allowedValues, exists := rules[getRuleName(name)]
	return exists && (allowedValues == nil || slices.ContainsFunc(allowedValues, func(allowed string) bool { return strings.EqualFold(allowed, value) }))
}

func (rules headerRules) checkHeader(name, value string) error {
	if _, exists := rules[getRuleName(name)]; !exists {
		return apierror.NotImplemented.Errorf("header %s is not implemented for this operation", name)
	}
	if !rules.allowsHeader(name, value) {
		return apierror.NotImplemented.Errorf("value %q of header %s is not implemented; the implemented values are %q", value, name, rules[name])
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
	return headerRules{prefix + "if-match": nil, prefix + "if-none-match": nil, prefix + "if-modified-since": nil, prefix + "if-unmodified-since": nil}
}

func mergeRules(sources ...headerRules) headerRules {
	merged := headerRules{}
	for _, source := range sources {
		maps.Copy(merged, source)
	}
	return merged
}
