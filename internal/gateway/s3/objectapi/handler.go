// Package objectapi serves the S3 operations on an object, its versions and its multipart uploads.
//
// The server has checked the rights of the operation's route. A handler checks those that depend on a condition, a
// copy source or the request's body, and the customer's quota.
package objectapi

import (
	"context"

	"restripe/internal/base/datakey"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

// Backend stores objects and multipart uploads.
type Backend interface {
	GetConfiguration(ctx context.Context, bucket string) (bucketmeta.Configuration, error)
	// GetDefaultEncryption makes no call if it has a record of the bucket, which may be outdated.
	GetDefaultEncryption(ctx context.Context, bucket string) (datakey.Policy, error)

	// PutObject computes the ETag and checks Body.MD5. It must not use Body.Reader after it has returned.
	PutObject(ctx context.Context, request object.PutRequest) (metadata.Object, error)
	// ProposeVersionID returns an ID for object.PutRequest.BeginCommit, or "" unless the bucket's versioning is enabled.
	ProposeVersionID(ctx context.Context, bucket, key string) (metadata.VersionID, error)
	// ReplaceAttributes copies an object onto itself without moving data, or fails with metadata.ErrHasHistory.
	ReplaceAttributes(ctx context.Context, request object.PutRequest) (metadata.Object, error)
	// ChangeAttribute returns the ID of the changed version, or "" in an unversioned bucket.
	ChangeAttribute(
		ctx context.Context, bucket, key string, versionID metadata.VersionID, change metadata.AttributeChange,
	) (metadata.VersionID, error)
	HeadObject(ctx context.Context, bucket, key string, versionID metadata.VersionID) (metadata.Object, error)
	// HeadObjectParts is HeadObject with the selected parts of a multipart version. They are numbered from 1 without gaps.
	HeadObjectParts(
		ctx context.Context, bucket, key string, versionID metadata.VersionID, selection metadata.PartSelection,
	) (metadata.Object, []metadata.Part, error)
	// GetObject has fetched the first data when it returns. It calls Check before it resolves Range.
	GetObject(ctx context.Context, request object.GetRequest) (*object.Download, error)
	// DeleteObjects returns one result per target. Deleting a missing key or version succeeds.
	DeleteObjects(ctx context.Context, bucket string, targets []metadata.DeleteTarget) ([]object.DeleteResult, error)

	CreateUpload(ctx context.Context, bucket, key string, request metadata.CreateUploadRequest) (metadata.Upload, error)
	GetUpload(ctx context.Context, address object.UploadAddress) (metadata.Upload, error)
	// UploadPart treats body as PutObject does.
	UploadPart(ctx context.Context, address object.UploadAddress, number int, body object.Body) (metadata.Part, error)
	// CompleteUpload takes parts in ascending order with unquoted ETags. Repeating a successful call succeeds.
	CompleteUpload(
		ctx context.Context, address object.UploadAddress, completion metadata.Completion,
	) (metadata.Object, error)
	AbortUpload(ctx context.Context, address object.UploadAddress) error
	ListParts(ctx context.Context, address object.UploadAddress, afterNumber, limit int) (metadata.PartPage, error)
}

// Handler serves the operations on an object and its versions.
type Handler struct {
	backend     Backend
	getCapacity CapacityFunc
}

// NewHandler returns a handler on backend.
func NewHandler(backend Backend, getCapacity CapacityFunc) Handler {
	return Handler{backend, getCapacity}
}

// UploadHandler serves the operations on a multipart upload.
type UploadHandler struct{ backend Backend }

// NewUploadHandler returns a handler on backend.
func NewUploadHandler(backend Backend) UploadHandler { return UploadHandler{backend} }
