package metadata

import (
	"time"

	"restripe/internal/errkind"
	"restripe/internal/table"
	"restripe/internal/tablet"
)

// LeaseDuration is how long a body in progress or a pin survives without renewal. Expiry can fail a
// request, but never corrupts one: expiry and use are transactions on the same record.
const LeaseDuration = 30 * time.Second

// Methods that write objects.
const (
	// ExtendBody registers an extent of an unfinished body, if there is one, and renews the body's lease.
	ExtendBody tablet.Method[BodyRequest, Empty] = "metadata.ExtendBody"
	// AbortBody frees the extents of a body, unless it has been committed.
	AbortBody     tablet.Method[BodyRequest, Empty]         = "metadata.AbortBody"
	CommitObject  tablet.Method[CommitObjectRequest, Empty] = "metadata.CommitObject"
	DeleteObjects tablet.Method[DeleteRequest, Empty]       = "metadata.DeleteObjects"
)

// ObjectAddress names a key of a bucket.
type ObjectAddress struct {
	Bucket BucketID
	Key    string
}

func (address ObjectAddress) getObjectKey() []byte { return newObjectKey(address.Bucket, address.Key) }
func (address ObjectAddress) getLockKey() string   { return string(address.getObjectKey()) }

// ContentAddress names a multipart upload, or one version of a key.
type ContentAddress struct {
	ObjectAddress
	Content ContentID
}

// BodyRequest identifies a body and carries its next extent.
type BodyRequest struct {
	ContentAddress
	// Body is zero for PutObject. Otherwise it is a part, and Content is its upload.
	Body BodyID
	// HasLease is true once an ExtendBody has succeeded.
	HasLease bool
	// Extent, if not nil, holds the bytes of the body that end at EndOffset.
	Extent    *Extent
	EndOffset int64
}

func (request BodyRequest) getBodyKey() []byte { return newBodyKey(request.Content, request.Body) }
func (request BodyRequest) getLockKey() string { return string(request.getBodyKey()) }

// bodyLease keeps the extents of an unfinished body live.
type bodyLease struct {
	ExpiresAt time.Time `cbor:"1,keyasint"`
}

// appendExtent checks that the body may still grow, and registers the request's extent.
func appendExtent(transaction *tablet.Transaction, request BodyRequest) error {
	if err := requireOpenMarker(transaction, request.Bucket); err != nil {
		return err
	}
	if request.Body != (BodyID{}) {
		if _, err := getUpload(transaction, request.ContentAddress); err != nil {
			return err
		}
	}
	if request.HasLease {
		if version, err := bodyLeaseTable.GetVersion(transaction, request.getBodyKey()); err != nil {
			return err
		} else if version == 0 {
			return errkind.Unavailable.Errorf("the request body expired after %s without progress", LeaseDuration)
		}
	}
	if request.Extent == nil {
		return nil
	}
	extentTable.Put(transaction, table.AppendInteger(request.getBodyKey(), request.EndOffset), *request.Extent)
	return registerExtent(transaction, *request.Extent)
}

// finishBody registers the last extent of a body and ends its lease.
func finishBody(transaction *tablet.Transaction, request BodyRequest) error {
	if request.HasLease {
		bodyLeaseTable.Delete(transaction, request.getBodyKey())
	}
	return appendExtent(transaction, request)
}

func extendBody(transaction *tablet.Transaction, request BodyRequest) (Empty, error) {
	bodyLeaseTable.Put(transaction, request.getBodyKey(), bodyLease{ExpiresAt: time.Now().Add(LeaseDuration)})
	return Empty{}, appendExtent(transaction, request)
}

func abortBody(transaction *tablet.Transaction, request BodyRequest) (Empty, error) {
	version, err := bodyLeaseTable.GetVersion(transaction, request.getBodyKey())
	if version != 0 {
		discardBody(transaction, request.getBodyKey())
	}
	return Empty{}, err
}

func discardBody(transaction *tablet.Transaction, bodyKey []byte) {
	bodyLeaseTable.Delete(transaction, bodyKey)
	enqueueGarbage(transaction, bodyKey)
}

// CommitObjectRequest finishes a body and makes it the current version of its key.
type CommitObjectRequest struct {
	BodyRequest
	Object    Object
	Condition WriteCondition
}

func (request CommitObjectRequest) getLockKey() string { return request.ObjectAddress.getLockKey() }

func commitObject(transaction *tablet.Transaction, request CommitObjectRequest) (Empty, error) {
	if err := finishBody(transaction, request.BodyRequest); err != nil {
		return Empty{}, err
	}
	return Empty{}, replaceObject(transaction, request.ObjectAddress, &request.Object, request.Condition)
}

// replaceObject is the one place where the current version of a key changes. A nil object deletes it.
func replaceObject(transaction *tablet.Transaction, address ObjectAddress, object *Object, condition WriteCondition) error {
	key := address.getObjectKey()
	previous, exists, err := objectTable.Get(transaction, key)
	switch {
	case err != nil:
		return err
	case condition.IfAbsent && exists:
		return ErrPreconditionFailed.Errorf("key %q already exists", address.Key)
	case condition.IfMatch != "" && !exists:
		return ErrNoSuchKey.Errorf("key %q does not exist", address.Key)
	case condition.IfMatch != "" && condition.IfMatch != "*" && condition.IfMatch != previous.ETag:
		return ErrPreconditionFailed.Errorf("key %q has ETag %q, expected %q", address.Key, previous.ETag, condition.IfMatch)
	}
	if previous.Size > 0 || previous.PartCount > 0 {
		enqueueGarbage(transaction, previous.Content[:])
	}
	if object != nil {
		objectTable.Put(transaction, key, *object)
	} else if exists {
		objectTable.Delete(transaction, key)
	}
	return nil
}

// DeleteRequest deletes keys that are distinct and belong to one tablet.
type DeleteRequest struct {
	Bucket BucketID
	Keys   []string
}

func (request DeleteRequest) getLockKey() string {
	if len(request.Keys) == 0 {
		return ""
	}
	return ObjectAddress{request.Bucket, request.Keys[0]}.getLockKey()
}

func deleteObjects(transaction *tablet.Transaction, request DeleteRequest) (Empty, error) {
	for _, key := range request.Keys {
		if err := replaceObject(transaction, ObjectAddress{request.Bucket, key}, nil, WriteCondition{}); err != nil {
			return Empty{}, err
		}
	}
	return Empty{}, requireOpenMarker(transaction, request.Bucket)
}
