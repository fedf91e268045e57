package s3

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"restripe/internal/base/datakey"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/writepath"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

const (
	testAccessKey = "test-access-key"
	testSecretKey = "test-secret-key"
)

type memoryObject struct {
	metadata.Object
	data []byte
}

type memoryUpload struct {
	metadata.Upload
	parts map[int]memoryObject
}

// memoryBackend is a Backend without a minimum part size. It holds objects by bucket and key.
type memoryBackend struct {
	// Backend is nil. It supplies the methods that only the tests of real clusters call.
	Backend
	mutex   sync.Mutex
	buckets map[string]map[string]memoryObject
	uploads map[object.UploadAddress]memoryUpload
}

func newMemoryBackend() *memoryBackend {
	return &memoryBackend{buckets: map[string]map[string]memoryObject{}, uploads: map[object.UploadAddress]memoryUpload{}}
}

func (backend *memoryBackend) updateBucket(name string, update func(objects map[string]memoryObject) error) error {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	if backend.buckets[name] == nil {
		return bucketmeta.ErrNoSuchBucket
	}
	return update(backend.buckets[name])
}

func (backend *memoryBackend) updateUpload(address object.UploadAddress, update func(memoryUpload) error) error {
	return backend.updateBucket(address.Bucket, func(map[string]memoryObject) error {
		if upload, exists := backend.uploads[address]; exists {
			return update(upload)
		}
		return metadata.ErrNoSuchUpload
	})
}

func (backend *memoryBackend) CreateBucket(_ context.Context, name string, _ bucketmeta.Configuration) error {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	if backend.buckets[name] != nil {
		return bucketmeta.ErrBucketExists
	}
	backend.buckets[name] = map[string]memoryObject{}
	return nil
}

func (backend *memoryBackend) HeadBucket(_ context.Context, name string) error {
	return backend.updateBucket(name, func(map[string]memoryObject) error { return nil })
}

func (*memoryBackend) GetDefaultEncryption(context.Context, string) (datakey.Policy, error) {
	return datakey.Policy{}, nil
}

func (backend *memoryBackend) DeleteBucketIf(_ context.Context, name string, _ func(bucketmeta.ObjectLock) error) error {
	return backend.updateBucket(name, func(objects map[string]memoryObject) error {
		if len(objects) > 0 {
			return metadata.ErrBucketNotEmpty
		}
		delete(backend.buckets, name)
		return nil
	})
}

func (backend *memoryBackend) ListBuckets(context.Context) (buckets []object.BucketInfo, err error) {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	for name := range backend.buckets {
		buckets = append(buckets, object.BucketInfo{Name: name, CreatedAt: time.Unix(0, 0)})
	}
	return buckets, nil
}

func newMemoryObject(data []byte) memoryObject {
	return memoryObject{metadata.Object{Content: metadata.NewContentID(), Size: int64(len(data)), ETag: fmt.Sprintf("%x", md5.Sum(data)), ModifiedAt: time.Now()}, data}
}

// readBody does not check Body.Size, so that the tests depend on the checks of Body.Reader.
func readBody(body object.Body) (memoryObject, error) {
	data, err := io.ReadAll(body.Reader)
	if err != nil {
		return memoryObject{}, writepath.ErrIncompleteBody.Errorf("read body: %w", err)
	}
	stored := newMemoryObject(data)
	if body.GetChecksum != nil {
		stored.Checksum = body.GetChecksum()
	}
	if body.MD5 != nil && hex.EncodeToString(body.MD5) != stored.ETag {
		return memoryObject{}, object.ErrBadDigest
	}
	return stored, nil
}

func commitObject(objects map[string]memoryObject, key string, stored memoryObject, condition metadata.WriteCondition) error {
	previous, exists := objects[key]
	if condition.IfAbsent && exists || condition.IfMatch != "" && condition.IfMatch != previous.ETag {
		return metadata.ErrPreconditionFailed
	}
	objects[key] = stored
	return nil
}

