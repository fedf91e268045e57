package metadata

import (
	"cmp"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
)

// ErrHasHistory means that a bucket is versioned, so a copy of an object onto itself needs content of its own.
const ErrHasHistory errkind.Kind = "bucket is versioned"

// ErrSourceChanged means that a copy to the key of its source has had no effect, because that source has been replaced
// or removed since its lookup.
const ErrSourceChanged errkind.Kind = "copy source changed"

// ReplaceAttributes copies an object of an unversioned bucket onto itself, and keeps its content and ETag.
const ReplaceAttributes tablet.Method[ReplaceAttributesRequest, Object] = "metadata.ReplaceAttributes"

// ReplaceAttributesRequest gives the current version of a key new attributes and a new modification time.
type ReplaceAttributesRequest struct {
	ObjectAddress
	Attributes Attributes
	Condition  WriteCondition
	Inherited  InheritedAttributes `cbor:",omitzero"`
	// Checksum, unless it is zero, is a new checksum of Condition.IfContent.
	Checksum Checksum `cbor:",omitzero"`
}

func replaceAttributes(transaction *tablet.Transaction, request ReplaceAttributesRequest) (Object, error) {
	versions, err := loadVersionsForUpdate(transaction, request.ObjectAddress)
	if err != nil {
		return Object{}, err
	} else if versions.hasHistory() {
		return Object{}, ErrHasHistory.Errorf("a copy of key %q onto itself must add a version", request.Key)
	}
	object, err := versions.requireVersion("")
	if err == nil {
		object.Attributes, err = versions.admitWrite(request.Attributes, request.Condition, request.Inherited)
	}
	if err != nil {
		return Object{}, err
	}
	object.Checksum = cmp.Or(request.Checksum, object.Checksum)
	object.ModifiedAt, object.IsImported = getModificationTime(versions.listed, transaction.GetTime()), false
	versions.putVersion(object)
	object.Expiry, err = versions.getExpiry(object)
	return object, cmp.Or(err, versions.storeChanges(transaction))
}

// InheritedAttributes selects what a copy onto itself takes from its source. The commit reads them, because
// they can change while the content, which WriteCondition.IfContent fixes, does not.
type InheritedAttributes struct{ Headers, Tags bool }

// mergeAttributes returns the attributes that a write stores.
func (inherited InheritedAttributes) mergeAttributes(requested, source Attributes) Attributes {
	if inherited.Headers {
		requested.Headers = source.Headers
	}
	if inherited.Tags {
		requested.Tags = source.Tags
	}
	return requested
}
