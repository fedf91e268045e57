package exchange

import (
	"context"
	"encoding/xml"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/httpconn"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/gateway/writepath"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/lifecycle"
)

// These codes are recorded, and never sent.
const (
	// AbortedErrorCode stands for a response whose body was truncated.
	AbortedErrorCode      = "ResponseAborted"
	disconnectedErrorCode = "ClientDisconnected"
)

var codeByKind = map[errkind.Kind]apierror.Code{
	bucketmeta.ErrNoSuchBucket:           apierror.NoSuchBucket,
	bucketmeta.ErrBucketExists:           apierror.BucketAlreadyOwnedByYou,
	bucketmeta.ErrBucketNameTaken:        apierror.BucketAlreadyExists,
	bucketmeta.ErrTooManyBuckets:         apierror.TooManyBuckets,
	bucketmeta.ErrConfigurationsTooLarge: apierror.QuotaExceeded,
	access.ErrForeignBucket:              apierror.AccessDenied,
	access.ErrQuotaExceeded:              apierror.QuotaExceeded,
	metadata.ErrBucketNotEmpty:           apierror.BucketNotEmpty,
	metadata.ErrNoSuchKey:                apierror.NoSuchKey,
	lifecycle.ErrMalformed:               apierror.MalformedXML,
	lifecycle.ErrInvalidValue:            apierror.InvalidArgument,
	metadata.ErrNoSuchVersion:            apierror.NoSuchVersion,
	metadata.ErrDeleteMarker:             apierror.MethodNotAllowed,
	bucketmeta.ErrLocked:                 apierror.AccessDenied,
	bucketmeta.ErrInvalidBucketState:     apierror.InvalidBucketState,
	metadata.ErrNoSuchUpload:             apierror.NoSuchUpload,
	metadata.ErrInvalidPart:              apierror.InvalidPart,
	metadata.ErrPartTooSmall:             apierror.EntityTooSmall,
	metadata.ErrPreconditionFailed:       apierror.PreconditionFailed,
	metadata.ErrBadChecksum:              apierror.BadDigest,
	object.ErrBadDigest:                  apierror.BadDigest,
	writepath.ErrIncompleteBody:          apierror.IncompleteBody,
	object.ErrInvalidRange:               apierror.InvalidRange,
	budget.ErrQueueFull:                  apierror.SlowDown,
	cluster.ErrNotInitialized:            apierror.ServiceUnavailable,
	errkind.Unavailable:                  apierror.ServiceUnavailable,
	errkind.NoSpace:                      apierror.InsufficientStorage,
	errkind.Invalid:                      apierror.InvalidRequest,
}

type errorResult struct {
	Code      string
	Message   string
	Details   []xmldoc.Element
	Resource  string
	RequestID string `xml:"RequestId"`
}

// ConvertError returns the S3 form of err. The text of an unclassified error goes to the log, not to the client.
func (response *Response) ConvertError(err error) *apierror.Error {
	if apiError, isAPIError := errors.AsType[*apierror.Error](err); isAPIError {
		return apiError
	}
	if code, isMapped := codeByKind[errkind.GetKind(err)]; isMapped {
		return &apierror.Error{Code: code, Message: err.Error()}
	}
	response.logFailure(err)
	return &apierror.Error{
		Code:    apierror.InternalError,
		Message: "internal error; the gateway log has the cause under request ID " + response.request.ID,
	}
}

func (response *Response) logFailure(err error) {
	level := slog.LevelError
	if isDisconnected := response.GetError() != nil ||
		response.request.Context.Err() != nil && errors.Is(err, context.Canceled); isDisconnected {
		level = slog.LevelDebug
	}
	slog.Log(
		response.request.Context,
		level,
		"S3 request failed",
		"request_id",
		response.request.ID,
		"method",
		response.request.HTTP.Method,
		"bucket",
		response.request.Bucket,
		"key",
		response.request.Key,
		"error",
		err,
	)
}

func (response *Response) WriteError(err error) {
	apiError := response.ConvertError(err)
	response.Summary.ErrorCode, response.Summary.ErrorStatus = apiError.Code.Name, apiError.Code.Status
	isDisconnected := response.request.HTTP.Context().Err() != nil || errors.Is(err, httpconn.ErrClientDisconnected)
	if isDisconnected && (apiError.Code == apierror.ServiceUnavailable || apiError.Code == apierror.InternalError) {
		response.Summary.IsAbandoned, response.Summary.ErrorCode = true, disconnectedErrorCode
	}
	if apiError.Code == apierror.NotModified {
		response.WriteHeader(apiError.Code.Status)
		return
	}
	if !errors.Is(response.request.Body.GetError(), io.EOF) {
		// Otherwise net/http would wait for the rest of the body before it sends the response.
		response.request.Body.CloseAfterResponse()
	}
	result := errorResult{
		Code:      apiError.Code.Name,
		Message:   apiError.Message,
		Resource:  response.request.HTTP.URL.EscapedPath(),
		RequestID: response.request.ID,
	}
	for _, detail := range slices.Concat(response.listSubjects(apiError.Code), apiError.Details) {
		result.Details = append(result.Details, xmldoc.Element{XMLName: xml.Name{Local: detail.Name}, Text: detail.Value})
	}
	if err := response.WriteDocument(apiError.Code.Status, "Error", result); err != nil {
		response.AbortResponse(err)
	}
}

// listSubjects returns the elements with which S3 names what an error of this code is about.
func (response *Response) listSubjects(code apierror.Code) []apierror.Detail {
	bucket, key, versionID := response.request.Bucket, response.request.Key, response.request.Query.Get("versionId")
	if source, err := ParseCopySource(response.request.Header.Get(CopySourceHeader)); err == nil {
		key, versionID = source.Key, string(source.VersionID)
		if source.Bucket != bucket && code == apierror.NoSuchBucket {
			// Only the message says which of the two it is.
			return nil
		}
	}
	switch code {
	case apierror.NoSuchBucket, apierror.BucketAlreadyExists, apierror.BucketAlreadyOwnedByYou, apierror.BucketNotEmpty,
		apierror.InvalidBucketName, apierror.NoSuchLifecycleConfiguration, apierror.NoSuchTagSet,
		apierror.ObjectLockConfigurationNotFound:
		return []apierror.Detail{apierror.NewDetail("BucketName", bucket)}
	case apierror.NoSuchKey:
		return []apierror.Detail{apierror.NewDetail("Key", key)}
	case apierror.NoSuchVersion:
		return []apierror.Detail{apierror.NewDetail("Key", key), apierror.NewDetail("VersionId", versionID)}
	case apierror.NoSuchUpload:
		return []apierror.Detail{apierror.NewDetail("UploadId", response.request.Query.Get("uploadId"))}
	}
	return nil
}

// AbortResponse closes the connection, so that the client cannot take a partial response for a complete one.
func (response *Response) AbortResponse(err error) {
	response.logFailure(err)
	response.Summary.ErrorCode = AbortedErrorCode
	panic(http.ErrAbortHandler)
}