func (backend *memoryBackend) PutObject(_ context.Context, request object.PutRequest) (metadata.Object, error) {
	stored, err := readBody(request.Body)
	if err != nil {
		return metadata.Object{}, err
	}
	stored.Attributes = request.Attributes
	return stored.Object, backend.updateBucket(request.Bucket, func(objects map[string]memoryObject) error {
		return commitObject(objects, request.Key, stored, request.Condition)
	})
}

func (backend *memoryBackend) findObject(bucket, key string) (stored memoryObject, err error) {
	err = backend.updateBucket(bucket, func(objects map[string]memoryObject) error {
		var exists bool
		if stored, exists = objects[key]; !exists {
			return metadata.ErrNoSuchKey.Errorf("key %s does not exist", key)
		}
		return nil
	})
	return stored, err
}

func (backend *memoryBackend) HeadObject(_ context.Context, bucket, key string, _ metadata.VersionID) (metadata.Object, error) {
	stored, err := backend.findObject(bucket, key)
	return stored.Object, err
}

type downloadBody struct{ io.Reader }

func (body downloadBody) WriteTo(writer io.Writer) (int64, error) {
	return io.Copy(writer, body.Reader)
}
func (downloadBody) Close() error { return nil }

func (backend *memoryBackend) GetObject(ctx context.Context, request object.GetRequest) (*object.Download, error) {
	access.ConfirmBucket(ctx, request.Bucket)
	stored, err := backend.findObject(request.Bucket, request.Key)
	if err != nil {
		return nil, err
	}
	byteRange, err := request.SelectBytes(stored.Object, nil)
	if err != nil {
		return nil, err
	}
	offset, length, _ := byteRange.ResolveRange(stored.Size)
	return &object.Download{Object: stored.Object, Offset: offset, Length: length, Body: downloadBody{bytes.NewReader(stored.data[offset:][:length])}}, nil
}

func (backend *memoryBackend) DeleteObjects(_ context.Context, bucket string, targets []metadata.DeleteTarget) ([]object.DeleteResult, error) {
	return make([]object.DeleteResult, len(targets)), backend.updateBucket(bucket, func(objects map[string]memoryObject) error {
		for _, target := range targets {
			delete(objects, target.Key)
		}
		return nil
	})
}

func selectPage(entries []metadata.ListEntry, query metadata.ListQuery) metadata.ListPage {
	slices.SortFunc(entries, func(left, right metadata.ListEntry) int {
		return strings.Compare(left.Key+"\x00"+left.Upload.String(), right.Key+"\x00"+right.Upload.String())
	})
	var selected []metadata.ListEntry
	for _, entry := range entries {
		suffix, hasPrefix := strings.CutPrefix(entry.Key, query.Prefix)
		if group, _, isGrouped := strings.Cut(suffix, query.Delimiter); isGrouped && query.Delimiter != "" {
			entry = metadata.ListEntry{Key: query.Prefix + group + query.Delimiter, IsPrefix: true}
		}
		isLaterUpload := query.AfterUpload != metadata.ContentID{} && entry.Upload.String() > query.AfterUpload.String()
		if hasPrefix && (entry.Key > query.After || entry.Key == query.After && isLaterUpload) {
			selected = append(selected, entry)
		}
	}
	selected = slices.Compact(selected)
	return metadata.ListPage{Entries: selected[:min(len(selected), query.Limit)], IsTruncated: len(selected) > query.Limit}
}

func (backend *memoryBackend) ListObjects(ctx context.Context, bucket string, query metadata.ListQuery) (metadata.ListPage, error) {
	access.ConfirmBucket(ctx, bucket)
	var entries []metadata.ListEntry
	err := backend.updateBucket(bucket, func(objects map[string]memoryObject) error {
		for key, stored := range objects {
			entries = append(entries, metadata.ListEntry{Key: key, Size: stored.Size, ETag: stored.ETag, ModifiedAt: stored.ModifiedAt})
		}
		return nil
	})
	return selectPage(entries, query), err
}

