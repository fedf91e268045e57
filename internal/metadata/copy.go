package metadata

import (
	"cmp"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
)

// ErrHasHistory means that a bucket is versioned, so a copy of an object onto itself needs content of its own.
const ErrHasHistory errkind.Kind = "bucket is versioned"

// ReplaceAttributes copies an object of an unversioned bucket onto itself, and keeps its content and ETag.
const ReplaceAttributes tablet.Method[ReplaceAttributesRequest, Object] = "metadata.ReplaceAttributes"

// ReplaceAttributesRequest gives the current version of a key new attributes and a new modification time.
type ReplaceAttributesRequest struct {
	ObjectAddress
	Attributes Attributes
	Condition  WriteCondition
	Inherited  InheritedAttributes `cbor:",omitzero"`
}

func replaceAttributes(transaction *tablet.Transaction, request ReplaceAttributesRequest) (Object, error) {
	versions, err := loadVersionsForUpdate(transaction, request.ObjectAddress)
	if err != nil {
		return Object{}, err
	} else if versions.hasHistory() {
		return Object{}, ErrHasHistory.Errorf("a copy of key %q onto itself must add a version", request.Key)
	}
	object, err := versions.requireVersion("")
	if err := cmp.Or(err, versions.marker.ObjectLock.checkAttributes(request.Attributes), request.Condition.checkObject(request.Key, versions.listed)); err != nil {
		return Object{}, err
	}
	object.Attributes = request.Inherited.mergeAttributes(request.Attributes, versions.listed)
	object.ModifiedAt = getModificationTime(versions.listed, transaction.GetTime())
	versions.putVersion(object)
	object.Expiry, err = versions.getExpiry(object)
	return object, cmp.Or(err, versions.storeChanges(transaction))
}

// InheritedAttributes selects what a copy onto itself takes from the current version. The commit reads them, because
// they can change while the content, which WriteCondition.IfContent fixes, does not.
type InheritedAttributes struct{ Headers, Tags bool }

// mergeAttributes returns the attributes that a write stores. current is the version that checkObject has accepted.
func (inherited InheritedAttributes) mergeAttributes(requested Attributes, current *Object) Attributes {
	if inherited.Headers && current != nil {
		requested.Headers = current.Attributes.Headers
	}
	if inherited.Tags && current != nil {
		requested.Tags = current.Attributes.Tags
	}
	return requested
}
