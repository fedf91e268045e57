package metadata

import (
	"errors"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
)

// ErrKeyMoved means that the tablet does not own a key, because a transfer has moved it or is moving it. The request had
// no effect. The caller repeats it once the root has a later version of the bucket's Directory.
const ErrKeyMoved errkind.Kind = "key moved"

var errKeyMoved = ErrKeyMoved.Errorf("the key is being transferred to another tablet")

// ownsKey reports whether the tablet may read and change the records of key. The tablets of a hashed range all own it,
// and rely on the gateways to hash.
func (bucket marker) ownsKey(key string) bool {
	isExcluded, _ := bucket.Excluded.locateKey(key)
	return !isExcluded
}

func (bucket marker) requireKey(key string) error {
	if !bucket.ownsKey(key) {
		return errKeyMoved
	}
	return nil
}

// getOwnerMarker is getOpenMarker for a request on one key. Ownership is checked first, because the marker of a former
// owner receives no further changes.
func getOwnerMarker(reader tablet.Reader, address ObjectAddress) (marker, error) {
	current, err := getOpenMarker(reader, address.Bucket)
	if !current.ownsKey(address.Key) {
		err = errKeyMoved
	}
	return current, err
}

// requireOwnedKey accepts a closed marker. The bucket may then have been deleted, which only the root can tell.
func requireOwnedKey(reader tablet.Reader, address ObjectAddress) error {
	if _, err := getOwnerMarker(reader, address); !errors.Is(err, ErrBucketClosed) {
		return err
	}
	return nil
}
