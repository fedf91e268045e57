package objectapi

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"time"

	"restripe/internal/base/codec"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/auth"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/timestamp"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

// retentionTimeFormat keeps milliseconds, as S3 does.
const retentionTimeFormat = "2006-01-02T15:04:05.000Z"

func validateLegalHold(status metadata.LegalHold, code apierror.Code) error {
	if status != metadata.LegalHoldOn && status != metadata.LegalHoldOff {
		return code.Errorf("legal hold status %q is neither %s nor %s", status, metadata.LegalHoldOn, metadata.LegalHoldOff)
	}
	return nil
}

type retentionDocument struct {
	XMLName         xml.Name `xml:"Retention"`
	Mode            bucketmeta.RetentionMode
	RetainUntilDate string
}

// parseRetention returns the zero retention if both fields are empty.
func (document retentionDocument) parseRetention(now time.Time, code apierror.Code) (bucketmeta.Retention, error) {
	if document.Mode == "" && document.RetainUntilDate == "" {
		return bucketmeta.Retention{}, nil
	}
	retainUntil, isValid := timestamp.ParseTime(document.RetainUntilDate)
	if !isValid {
		// S3 reads a retention date without a time zone as UTC.
		retainUntil, isValid = timestamp.ParseTime(document.RetainUntilDate + "Z")
	}
	var err error
	switch {
	case !isValid || !codec.CanEncodeTime(retainUntil):
		err = code.Errorf("retain-until date %q is not an ISO 8601 time", document.RetainUntilDate)
	case !retainUntil.After(now):
		err = apierror.InvalidArgument.Errorf("retain-until date %s is not in the future", document.RetainUntilDate)
	case document.Mode == bucketmeta.Compliance && retainUntil.After(now.AddDate(exchange.MaxRetentionYears, 0, 1)):
		// The extra day allows for a client's clock and time zone. Governance needs no bound, since it can be bypassed.
		err = apierror.InvalidArgument.Errorf("retain-until date %s is more than %d years ahead, the maximum in %s mode",
			document.RetainUntilDate, exchange.MaxRetentionYears, document.Mode)
	}
	// Without the truncation, a client could not extend the retention to the time that it has read.
	return bucketmeta.Retention{
			Mode:        document.Mode,
			RetainUntil: retainUntil.Truncate(time.Millisecond),
		}, cmp.Or(
			exchange.ValidateRetentionMode(document.Mode, code), err)
}

// parseLockHeaders sets the retention and the legal hold of attributes.
func parseLockHeaders(header http.Header, now time.Time, attributes *metadata.Attributes) (err error) {
	attributes.LegalHold = metadata.LegalHold(header.Get(exchange.LegalHoldHeader))
	if attributes.LegalHold != "" {
		if err := validateLegalHold(attributes.LegalHold, apierror.InvalidArgument); err != nil {
			return err
		}
	}
	retention := retentionDocument{
		Mode:            bucketmeta.RetentionMode(header.Get(exchange.LockModeHeader)),
		RetainUntilDate: header.Get(exchange.RetainUntilHeader),
	}
	attributes.Retention, err = retention.parseRetention(now, apierror.InvalidArgument)
	return err
}

func setLockHeaders(response *exchange.Response, attributes metadata.Attributes) {
	if retention := attributes.Retention; retention.Mode != "" {
		response.SetHeader(exchange.LockModeHeader, string(retention.Mode))
		response.SetHeader(exchange.RetainUntilHeader, retention.RetainUntil.UTC().Format(retentionTimeFormat))
	}
	if attributes.LegalHold != "" {
		response.SetHeader(exchange.LegalHoldHeader, string(attributes.LegalHold))
	}
}

// newMissingLockError returns the error for a version without the retention or legal hold that a client asks for.
func newMissingLockError(backend Backend, request *exchange.Request, name string) error {
	configuration, err := backend.GetConfiguration(request.Context, request.Bucket)
	return cmp.Or(err, configuration.ObjectLock.RequireEnabled(), apierror.NoSuchObjectLockConfiguration.Errorf(
		"the version has no %s",
		name))
}

// GetObjectRetention serves the S3 operation of that name.
func (handler Handler) GetObjectRetention(request *exchange.Request, response *exchange.Response) error {
	version, err := fetchVersion(handler.backend, request, response)
	if err != nil {
		return err
	}
	retention := version.Attributes.Retention
	if retention.Mode == "" {
		return newMissingLockError(handler.backend, request, "retention")
	}
	return response.WriteResult(
		"Retention",
		retentionDocument{Mode: retention.Mode, RetainUntilDate: retention.RetainUntil.UTC().Format(retentionTimeFormat)},
	)
}

// PutObjectRetention serves the S3 operation of that name.
func (handler Handler) PutObjectRetention(request *exchange.Request, response *exchange.Response) error {
	if err := request.RequireRight(access.SetRetention); err != nil {
		return err
	}
	var input retentionDocument
	if err := request.DecodeBody(&input); err != nil {
		return err
	}
	retention, err := input.parseRetention(request.Caller.GetTime(), apierror.MalformedXML)
	if err != nil {
		return err
	}
	return changeAttribute(
		handler.backend, request, response, metadata.RetentionAttribute, metadata.Attributes{Retention: retention})
}

type legalHoldDocument struct {
	XMLName xml.Name `xml:"LegalHold"`
	Status  metadata.LegalHold
}

// GetObjectLegalHold serves the S3 operation of that name.
func (handler Handler) GetObjectLegalHold(request *exchange.Request, response *exchange.Response) error {
	version, err := fetchVersion(handler.backend, request, response)
	if err != nil {
		return err
	}
	if version.Attributes.LegalHold == "" {
		return newMissingLockError(handler.backend, request, "legal hold")
	}
	return response.WriteResult("LegalHold", legalHoldDocument{Status: version.Attributes.LegalHold})
}

// PutObjectLegalHold serves the S3 operation of that name.
func (handler Handler) PutObjectLegalHold(request *exchange.Request, response *exchange.Response) error {
	var input legalHoldDocument
	if err := request.DecodeBody(&input); err != nil {
		return err
	}
	if err := validateLegalHold(input.Status, apierror.MalformedXML); err != nil {
		return err
	}
	// A stolen key that can write and delete must not be able to release a hold. A grant with a prefix has the right
	// manage by default, but cannot give it.
	if input.Status == metadata.LegalHoldOff {
		if err := request.RequireRightOn(auth.NewObjectTarget(request.Bucket, ""), access.Manage); err != nil {
			return err
		}
		if err := request.RequireRight(access.Manage); err != nil {
			return err
		}
	} else if err := request.RequireRight(access.SetRetention); err != nil {
		return err
	}
	return changeAttribute(
		handler.backend, request, response, metadata.LegalHoldAttribute, metadata.Attributes{LegalHold: input.Status})
}
