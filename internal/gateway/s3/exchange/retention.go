package exchange

import (
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
)

// MaxRetentionYears bounds a default retention, and one in compliance mode.
const MaxRetentionYears = 100

// ValidateRetentionMode returns code, which differs between a header and an XML element.
func ValidateRetentionMode(mode metadata.RetentionMode, code apierror.Code) error {
	if mode != metadata.Governance && mode != metadata.Compliance {
		return code.Errorf("retention mode %q is neither %s nor %s", mode, metadata.Governance, metadata.Compliance)
	}
	return nil
}