func (backend *memoryBackend) ListUploads(_ context.Context, bucket string, query metadata.ListQuery) (metadata.ListPage, error) {
	var entries []metadata.ListEntry
	err := backend.updateBucket(bucket, func(map[string]memoryObject) error {
		for address, upload := range backend.uploads {
			if address.Bucket == bucket {
				entries = append(entries, metadata.ListEntry{Key: upload.Key, Upload: upload.ID, ModifiedAt: upload.StartedAt})
			}
		}
		return nil
	})
	return selectPage(entries, query), err
}

func (backend *memoryBackend) CreateUpload(
	_ context.Context, bucket, key string, request metadata.CreateUploadRequest,
) (metadata.Upload, error) {
	upload := metadata.Upload{
		Key: key, ID: metadata.NewContentID(), StartedAt: time.Now(), Attributes: request.Attributes,
		ChecksumScheme: request.ChecksumScheme,
	}
	return upload, backend.updateBucket(bucket, func(map[string]memoryObject) error {
		backend.uploads[object.UploadAddress{Bucket: bucket, Key: key, ID: upload.ID}] = memoryUpload{upload, map[int]memoryObject{}}
		return nil
	})
}

func (stored memoryObject) describePart(number int) metadata.Part {
	return metadata.Part{Number: number, Size: stored.Size, ETag: stored.ETag, ModifiedAt: stored.ModifiedAt, Checksum: stored.Checksum}
}

func (backend *memoryBackend) UploadPart(_ context.Context, address object.UploadAddress, number int, body object.Body) (metadata.Part, error) {
	stored, err := readBody(body)
	if err != nil {
		return metadata.Part{}, err
	}
	return stored.describePart(number), backend.updateUpload(address, func(upload memoryUpload) error {
		upload.parts[number] = stored
		return nil
	})
}

func (backend *memoryBackend) GetUpload(_ context.Context, address object.UploadAddress) (found metadata.Upload, err error) {
	err = backend.updateUpload(address, func(upload memoryUpload) error {
		found = upload.Upload
		return nil
	})
	return found, err
}

func (backend *memoryBackend) CompleteUpload(_ context.Context, address object.UploadAddress, completion metadata.Completion) (metadata.Object, error) {
	references, condition := completion.Parts, completion.Condition
	var stored memoryObject
	err := backend.updateUpload(address, func(upload memoryUpload) error {
		var data []byte
		for _, reference := range references {
			part := upload.parts[reference.Number]
			if part.ETag != reference.ETag || reference.Checksum != (metadata.Checksum{}) && reference.Checksum != part.Checksum {
				return metadata.ErrInvalidPart
			}
			data = append(data, part.data...)
		}
		stored = newMemoryObject(data)
		stored.ETag, stored.Attributes = fmt.Sprintf("%s-%d", stored.ETag, len(references)), upload.Attributes
		if err := commitObject(backend.buckets[address.Bucket], address.Key, stored, condition); err != nil {
			return err
		}
		delete(backend.uploads, address)
		return nil
	})
	return stored.Object, err
}

func (backend *memoryBackend) AbortUpload(_ context.Context, address object.UploadAddress) error {
	return backend.updateUpload(address, func(memoryUpload) error {
		delete(backend.uploads, address)
		return nil
	})
}

func (backend *memoryBackend) ListParts(_ context.Context, address object.UploadAddress, afterNumber, limit int) (metadata.PartPage, error) {
	var parts []metadata.Part
	err := backend.updateUpload(address, func(upload memoryUpload) error {
		for _, number := range slices.Sorted(maps.Keys(upload.parts)) {
			if number > afterNumber {
				parts = append(parts, upload.parts[number].describePart(number))
			}
		}
		return nil
	})
	return metadata.PartPage{Parts: parts[:min(len(parts), limit)], IsTruncated: len(parts) > limit}, err
}
