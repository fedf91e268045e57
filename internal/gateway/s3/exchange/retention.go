package exchange

import (
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata/bucketmeta"
)

// MaxRetentionYears bounds a default retention, and one in compliance mode.
const MaxRetentionYears = 100

// ValidateRetentionMode returns code, which differs between a header and an XML element.
func ValidateRetentionMode(mode bucketmeta.RetentionMode, code apierror.Code) error {
	if mode != bucketmeta.Governance && mode != bucketmeta.Compliance {
		return code.Errorf("retention mode %q is neither %s nor %s", mode, bucketmeta.Governance, bucketmeta.Compliance)
	}
	return nil
}
