package s3

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"time"

	"restripe/internal/base/codec"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/timestamp"
	"restripe/internal/metadata"
)

const (
	bucketLockHeader  = "x-amz-bucket-object-lock-enabled"
	lockModeHeader    = "x-amz-object-lock-mode"
	retainUntilHeader = "x-amz-object-lock-retain-until-date"
	legalHoldHeader   = "x-amz-object-lock-legal-hold"

	lockEnabled       = "Enabled"
	maxRetentionYears = 100
	maxRetentionDays  = 365 * maxRetentionYears
	// retentionTimeFormat keeps milliseconds, as S3 does.
	retentionTimeFormat = "2006-01-02T15:04:05.000Z"
)

// validateRetentionMode and validateLegalHold return code, which differs between a header and an XML element.
func validateRetentionMode(mode metadata.RetentionMode, code apierror.Code) error {
	if mode != metadata.Governance && mode != metadata.Compliance {
		return code.Errorf("retention mode %q is neither %s nor %s", mode, metadata.Governance, metadata.Compliance)
	}
	return nil
}

func validateLegalHold(status metadata.LegalHold, code apierror.Code) error {
	if status != metadata.LegalHoldOn && status != metadata.LegalHoldOff {
		return code.Errorf("legal hold status %q is neither %s nor %s", status, metadata.LegalHoldOn, metadata.LegalHoldOff)
	}
	return nil
}

type retentionDocument struct {
	XMLName         xml.Name `xml:"Retention"`
	Mode            metadata.RetentionMode
	RetainUntilDate string
}

// parseRetention returns the zero retention if both fields are empty.
func (document retentionDocument) parseRetention(now time.Time, code apierror.Code) (metadata.Retention, error) {
	if document.Mode == "" && document.RetainUntilDate == "" {
		return metadata.Retention{}, nil
	}
	retainUntil, isValid := timestamp.ParseTime(document.RetainUntilDate)
	var err error
	switch {
	case !isValid || !codec.CanEncodeTime(retainUntil):
		err = code.Errorf("retain-until date %q is not an ISO 8601 time with a time zone", document.RetainUntilDate)
	case !retainUntil.After(now):
		err = apierror.InvalidArgument.Errorf("retain-until date %s is not in the future", document.RetainUntilDate)
	case document.Mode == metadata.Compliance && retainUntil.After(now.AddDate(maxRetentionYears, 0, 1)):
		// The extra day allows for a client's clock and time zone. Governance needs no bound, since it can be bypassed.
		err = apierror.InvalidArgument.Errorf("retain-until date %s is more than %d years ahead, the maximum in %s mode",
			document.RetainUntilDate, maxRetentionYears, document.Mode)
	}
	// Without the truncation, a client could not extend the retention to the time that it has read.
	return metadata.Retention{Mode: document.Mode, RetainUntil: retainUntil.Truncate(time.Millisecond)}, cmp.Or(validateRetentionMode(document.Mode, code), err)
}

// parseLockHeaders sets the retention and the legal hold of attributes.
func parseLockHeaders(header http.Header, now time.Time, attributes *metadata.Attributes) (err error) {
	if attributes.LegalHold = metadata.LegalHold(header.Get(legalHoldHeader)); attributes.LegalHold != "" {
		if err := validateLegalHold(attributes.LegalHold, apierror.InvalidArgument); err != nil {
			return err
		}
	}
	retention := retentionDocument{Mode: metadata.RetentionMode(header.Get(lockModeHeader)), RetainUntilDate: header.Get(retainUntilHeader)}
	attributes.Retention, err = retention.parseRetention(now, apierror.InvalidArgument)
	return err
}

func (call *call) setLockHeaders(attributes metadata.Attributes) {
	if retention := attributes.Retention; retention.Mode != "" {
		call.setHeader(lockModeHeader, string(retention.Mode))
		call.setHeader(retainUntilHeader, retention.RetainUntil.UTC().Format(retentionTimeFormat))
	}
	if attributes.LegalHold != "" {
		call.setHeader(legalHoldHeader, string(attributes.LegalHold))
	}
}

// explainMissingLock returns the error for a version without the retention or legal hold that a client asks for.
func (call *call) explainMissingLock(name string) error {
	configuration, err := call.backend.GetConfiguration(call.ctx, call.bucket)
	return cmp.Or(err, configuration.ObjectLock.RequireEnabled(), apierror.NoSuchObjectLockConfiguration.Errorf("the version has no %s", name))
}

