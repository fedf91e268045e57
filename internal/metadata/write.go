package metadata

import (
	"cmp"
	"errors"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/lifecycle"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// LeaseDuration is how long a body in progress or a pin survives without renewal. Expiry can fail a
// request, but never corrupts one: expiry and use are transactions on the same record.
const LeaseDuration = 30 * time.Second

// Methods that write objects.
const (
	// ExtendBody registers an extent of an unfinished body, if there is one, and renews the body's lease.
	ExtendBody tablet.Method[BodyRequest, Empty] = "metadata.ExtendBody"
	// AbortBody frees the extents of a body, unless it has been committed.
	AbortBody    tablet.Method[BodyRequest, Empty]                = "metadata.AbortBody"
	CommitObject tablet.Method[CommitObjectRequest, CommitResult] = "metadata.CommitObject"
)

// ObjectAddress names a key of a bucket.
type ObjectAddress struct {
	Bucket bucketmeta.BucketID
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
	Extent    *shard.Extent
	EndOffset int64
	// VolumeCreatedAt is from the volume record by which Extent was written.
	VolumeCreatedAt time.Time `cbor:",omitzero"`
}

func (request BodyRequest) getBodyKey() []byte { return newBodyKey(request.Content, request.Body) }
func (request BodyRequest) getLockKey() string { return string(request.getBodyKey()) }

// bodyLease keeps the extents of an unfinished body live.
type bodyLease struct {
	ExpiresAt time.Time `cbor:"1,keyasint"`
}

// appendExtent checks that the body may still grow, and registers the request's extent.
func appendExtent(transaction *tablet.Transaction, request BodyRequest) error {
	if err := admitBody(transaction, request); err != nil {
		return err
	}
	if request.HasLease {
		if err := requireLease(transaction, request); err != nil {
			return err
		}
	}
	if request.Extent == nil {
		return nil
	}
	key := table.AppendInteger(request.getBodyKey(), request.EndOffset)
	return volumemeta.RegisterExtent(transaction, key, *request.Extent, request.Bucket, request.VolumeCreatedAt)
}

// admitBody checks the bucket and the upload of a body. A body starts on the owner of its key, or on the home of its
// upload, and continues there after a transfer.
func admitBody(reader tablet.Reader, request BodyRequest) error {
	isPart := request.Body != BodyID{}
	if isPart {
		if pending, err := findPendingUpload(reader, request.ContentAddress); err != nil || pending != nil {
			return err
		}
	}
	_, err := getOwnerMarker(reader, request.ObjectAddress)
	switch {
	case errors.Is(err, ErrKeyMoved) && request.HasLease && !isPart:
		return nil
	case errors.Is(err, ErrBucketClosed) && request.HasLease && request.Extent == nil:
		// A renewal adds nothing to the bucket, and must not fail behind a marker that an abandoned deletion has closed.
	case err != nil:
		return err
	}
	if !isPart {
		return nil
	}
	upload, err := readUpload(reader, request.ContentAddress)
	if upload.Home != 0 {
		return newForeignUploadError(request.ContentAddress)
	}
	return err
}

func requireLease(reader tablet.Reader, request BodyRequest) error {
	version, err := bodyLeaseTable.GetVersion(reader, request.getBodyKey())
	if err == nil && version == 0 {
		err = errkind.Unavailable.Errorf("the request body expired after %s without progress", LeaseDuration)
	}
	return err
}

// finishBody registers the last extent of a body and ends its lease.
func finishBody(transaction *tablet.Transaction, request BodyRequest) error {
	if request.HasLease {
		bodyLeaseTable.Delete(transaction, request.getBodyKey())
	}
	return appendExtent(transaction, request)
}

func extendBody(transaction *tablet.Transaction, request BodyRequest) (Empty, error) {
	bodyLeaseTable.Put(transaction, request.getBodyKey(), bodyLease{ExpiresAt: transaction.GetTime().Add(LeaseDuration)})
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
	volumemeta.EnqueueGarbage(transaction, bodyKey)
}

// CommitObjectRequest finishes a body and makes it the current version of its key.
type CommitObjectRequest struct {
	BodyRequest
	Object    Object
	Condition WriteCondition
	Inherited InheritedAttributes `cbor:",omitzero"`
}

func (request CommitObjectRequest) getLockKey() string { return request.ObjectAddress.getLockKey() }

// CommitResult holds the fields of a new version that its commit assigns.
type CommitResult struct {
	VersionID  VersionID        `cbor:"1,keyasint,omitempty"`
	ModifiedAt time.Time        `cbor:"2,keyasint"`
	Expiry     lifecycle.Expiry `cbor:"3,keyasint,omitzero"`
}

func commitObject(transaction *tablet.Transaction, request CommitObjectRequest) (CommitResult, error) {
	if err := finishBody(transaction, request.BodyRequest); err != nil {
		return CommitResult{}, err
	}
	return commitVersion(transaction, request)
}

func commitVersion(transaction *tablet.Transaction, request CommitObjectRequest) (CommitResult, error) {
	object := &request.Object
	err := replaceObject(transaction, request.ObjectAddress, object, request.Condition, request.Inherited)
	return CommitResult{object.VersionID, object.ModifiedAt, object.Expiry}, err
}

// replaceObject makes object the current version of a key, and sets the fields of object that the commit assigns.
func replaceObject(
	transaction *tablet.Transaction,
	address ObjectAddress,
	object *Object,
	condition WriteCondition,
	inherited InheritedAttributes,
) error {
	versions, err := loadVersionsForUpdate(transaction, address)
	if err != nil {
		return err
	}
	lock, now := versions.marker.ObjectLock, transaction.GetTime()
	if object.Attributes, err = versions.admitWrite(object.Attributes, condition, inherited); err != nil {
		return err
	}
	if condition.Origin != nil {
		err = versions.importVersion(object, now, *condition.Origin)
	} else {
		if object.Attributes.Retention.Mode == "" {
			object.Attributes.Retention = lock.GetDefaultRetention(now)
		}
		err = versions.addVersion(object, now, condition.ProposedID)
	}
	if err != nil {
		return err
	}
	if object.Expiry, err = versions.getExpiry(*object); err != nil {
		return err
	}
	return versions.storeChanges(transaction)
}

// admitWrite checks the attributes and the condition of a write, and returns the attributes that it stores.
func (versions *keyVersions) admitWrite(
	requested Attributes,
	condition WriteCondition,
	inherited InheritedAttributes,
) (Attributes, error) {
	err := cmp.Or(checkAttributes(versions.marker.ObjectLock, requested),
		condition.checkObject(versions.address.Key, versions.listed),
		versions.marker.checkDefaultEncryption(condition.IfDefaultEncryption))
	if err != nil || condition.IfContent == (ContentID{}) {
		return requested, err
	}
	source, err := versions.findVersion(condition.SourceVersion)
	if err != nil {
		return requested, err
	}
	if source == nil || source.Content != condition.IfContent {
		kind := errkind.Unavailable
		if condition.ReportsSourceChange {
			kind = ErrSourceChanged
		}
		return requested, kind.Errorf(
			"key %q was written or deleted while it was being copied onto itself", versions.address.Key)
	}
	if limit := condition.IfSourceUnmodifiedSince; !limit.IsZero() &&
		source.ModifiedAt.Truncate(time.Second).After(limit) {
		return requested, ErrPreconditionFailed.Errorf(
			"key %q was modified after %s",
			versions.address.Key,
			limit.UTC().Format(time.RFC3339),
		)
	}
	return inherited.mergeAttributes(requested, source.Attributes), nil
}

// checkObject takes nil for a key that is absent or whose current version is a delete marker.
func (condition WriteCondition) checkObject(key string, current *Object) error {
	switch {
	case condition.IfAbsent && current != nil:
		return ErrPreconditionFailed.Errorf("key %q already exists", key)
	case condition.IfNoneMatch != "" && current != nil && condition.IfNoneMatch == current.ETag:
		return ErrPreconditionFailed.Errorf("key %q has the excluded ETag %q", key, current.ETag)
	case condition.IfMatch != "" && current == nil:
		return NewMissingError(key, "")
	case condition.IfMatch != "" && condition.IfMatch != "*" && condition.IfMatch != current.ETag:
		return ErrPreconditionFailed.Errorf("key %q does not have ETag %q", key, condition.IfMatch)
	}
	return nil
}
