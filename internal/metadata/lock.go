package metadata

import (
	"time"

	"restripe/internal/metadata/bucketmeta"
)

// LegalHold is the legal hold status of a version, by its S3 name. It is empty if none was ever set.
type LegalHold string

// The legal hold statuses.
const (
	LegalHoldOn  LegalHold = "ON"
	LegalHoldOff LegalHold = "OFF"
)

func (attributes Attributes) checkRemoval(now time.Time, bypassesGovernance bool) error {
	if attributes.LegalHold == LegalHoldOn {
		return bucketmeta.ErrLocked.Errorf("the version is protected by an Object Lock legal hold")
	}
	return attributes.Retention.CheckReplacement(bucketmeta.Retention{}, now, bypassesGovernance)
}

// checkAttributes refuses a retention or legal hold in a bucket without Object Lock.
func checkAttributes(lock bucketmeta.ObjectLock, attributes Attributes) error {
	if attributes.Retention.Mode == "" && attributes.LegalHold == "" {
		return nil
	}
	return lock.RequireEnabled()
}
