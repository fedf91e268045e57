package metadata

import (
	"time"

	"restripe/internal/base/errkind"
)

// ErrLocked means that Object Lock protects the version.
const ErrLocked errkind.Kind = "locked"

// RetentionMode is an Object Lock mode, by its S3 name.
type RetentionMode string

// The retention modes. Only Governance can be bypassed.
const (
	Governance RetentionMode = "GOVERNANCE"
	Compliance RetentionMode = "COMPLIANCE"
)

// LegalHold is the legal hold status of a version, by its S3 name. It is empty if none was ever set.
type LegalHold string

// The legal hold statuses.
const (
	LegalHoldOn  LegalHold = "ON"
	LegalHoldOff LegalHold = "OFF"
)

// Retention protects a version until a time. The zero value means none.
type Retention struct {
	Mode        RetentionMode `cbor:"1,keyasint"`
	RetainUntil time.Time     `cbor:"2,keyasint"`
}

// checkReplacement allows any extension in the same mode.
func (retention Retention) checkReplacement(next Retention, now time.Time, bypassesGovernance bool) error {
	isExtended := next.Mode == retention.Mode && !next.RetainUntil.Before(retention.RetainUntil)
	if isExtended || !retention.RetainUntil.After(now) || retention.Mode == Governance && bypassesGovernance {
		return nil
	}
	return ErrLocked.Errorf("the version is protected by Object Lock in %s mode until %s", retention.Mode, retention.RetainUntil.UTC().Format(time.RFC3339))
}

func (attributes Attributes) checkRemoval(now time.Time, bypassesGovernance bool) error {
	if attributes.LegalHold == LegalHoldOn {
		return ErrLocked.Errorf("the version is protected by an Object Lock legal hold")
	}
	return attributes.Retention.checkReplacement(Retention{}, now, bypassesGovernance)
}

// RequireEnabled fails unless the bucket has Object Lock.
func (lock ObjectLock) RequireEnabled() error {
	if !lock.IsEnabled {
		return errkind.Invalid.Errorf("the bucket has no Object Lock configuration")
	}
	return nil
}

// checkAttributes refuses a retention or legal hold in a bucket without Object Lock.
func (lock ObjectLock) checkAttributes(attributes Attributes) error {
	if attributes.Retention.Mode == "" && attributes.LegalHold == "" {
		return nil
	}
	return lock.RequireEnabled()
}
