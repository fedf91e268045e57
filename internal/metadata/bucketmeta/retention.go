package bucketmeta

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

// Retention protects a version until a time. The zero value means none.
type Retention struct {
	Mode        RetentionMode `cbor:"1,keyasint"`
	RetainUntil time.Time     `cbor:"2,keyasint"`
}

// CheckReplacement allows any extension in the same mode.
func (retention Retention) CheckReplacement(next Retention, now time.Time, bypassesGovernance bool) error {
	isExtended := next.Mode == retention.Mode && !next.RetainUntil.Before(retention.RetainUntil)
	if isExtended || !retention.RetainUntil.After(now) || retention.Mode == Governance && bypassesGovernance {
		return nil
	}
	return ErrLocked.Errorf(
		"the version is protected by Object Lock in %s mode until %s",
		retention.Mode,
		retention.RetainUntil.UTC().Format(time.RFC3339),
	)
}

// GetDefaultRetention returns the retention of a new version that specifies none.
func (lock ObjectLock) GetDefaultRetention(createdAt time.Time) Retention {
	if lock.DefaultMode == "" {
		return Retention{}
	}
	return Retention{
		Mode:        lock.DefaultMode,
		RetainUntil: createdAt.UTC().Truncate(time.Millisecond).AddDate(lock.DefaultYears, 0, lock.DefaultDays),
	}
}

// RequireEnabled fails unless the bucket has Object Lock.
func (lock ObjectLock) RequireEnabled() error {
	if !lock.IsEnabled {
		return errkind.Invalid.Errorf("the bucket has no Object Lock configuration")
	}
	return nil
}
