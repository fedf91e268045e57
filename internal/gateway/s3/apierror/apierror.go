// Package apierror declares the S3 error codes and their HTTP statuses.
package apierror

import (
	"fmt"
	"net/http"
)

// Code is an S3 error code. errors.Is matches an Error against its Code.
type Code struct {
	Name   string
	Status int
}

// The codes that the gateway returns.
var (
	AccessDenied                      = Code{"AccessDenied", http.StatusForbidden}
	AuthorizationHeaderMalformed      = Code{"AuthorizationHeaderMalformed", http.StatusBadRequest}
	AuthorizationQueryParametersError = Code{"AuthorizationQueryParametersError", http.StatusBadRequest}
	BadDigest                         = Code{"BadDigest", http.StatusBadRequest}
	BucketAlreadyExists               = Code{"BucketAlreadyExists", http.StatusConflict}
	BucketAlreadyOwnedByYou           = Code{"BucketAlreadyOwnedByYou", http.StatusConflict}
	BucketNotEmpty                    = Code{"BucketNotEmpty", http.StatusConflict}
	ContentSHA256Mismatch             = Code{"XAmzContentSHA256Mismatch", http.StatusBadRequest}
	EntityTooLarge                    = Code{"EntityTooLarge", http.StatusBadRequest}
	EntityTooSmall                    = Code{"EntityTooSmall", http.StatusBadRequest}
	IncompleteBody                    = Code{"IncompleteBody", http.StatusBadRequest}
	InsufficientStorage               = Code{"InsufficientStorage", http.StatusInsufficientStorage}
	InternalError                     = Code{"InternalError", http.StatusInternalServerError}
	InvalidAccessKeyID                = Code{"InvalidAccessKeyId", http.StatusForbidden}
	InvalidArgument                   = Code{"InvalidArgument", http.StatusBadRequest}
	InvalidBucketName                 = Code{"InvalidBucketName", http.StatusBadRequest}
	InvalidDigest                     = Code{"InvalidDigest", http.StatusBadRequest}
	InvalidEncryptionAlgorithm        = Code{"InvalidEncryptionAlgorithmError", http.StatusBadRequest}
	InvalidPart                       = Code{"InvalidPart", http.StatusBadRequest}
	InvalidPartNumber                 = Code{"InvalidPartNumber", http.StatusRequestedRangeNotSatisfiable}
	InvalidPartOrder                  = Code{"InvalidPartOrder", http.StatusBadRequest}
	InvalidPolicyDocument             = Code{"InvalidPolicyDocument", http.StatusBadRequest}
	InvalidRange                      = Code{"InvalidRange", http.StatusRequestedRangeNotSatisfiable}
	InvalidRequest                    = Code{"InvalidRequest", http.StatusBadRequest}
	InvalidURI                        = Code{"InvalidURI", http.StatusBadRequest}
	KMSKeyNotFound                    = Code{"KMS.NotFoundException", http.StatusBadRequest}
	KeyTooLong                        = Code{"KeyTooLongError", http.StatusBadRequest}
	MalformedPOSTRequest              = Code{"MalformedPOSTRequest", http.StatusBadRequest}
	MalformedTrailer                  = Code{"MalformedTrailerError", http.StatusBadRequest}
	MalformedXML                      = Code{"MalformedXML", http.StatusBadRequest}
	MaxMessageLengthExceeded          = Code{"MaxMessageLengthExceeded", http.StatusBadRequest}
	MaxPostPreDataLengthExceeded      = Code{"MaxPostPreDataLengthExceededError", http.StatusBadRequest}
	MetadataTooLarge                  = Code{"MetadataTooLarge", http.StatusBadRequest}
	MissingContentLength              = Code{"MissingContentLength", http.StatusLengthRequired}
	NoSuchBucket                      = Code{"NoSuchBucket", http.StatusNotFound}
	NoSuchEncryptionConfiguration     = Code{"ServerSideEncryptionConfigurationNotFoundError", http.StatusNotFound}
	NoSuchKey                         = Code{"NoSuchKey", http.StatusNotFound}
	NoSuchUpload                      = Code{"NoSuchUpload", http.StatusNotFound}
	NotImplemented                    = Code{"NotImplemented", http.StatusNotImplemented}
	NotModified                       = Code{"NotModified", http.StatusNotModified}
	PreconditionFailed                = Code{"PreconditionFailed", http.StatusPreconditionFailed}
	InvalidStorageClass               = Code{"InvalidStorageClass", http.StatusBadRequest}
	NoSuchPublicAccessBlock           = Code{"NoSuchPublicAccessBlockConfiguration", http.StatusNotFound}
	OwnershipControlsNotFound         = Code{"OwnershipControlsNotFoundError", http.StatusNotFound}
	QuotaExceeded                     = Code{"QuotaExceeded", http.StatusForbidden}
	RequestHeaderFieldsTooLarge       = Code{"RequestHeaderSectionTooLarge", http.StatusRequestHeaderFieldsTooLarge}
	RequestHeaderSectionTooLarge      = Code{"RequestHeaderSectionTooLarge", http.StatusBadRequest}
	RequestTimeTooSkewed              = Code{"RequestTimeTooSkewed", http.StatusForbidden}
	RequestTimeout                    = Code{"RequestTimeout", http.StatusBadRequest}
	ServiceUnavailable                = Code{"ServiceUnavailable", http.StatusServiceUnavailable}
	SignatureDoesNotMatch             = Code{"SignatureDoesNotMatch", http.StatusForbidden}
	SlowDown                          = Code{"SlowDown", http.StatusServiceUnavailable}
	TooManyBuckets                    = Code{"TooManyBuckets", http.StatusBadRequest}
)

// The codes of versioning, Object Lock, tagging and lifecycle rules.
var (
	InvalidBucketState              = Code{"InvalidBucketState", http.StatusConflict}
	InvalidRetentionPeriod          = Code{"InvalidRetentionPeriod", http.StatusBadRequest}
	InvalidTag                      = Code{"InvalidTag", http.StatusBadRequest}
	MethodNotAllowed                = Code{"MethodNotAllowed", http.StatusMethodNotAllowed}
	NoSuchLifecycleConfiguration    = Code{"NoSuchLifecycleConfiguration", http.StatusNotFound}
	NoSuchObjectLockConfiguration   = Code{"NoSuchObjectLockConfiguration", http.StatusNotFound}
	NoSuchTagSet                    = Code{"NoSuchTagSet", http.StatusNotFound}
	NoSuchVersion                   = Code{"NoSuchVersion", http.StatusNotFound}
	ObjectLockConfigurationNotFound = Code{"ObjectLockConfigurationNotFoundError", http.StatusNotFound}
)

func (code Code) Error() string { return code.Name }

// Errorf formats an error with this code. The message is sent to the client.
func (code Code) Errorf(format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewError returns an error with this code and further elements.
func (code Code) NewError(message string, details ...Detail) error {
	return &Error{Code: code, Message: message, Details: details}
}

// NewDetail formats value as fmt.Sprint does.
func NewDetail(name string, value any) Detail { return Detail{name, fmt.Sprint(value)} }

// Error is an S3 error response.
type Error struct {
	Code    Code
	Message string
	Details []Detail
}

// Detail is an element of an error response that only some codes have.
type Detail struct{ Name, Value string }

func (e *Error) Error() string { return e.Message }
func (e *Error) Unwrap() error { return e.Code }
