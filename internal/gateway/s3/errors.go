package s3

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
	"restripe/internal/metadata"
	"restripe/internal/metadata/lifecycle"
)

var codeByKind = map[errkind.Kind]apierror.Code{
	metadata.ErrNoSuchBucket:       apierror.NoSuchBucket,
	metadata.ErrBucketExists:       apierror.BucketAlreadyOwnedByYou,
	metadata.ErrBucketNameTaken:    apierror.BucketAlreadyExists,
	metadata.ErrTooManyBuckets:     apierror.TooManyBuckets,
	access.ErrForeignBucket:        apierror.AccessDenied,
	access.ErrQuotaExceeded:        apierror.QuotaExceeded,
	metadata.ErrBucketNotEmpty:     apierror.BucketNotEmpty,
	metadata.ErrNoSuchKey:          apierror.NoSuchKey,
	lifecycle.ErrMalformed:         apierror.MalformedXML,
	lifecycle.ErrInvalidValue:      apierror.InvalidArgument,
	metadata.ErrNoSuchVersion:      apierror.NoSuchVersion,
	metadata.ErrDeleteMarker:       apierror.MethodNotAllowed,
	metadata.ErrLocked:             apierror.AccessDenied,
	metadata.ErrInvalidBucketState: apierror.InvalidBucketState,
	metadata.ErrNoSuchUpload:       apierror.NoSuchUpload,
	metadata.ErrInvalidPart:        apierror.InvalidPart,
	metadata.ErrPartTooSmall:       apierror.EntityTooSmall,
	metadata.ErrPreconditionFailed: apierror.PreconditionFailed,
	metadata.ErrBadChecksum:        apierror.BadDigest,
	object.ErrBadDigest:            apierror.BadDigest,
	object.ErrIncompleteBody:       apierror.IncompleteBody,
	object.ErrInvalidRange:         apierror.InvalidRange,
	budget.ErrQueueFull:            apierror.SlowDown,
	cluster.ErrNotInitialized:      apierror.ServiceUnavailable,
	errkind.Unavailable:            apierror.ServiceUnavailable,
	errkind.NoSpace:                apierror.InsufficientStorage,
	errkind.Invalid:                apierror.InvalidRequest,
}

type errorResult struct {
	Code      string
	Message   string
	Details   []namedElement
	Resource  string
	RequestID string `xml:"RequestId"`
}

// convertError returns the S3 form of err. The text of an unclassified error goes to the log, not to the client.
func (call *call) convertError(err error) *apierror.Error {
	if apiError, isAPIError := errors.AsType[*apierror.Error](err); isAPIError {
		return apiError
	}
	if code, isMapped := codeByKind[errkind.GetKind(err)]; isMapped {
		return &apierror.Error{Code: code, Message: err.Error()}
	}
	call.logFailure(err)
	return &apierror.Error{Code: apierror.InternalError, Message: "internal error; the gateway log has the cause under request ID " + call.requestID}
}

func (call *call) logFailure(err error) {
	level := slog.LevelError
	if isDisconnected := call.response.err != nil || call.ctx.Err() != nil && errors.Is(err, context.Canceled); isDisconnected {
		level = slog.LevelDebug
	}
	slog.Log(call.ctx, level, "S3 request failed",
		"request_id", call.requestID, "method", call.request.Method, "bucket", call.bucket, "key", call.key, "error", err)
}

func (call *call) writeError(err error) {
	apiError := call.convertError(err)
	call.errorCode = apiError.Code.Name
	isDisconnected := call.request.Context().Err() != nil || errors.Is(err, errClientDisconnected)
	if isDisconnected && (apiError.Code == apierror.ServiceUnavailable || apiError.Code == apierror.InternalError) {
		call.isAbandoned, call.errorCode = true, disconnectedErrorCode
	}
	if apiError.Code == apierror.NotModified {
		call.response.WriteHeader(apiError.Code.Status)
		return
	}
	if !errors.Is(call.body.err, io.EOF) {
		// Otherwise net/http would wait for the rest of the body before it sends the response.
		call.setHeader("Connection", "close")
	}
	result := errorResult{Code: apiError.Code.Name, Message: apiError.Message, Resource: call.request.URL.EscapedPath(), RequestID: call.requestID}
	for _, detail := range slices.Concat(call.listSubjects(apiError.Code), apiError.Details) {
		result.Details = append(result.Details, namedElement{xml.Name{Local: detail.Name}, detail.Value})
	}
	if err := call.writeDocument(apiError.Code.Status, "Error", result); err != nil {
		call.abortResponse(err)
	}
}

// listSubjects returns the elements with which S3 names what an error of this code is about.
func (call *call) listSubjects(code apierror.Code) []apierror.Detail {
	bucket, key, versionID := call.bucket, call.key, call.query.Get("versionId")
	if source, err := parseCopySource(call.header.Get(copySourceHeader)); err == nil {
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
		return []apierror.Detail{apierror.NewDetail("UploadId", call.query.Get("uploadId"))}
	}
	return nil
}

// abortResponse closes the connection, so that the client cannot take a partial response for a complete one.
func (call *call) abortResponse(err error) {
	call.logFailure(err)
	call.errorCode = abortedErrorCode
	panic(http.ErrAbortHandler)
}