func (call *call) getRetention() error {
	version, err := call.fetchVersion()
	if err != nil {
		return err
	}
	retention := version.Attributes.Retention
	if retention.Mode == "" {
		return call.explainMissingLock("retention")
	}
	return call.writeResult("Retention", retentionDocument{Mode: retention.Mode, RetainUntilDate: retention.RetainUntil.UTC().Format(retentionTimeFormat)})
}

func (call *call) putRetention() error {
	if err := call.requireRight(access.SetRetention); err != nil {
		return err
	}
	var request retentionDocument
	if err := call.decodeBody(&request); err != nil {
		return err
	}
	retention, err := request.parseRetention(call.now, apierror.MalformedXML)
	if err != nil {
		return err
	}
	return call.changeAttribute(metadata.RetentionAttribute, metadata.Attributes{Retention: retention})
}

type legalHoldDocument struct {
	XMLName xml.Name `xml:"LegalHold"`
	Status  metadata.LegalHold
}

func (call *call) getLegalHold() error {
	version, err := call.fetchVersion()
	if err != nil {
		return err
	}
	if version.Attributes.LegalHold == "" {
		return call.explainMissingLock("legal hold")
	}
	return call.writeResult("LegalHold", legalHoldDocument{Status: version.Attributes.LegalHold})
}

func (call *call) putLegalHold() error {
	var request legalHoldDocument
	if err := call.decodeBody(&request); err != nil {
		return err
	}
	if err := validateLegalHold(request.Status, apierror.MalformedXML); err != nil {
		return err
	}
	// A stolen key that can write and delete must not be able to release a hold.
	if request.Status == metadata.LegalHoldOff {
		if err := call.requireRight(access.Manage); err != nil {
			return err
		}
	} else if err := call.requireRight(access.SetRetention); err != nil {
		return err
	}
	return call.changeAttribute(metadata.LegalHoldAttribute, metadata.Attributes{LegalHold: request.Status})
}

type defaultRetention struct {
	Mode        metadata.RetentionMode
	Days, Years *int
}

type lockRule struct{ DefaultRetention defaultRetention }

type lockDocument struct {
	XMLName           xml.Name `xml:"ObjectLockConfiguration"`
	ObjectLockEnabled string
	Rule              *lockRule
}

func (document lockDocument) parseLock() (metadata.ObjectLock, error) {
	lock := metadata.ObjectLock{IsEnabled: true}
	if document.ObjectLockEnabled != lockEnabled {
		return lock, apierror.MalformedXML.Errorf("ObjectLockEnabled is %q, but the only valid value is %s", document.ObjectLockEnabled, lockEnabled)
	} else if document.Rule == nil {
		return lock, nil
	}
	retention := document.Rule.DefaultRetention
	switch lock.DefaultMode = retention.Mode; {
	case (retention.Days == nil) == (retention.Years == nil):
		return lock, apierror.MalformedXML.Errorf("DefaultRetention needs exactly one of Days and Years")
	case retention.Days != nil && *retention.Days > 0 && *retention.Days <= maxRetentionDays:
		lock.DefaultDays = *retention.Days
	case retention.Years != nil && *retention.Years > 0 && *retention.Years <= maxRetentionYears:
		lock.DefaultYears = *retention.Years
	default:
		return lock, apierror.InvalidRetentionPeriod.Errorf("DefaultRetention needs 1 to %d Days or 1 to %d Years", maxRetentionDays, maxRetentionYears)
	}
	return lock, validateRetentionMode(retention.Mode, apierror.MalformedXML)
}

func (call *call) putLockConfiguration() error {
	var request lockDocument
	if err := call.decodeBody(&request); err != nil {
		return err
	}
	lock, err := request.parseLock()
	if err == nil && request.Rule != nil {
		err = call.requireRight(access.SetRetention)
	}
	if err != nil {
		return err
	}
	return call.changeConfiguration(metadata.ObjectLockField, metadata.Configuration{ObjectLock: lock})
}

func (call *call) getLockConfiguration() error {
	configuration, err := call.backend.GetConfiguration(call.ctx, call.bucket)
	if err != nil {
		return err
	}
	result := lockDocument{ObjectLockEnabled: lockEnabled}
	switch lock := configuration.ObjectLock; {
	case !lock.IsEnabled:
		return apierror.ObjectLockConfigurationNotFound.Errorf("bucket %q has no Object Lock configuration", call.bucket)
	case lock.DefaultDays > 0:
		result.Rule = &lockRule{defaultRetention{Mode: lock.DefaultMode, Days: &lock.DefaultDays}}
	case lock.DefaultYears > 0:
		result.Rule = &lockRule{defaultRetention{Mode: lock.DefaultMode, Years: &lock.DefaultYears}}
	}
	return call.writeResult("ObjectLockConfiguration", result)
}
