package object

import (
	"context"
	"errors"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/gateway/bucketcache"
	"restripe/internal/gateway/readpath"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

// maxOpenAttempts bounds the attempts to read one content.
const maxOpenAttempts = 8

// GetObject opens a version of a key. The first bytes have been read when it returns.
func (store *Store) GetObject(ctx context.Context, request GetRequest) (*Download, error) {
	return bucketcache.WithBucket(ctx, store.buckets, request.Bucket, func(bucket bucketmeta.Bucket) (*Download, error) {
		lookup := metadata.GetRequest{
			ObjectAddress: metadata.ObjectAddress{Bucket: bucket.ID, Key: request.Key}, VersionID: request.VersionID,
			IncludePieces: true, Range: request.Range, Parts: request.Parts,
		}
		var lastErr error
		var lastContent metadata.ContentID
		for attemptCount := 0; attemptCount < maxOpenAttempts; attemptCount++ {
			response, err := store.lookUpObject(ctx, bucket, lookup)
			if err != nil {
				return nil, err
			}
			if response.Object.Content != lastContent {
				lastContent, attemptCount = response.Object.Content, 0
			}
			download, err := newDownload(request, response)
			if err != nil {
				return nil, err
			}
			// A failure may mean that the version was freed in between. A pinned read rules that out.
			isRetry := lastErr != nil
			download.Body, lastErr = store.downloads.OpenStream(ctx, readpath.ContentRange{
				Home: response.Object.GetHome(bucket.SelectTablet(request.Key)), Address: lookup.ObjectAddress,
				Object: response.Object, Pieces: response.Pieces,
				Offset: download.Offset, Length: download.Length, DataKey: download.dataKey,
			}, isRetry)
			if lastErr == nil {
				return download, nil
			}
			if isRetry && !errors.Is(lastErr, errkind.Conflict) {
				return nil, lastErr
			}
		}
		return nil, errkind.Unavailable.Errorf("%w", lastErr)
	})
}

func newDownload(request GetRequest, response metadata.GetResponse) (*Download, error) {
	object := response.Object
	byteRange, err := request.SelectBytes(object, response.Parts)
	if err != nil {
		return nil, err
	}
	offset, length, isSatisfiable := byteRange.ResolveRange(object.Size)
	if !isSatisfiable {
		return nil, ErrInvalidRange.Errorf("the range selects none of the object's %d bytes", object.Size)
	}
	dataKey, err := request.openDataKey(object)
	return &Download{Object: object, Offset: offset, Length: length, dataKey: dataKey}, err
}

// openDataKey returns nil for an unencrypted version.
func (request GetRequest) openDataKey(version metadata.Object) (*datakey.Key, error) {
	if version.Encryption == nil {
		return nil, nil
	}
	if request.OpenKey == nil {
		return nil, errkind.Invalid.Errorf("key %q is encrypted, and the read has no encryption key", request.Key)
	}
	return request.OpenKey(version.Encryption)
}
