package s3

import (
	"context"

	"restripe/internal/base/datakey"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
)

// Backend is the object store behind the S3 API. Its methods are called concurrently, with validated names.
// They reach only the buckets of access.GetCustomer(ctx), and fail with access.ErrForeignBucket on any other.
// The outermost errkind.Kind of a returned error selects the S3 error code.
type Backend interface {
	VersionBackend

	CreateBucket(ctx context.Context, name string, configuration metadata.Configuration) error
	HeadBucket(ctx context.Context, name string) error
	DeleteBucket(ctx context.Context, name string) error
	// GetDefaultEncryption makes no call if it has a record of the bucket, which may be outdated.
	GetDefaultEncryption(ctx context.Context, bucket string) (datakey.Policy, error)
	ListBuckets(ctx context.Context) ([]object.BucketInfo, error)

	// PutObject computes the ETag and checks Body.MD5. It must not use Body.Reader after it has returned.
	PutObject(ctx context.Context, request object.PutRequest) (metadata.Object, error)
	// ReplaceAttributes copies an object onto itself without moving data, or fails with metadata.ErrHasHistory.
	ReplaceAttributes(ctx context.Context, request object.PutRequest) (metadata.Object, error)
	HeadObject(ctx context.Context, bucket, key string, versionID metadata.VersionID) (metadata.Object, error)
	// GetObject has fetched the first data when it returns. It calls Check before it resolves Range.
	GetObject(ctx context.Context, request object.GetRequest) (*object.Download, error)
	// DeleteObjects returns one result per target. Deleting a missing key or version succeeds.
	DeleteObjects(ctx context.Context, bucket string, targets []metadata.DeleteTarget) ([]object.DeleteResult, error)
	// ListObjects needs a Limit of at least 1.
	ListObjects(ctx context.Context, bucket string, query metadata.ListQuery) (metadata.ListPage, error)

	CreateUpload(ctx context.Context, bucket, key string, request metadata.CreateUploadRequest) (metadata.Upload, error)
	GetUpload(ctx context.Context, address object.UploadAddress) (metadata.Upload, error)
	// UploadPart treats body as PutObject does.
	UploadPart(ctx context.Context, address object.UploadAddress, number int, body object.Body) (metadata.Part, error)
	// CompleteUpload takes parts in ascending order with unquoted ETags. Repeating a successful call succeeds.
	CompleteUpload(ctx context.Context, address object.UploadAddress, completion metadata.Completion) (metadata.Object, error)
	AbortUpload(ctx context.Context, address object.UploadAddress) error
	ListParts(ctx context.Context, address object.UploadAddress, afterNumber, limit int) (metadata.PartPage, error)
	// HeadObjectParts is HeadObject with the selected parts of a multipart version. They are numbered from 1 without gaps.
	HeadObjectParts(ctx context.Context, bucket, key string, versionID metadata.VersionID, selection metadata.PartSelection) (metadata.Object, []metadata.Part, error)
	// ListUploads needs a Limit of at least 1.
	ListUploads(ctx context.Context, bucket string, query metadata.ListQuery) (metadata.ListPage, error)
}

// VersionBackend is the part of Backend that serves versioning, Object Lock, tagging and lifecycle rules.
type VersionBackend interface {
	GetConfiguration(ctx context.Context, bucket string) (metadata.Configuration, error)
	ChangeConfiguration(ctx context.Context, bucket string, change metadata.ConfigurationChange) error
	// ChangeAttribute returns the ID of the changed version, or "" in an unversioned bucket.
	ChangeAttribute(ctx context.Context, bucket, key string, versionID metadata.VersionID, change metadata.AttributeChange) (metadata.VersionID, error)
	// ProposeVersionID returns an ID for object.PutRequest.BeginCommit, or "" unless the bucket's versioning is enabled.
	ProposeVersionID(ctx context.Context, bucket, key string) (metadata.VersionID, error)
	// ListVersions needs a Limit of at least 1.
	ListVersions(ctx context.Context, bucket string, query metadata.ListQuery) (metadata.ListPage, error)
}
