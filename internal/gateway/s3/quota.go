package s3

import (
	"context"

	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
)

// quotaBackend refuses the operations that add bytes, unless checkQuota accepts their size. The completion of an upload
// adds none, because its parts already count.
type quotaBackend struct {
	Backend
	checkQuota func(byteCount int64) error
}

func (backend quotaBackend) PutObject(ctx context.Context, request object.PutRequest) (metadata.Object, error) {
	if err := backend.checkQuota(request.Body.Size); err != nil {
		return metadata.Object{}, err
	}
	return backend.Backend.PutObject(ctx, request)
}

func (backend quotaBackend) CreateUpload(
	ctx context.Context, bucket, key string, request metadata.CreateUploadRequest,
) (metadata.Upload, error) {
	if err := backend.checkQuota(0); err != nil {
		return metadata.Upload{}, err
	}
	return backend.Backend.CreateUpload(ctx, bucket, key, request)
}

func (backend quotaBackend) UploadPart(
	ctx context.Context, address object.UploadAddress, number int, body object.Body,
) (metadata.Part, error) {
	if err := backend.checkQuota(body.Size); err != nil {
		return metadata.Part{}, err
	}
	return backend.Backend.UploadPart(ctx, address, number, body)
}

// checkQuota asks the root before it refuses, so that a raised quota takes effect at once.
func (call *call) checkQuota(byteCount int64) error {
	if call.caller.Limits.CheckQuota(byteCount) != nil {
		call.refreshCaller()
	}
	return call.caller.Limits.CheckQuota(byteCount)
}
