// Package listapi serves the S3 listings of buckets, objects, versions and multipart uploads.
//
// A handler acquires the memory for a page before it fetches the page.
package listapi

import (
	"context"

	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
)

// Backend lists the contents of the store.
type Backend interface {
	HeadBucket(ctx context.Context, name string) error
	ListBuckets(ctx context.Context) ([]object.BucketInfo, error)
	// ListObjects needs a Limit of at least 1.
	ListObjects(ctx context.Context, bucket string, query metadata.ListQuery) (metadata.ListPage, error)
	// ListVersions needs a Limit of at least 1.
	ListVersions(ctx context.Context, bucket string, query metadata.ListQuery) (metadata.ListPage, error)
	// ListUploads needs a Limit of at least 1.
	ListUploads(ctx context.Context, bucket string, query metadata.ListQuery) (metadata.ListPage, error)
}

// Handler serves the listings.
type Handler struct{ backend Backend }

// NewHandler returns a handler on backend.
func NewHandler(backend Backend) Handler { return Handler{backend} }
