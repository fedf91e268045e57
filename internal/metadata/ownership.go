package metadata

import (
	"errors"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
)

// ErrKeyMoved means that the tablet does not own a key, because a transfer has moved it or is moving it. The request
// had no effect. The caller repeats it once the root has a later version of the bucket's Directory.
const ErrKeyMoved errkind.Kind = "key moved"

var errKeyMoved = ErrKeyMoved.Errorf("the key is being transferred to another tablet")

// ownsKey reports whether the tablet may read and change the records of key.
func (bucket marker) ownsKey(key string) bool {
	excluded, _ := bucket.Excluded.LocateKey(key)
	return !excluded.HasKey(key)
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

// selectOwnedKeys returns the first keys of region of which the tablet owns all its slots, and false if there are none.
func (bucket marker) selectOwnedKeys(region keyspace.Region) (keyspace.KeyRange, bool) {
	for start := region.Keys.Start; ; {
		excluded, end := bucket.Excluded.LocateKey(start)
		if excluded.IntersectSlots(region.Slots) != "" {
			return keyspace.KeyRange{Start: region.Keys.Start, End: start}, start != region.Keys.Start
		}
		if end == "" || !region.Keys.HasKey(end) {
			return region.Keys, true
		}
		start = end
	}
}

// listSoleRanges returns the ranges of which the tablet owns all slots.
func (bucket marker) listSoleRanges() (ranges []keyspace.KeyRange) {
	for start := ""; ; {
		excluded, end := bucket.Excluded.LocateKey(start)
		if excluded == "" {
			ranges = append(ranges, keyspace.KeyRange{Start: start, End: end})
		}
		start = end
		if start == "" {
			return ranges
		}
	}
}

// limitToSlots precedes the first batch of a tablet. Until then it owns the same slots of all keys, but the marker of
// an earlier release does not record them, and relies on the gateways to hash. That is safe only while every directory
// that has ever existed gives the tablet the same keys.
func (bucket *marker) limitToSlots(reader tablet.Reader, id bucketmeta.BucketID, slots keyspace.SlotSet) error {
	if bucket.Excluded != "" {
		return nil
	}
	lastBatchVersion, err := lastBatchTable.GetVersion(reader, id[:])
	if lastBatchVersion == 0 {
		bucket.Excluded = keyspace.AllKeys.SetMembership(keyspace.Region{Slots: slots}, false)
	}
	return err
}

// storeOwnership stores the marker of a bucket with region included or excluded.
func storeOwnership(
	transaction *tablet.Transaction,
	id bucketmeta.BucketID,
	bucket marker,
	region keyspace.Region,
	isOwned bool,
) {
	bucket.Excluded = bucket.Excluded.SetMembership(region, !isOwned)
	markerTable.Put(transaction, id[:], bucket)
	if bucket.Excluded == "" || bucket.Excluded == keyspace.AllKeys {
		partialShareTable.Delete(transaction, id[:])
	} else {
		partialShareTable.Put(transaction, id[:], Empty{})
	}
}

// removeOwnership belongs to the removal of a marker. No batch is open then, because that would block the deletion.
// The last batch number stays as a tombstone. Without it, a late PrepareDestination would create an open marker, and a
// late chunk would then restore deleted records and own their keys.
func removeOwnership(transaction *tablet.Transaction, id bucketmeta.BucketID) {
	partialShareTable.Delete(transaction, id[:])
}
