package metadata

import (
	"errors"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
)

// ErrKeyMoved means that the tablet does not own a key, because a transfer has moved it or is moving it. The request
// had no effect. The caller repeats it once the root has a later version of the bucket's Directory.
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

// ownsKeys takes a range that is not empty.
func (bucket marker) ownsKeys(keys KeyRange) bool {
	isExcluded, end := bucket.Excluded.locateKey(keys.Start)
	return !isExcluded && keys.Intersect(KeyRange{End: end}) == keys
}

func (bucket marker) listOwnedRanges() (ranges []KeyRange) {
	for start := ""; ; {
		isExcluded, end := bucket.Excluded.locateKey(start)
		if !isExcluded {
			ranges = append(ranges, KeyRange{start, end})
		}
		if start = end; start == "" {
			return ranges
		}
	}
}

// storeOwnership stores the marker of a bucket with keys included or excluded.
func storeOwnership(transaction *tablet.Transaction, id BucketID, bucket marker, keys KeyRange, isOwned bool) {
	bucket.Excluded = bucket.Excluded.setMembership(keys, !isOwned)
	markerTable.Put(transaction, id[:], bucket)
	if bucket.Excluded == "" || bucket.Excluded == allKeys {
		partialShareTable.Delete(transaction, id[:])
	} else {
		partialShareTable.Put(transaction, id[:], Empty{})
	}
}

// removeOwnership belongs to the removal of a marker. No batch is open then, because that would block the deletion.
func removeOwnership(transaction *tablet.Transaction, id BucketID) {
	lastBatchTable.Delete(transaction, id[:])
	partialShareTable.Delete(transaction, id[:])
}
