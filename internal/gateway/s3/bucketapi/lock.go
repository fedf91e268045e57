package bucketapi

import (
	"encoding/xml"
	"errors"

	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/auth"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/metadata/bucketmeta"
)

const (
	lockEnabled      = "Enabled"
	maxRetentionDays = 365 * exchange.MaxRetentionYears
)

type defaultRetention struct {
	Mode        bucketmeta.RetentionMode
	Days, Years *int
}

type lockRule struct{ DefaultRetention defaultRetention }

type lockDocument struct {
	XMLName           xml.Name `xml:"ObjectLockConfiguration"`
	ObjectLockEnabled string
	Rule              *lockRule
}

func (document lockDocument) parseLock() (bucketmeta.ObjectLock, error) {
	lock := bucketmeta.ObjectLock{IsEnabled: true}
	if document.ObjectLockEnabled != lockEnabled {
		return lock, apierror.MalformedXML.Errorf(
			"ObjectLockEnabled is %q, but the only valid value is %s", document.ObjectLockEnabled, lockEnabled)
	} else if document.Rule == nil {
		return lock, nil
	}
	retention := document.Rule.DefaultRetention
	lock.DefaultMode = retention.Mode
	switch {
	case (retention.Days == nil) == (retention.Years == nil):
		return lock, apierror.MalformedXML.Errorf("DefaultRetention needs exactly one of Days and Years")
	case retention.Days != nil && *retention.Days > 0 && *retention.Days <= maxRetentionDays:
		lock.DefaultDays = *retention.Days
	case retention.Years != nil && *retention.Years > 0 && *retention.Years <= exchange.MaxRetentionYears:
		lock.DefaultYears = *retention.Years
	default:
		return lock, apierror.InvalidRetentionPeriod.Errorf(
			"DefaultRetention needs 1 to %d Days or 1 to %d Years", maxRetentionDays, exchange.MaxRetentionYears)
	}
	return lock, exchange.ValidateRetentionMode(retention.Mode, apierror.MalformedXML)
}

// PutObjectLockConfiguration serves the S3 operation of that name.
func (handler Handler) PutObjectLockConfiguration(request *exchange.Request, _ *exchange.Response) error {
	var input lockDocument
	if err := request.DecodeBody(&input); err != nil {
		return err
	}
	lock, err := input.parseLock()
	if err != nil {
		return err
	}
	denial := requireDefaultRetentionRight(request)
	if denial != nil && input.Rule != nil {
		return denial
	}
	// Without the right, a document without a rule may enable Object Lock, but not remove a default retention.
	err = handler.backend.ChangeConfiguration(request.Context, request.Bucket, bucketmeta.ConfigurationChange{
		Field: bucketmeta.ObjectLockField, Values: bucketmeta.Configuration{ObjectLock: lock},
		RequiresNoDefaultRetention: denial != nil,
	})
	if errors.Is(err, bucketmeta.ErrHasDefaultRetention) {
		return denial
	}
	return err
}

func requireDefaultRetentionRight(request *exchange.Request) error {
	return request.RequireRightOn(auth.NewPrefixTarget(request.Bucket, ""), access.SetRetention)
}

// GetObjectLockConfiguration serves the S3 operation of that name.
func (handler Handler) GetObjectLockConfiguration(request *exchange.Request, response *exchange.Response) error {
	configuration, err := handler.backend.GetConfiguration(request.Context, request.Bucket)
	if err != nil {
		return err
	}
	result := lockDocument{ObjectLockEnabled: lockEnabled}
	switch lock := configuration.ObjectLock; {
	case !lock.IsEnabled:
		return apierror.ObjectLockConfigurationNotFound.Errorf("bucket %q has no Object Lock configuration", request.Bucket)
	case lock.DefaultDays > 0:
		result.Rule = &lockRule{defaultRetention{Mode: lock.DefaultMode, Days: &lock.DefaultDays}}
	case lock.DefaultYears > 0:
		result.Rule = &lockRule{defaultRetention{Mode: lock.DefaultMode, Years: &lock.DefaultYears}}
	}
	return response.WriteResult("ObjectLockConfiguration", result)
}
