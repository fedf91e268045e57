// Package bucketapi serves the S3 operations on a bucket and its configurations.
//
// The server has checked the rights of the operation's route. A handler checks those that depend on the request's body.
package bucketapi

import (
	"context"

	"restripe/internal/metadata/bucketmeta"
)

// Backend stores buckets and their configurations.
type Backend interface {
	CreateBucket(ctx context.Context, name string, configuration bucketmeta.Configuration) error
	HeadBucket(ctx context.Context, name string) error
	// DeleteBucketIf returns the error of checkLock for the configuration that the bucket has when it is deleted.
	DeleteBucketIf(ctx context.Context, name string, checkLock func(bucketmeta.ObjectLock) error) error
	GetConfiguration(ctx context.Context, bucket string) (bucketmeta.Configuration, error)
	ChangeConfiguration(ctx context.Context, bucket string, change bucketmeta.ConfigurationChange) error
}

// Handler serves the operations on a bucket.
type Handler struct{ backend Backend }

// NewHandler returns a handler on backend.
func NewHandler(backend Backend) Handler { return Handler{backend} }
