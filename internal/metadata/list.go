package metadata

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"

	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// Listing methods. Each returns one tablet's share of a page.
const (
	ListObjects  tablet.Method[ListRequest, ListPage] = "metadata.ListObjects"
	ListVersions tablet.Method[ListRequest, ListPage] = "metadata.ListVersions"
	// ListUploads also answers behind a closed marker, so the caller must then confirm the bucket with the root.
	ListUploads tablet.Method[ListRequest, ListPage] = "metadata.ListUploads"
)

// ListRequest lists the part of a bucket that is in Keys. It fails with ErrKeyMoved unless the tablet owns Slots of all
// keys that the page covers. The page also has the keys of any further slots that the tablet owns.
type ListRequest struct {
	Bucket bucketmeta.BucketID
	ListQuery
	Keys keyspace.KeyRange `cbor:",omitzero"`
	// Slots is empty for AllSlots.
	Slots keyspace.SlotSet `cbor:",omitempty"`
}

// GetRemainingKeys returns the range of all keys that can contribute an entry.
func (query ListQuery) GetRemainingKeys() keyspace.KeyRange {
	keys := keyspace.NewPrefixRange(query.Prefix).Intersect(keyspace.KeyRange{Start: query.After})
	if !strings.HasPrefix(query.After, query.Prefix) {
		return keys
	}
	if commonPrefix, isGrouped := query.getCommonPrefix(query.After); isGrouped {
		keys.Start = max(keys.Start, keyspace.NewPrefixRange(commonPrefix).End)
	}
	return keys
}

// listOwnedKeys passes list the leading keys of request that the tablet owns. With ErrBucketClosed it also returns the
// page.
func listOwnedKeys(
	reader tablet.Reader,
	request ListRequest,
	list func(marker, ListRequest) (ListPage, error),
) (ListPage, error) {
	requested := request.Keys.Intersect(request.GetRemainingKeys())
	bucket, markerErr := getOpenMarker(reader, request.Bucket)
	ownedKeys, isOwned := bucket.selectOwnedKeys(
		keyspace.Region{Keys: requested, Slots: cmp.Or(request.Slots, keyspace.AllSlots)},
	)
	if !isOwned {
		return ListPage{}, errKeyMoved
	}
	if markerErr != nil && !errors.Is(markerErr, ErrBucketClosed) {
		return ListPage{}, markerErr
	}
	request.Keys = ownedKeys
	page, err := list(bucket, request)
	if err == nil && !page.IsTruncated && request.Keys != requested {
		err = errKeyMoved
	}
	return page, cmp.Or(err, markerErr)
}

func listObjects(reader tablet.Reader, request ListRequest) (ListPage, error) {
	return listOwnedKeys(reader, request, func(bucket marker, request ListRequest) (ListPage, error) {
		return listEntries(reader, bucket, objectTable, request, table.GetPrefixEnd(request.getAfterKey()), newObjectEntry)
	})
}

func (request ListRequest) getAfterKey() []byte { return newObjectKey(request.Bucket, request.After) }

func newObjectEntry(object Object) ListEntry {
	return ListEntry{
		Size:         object.Size,
		ETag:         object.ETag,
		ModifiedAt:   object.ModifiedAt,
		StorageClass: object.Attributes.StorageClass,
	}
}

func newVersionEntry(version Object) ListEntry {
	entry := newObjectEntry(version)
	entry.Version = ListedVersion{
		ID:             version.GetVersionID(),
		Sequence:       version.Sequence,
		IsLatest:       version.NoncurrentAt.IsZero(),
		IsDeleteMarker: version.IsDeleteMarker,
	}
	return entry
}

func listVersions(reader tablet.Reader, request ListRequest) (ListPage, error) {
	return listOwnedKeys(reader, request, func(bucket marker, request ListRequest) (ListPage, error) {
		return listOwnedVersions(reader, bucket, request)
	})
}

func listOwnedVersions(reader tablet.Reader, bucket marker, request ListRequest) (ListPage, error) {
	versions, err := loadVersions(reader, ObjectAddress{request.Bucket, request.After}, bucket)
	if err != nil {
		return ListPage{}, err
	}
	afterSequence, err := versions.locateSequence(request.AfterVersion)
	if err != nil {
		return ListPage{}, err
	}
	// The version at the position may have been deleted, and an older one become current.
	objectStart := request.getAfterKey()
	if versions.listed == nil || versions.listed.Sequence >= afterSequence {
		objectStart = table.GetPrefixEnd(objectStart)
	}
	current, err := listEntries(reader, bucket, objectTable, request, objectStart, newVersionEntry)
	if err != nil {
		return ListPage{}, err
	}
	historyStart := table.GetPrefixEnd(versions.address.getHistoryKey(afterSequence))
	history, err := listEntries(reader, bucket, historyTable, request, historyStart, newVersionEntry)
	return MergePages([]ListPage{current, history}, request.Limit), err
}

// locateSequence returns the sequence number below which a listing continues after version id. The position
// of a deleted null version is unknown, so no version is skipped.
func (versions *keyVersions) locateSequence(id VersionID) (uint64, error) {
	if id == "" {
		return 0, nil
	}
	version, err := versions.findVersion(id)
	if version != nil {
		return version.Sequence, nil
	} else if err != nil || id == NullVersion {
		return math.MaxUint64, err
	}
	sequence, isIndexed, err := nullTable.Get(versions.reader, versions.address.getIndexKey(id))
	if !isIndexed {
		sequence, _ = id.getSequence()
	}
	return sequence, err
}

// MergePages returns the first limit entries of pages. No page may have withheld one of those.
func MergePages(pages []ListPage, limit int) (merged ListPage) {
	entryCount := 0
	for _, page := range pages {
		entryCount += len(page.Entries)
	}
	merged.Entries = slices.Grow(merged.Entries, entryCount)
	for _, page := range pages {
		merged.Entries, merged.IsTruncated = append(merged.Entries, page.Entries...), merged.IsTruncated || page.IsTruncated
	}
	slices.SortFunc(merged.Entries, func(a, b ListEntry) int {
		return cmp.Or(
			strings.Compare(a.Key, b.Key),
			bytes.Compare(a.Upload[:], b.Upload[:]),
			cmp.Compare(b.Version.Sequence, a.Version.Sequence),
		)
	})
	merged.Entries = slices.Compact(merged.Entries)
	if len(merged.Entries) > limit {
		merged.Entries, merged.IsTruncated = merged.Entries[:limit], true
	}
	return merged
}

func listUploads(reader tablet.Reader, request ListRequest) (ListPage, error) {
	afterKey := request.getAfterKey()
	if request.AfterUpload != (ContentID{}) {
		afterKey = append(afterKey, request.AfterUpload[:]...)
	}
	page, err := listOwnedKeys(reader, request, func(bucket marker, request ListRequest) (ListPage, error) {
		return listEntries(reader, bucket, uploadTable, request, table.GetPrefixEnd(afterKey), func(upload Upload) ListEntry {
			return ListEntry{Upload: upload.ID, ModifiedAt: upload.StartedAt, StorageClass: upload.Attributes.StorageClass}
		})
	})
	if errors.Is(err, ErrBucketClosed) {
		return page, nil
	}
	return page, err
}

// listEntries takes a request whose Keys all have its Prefix. It seeks past each common prefix, so its cost follows
// the page size and not the key count.
func listEntries[Record any](
	reader tablet.Reader, bucket marker, records table.Table[Record], request ListRequest, start []byte,
	newEntry func(Record) ListEntry,
) (page ListPage, err error) {
	first, end := encodeBounds(request.Keys, request.Bucket)
	for start != nil && err == nil {
		if bytes.Compare(start, first) > 0 {
			first = start
		}
		start = nil
		err = records.ScanRange(reader, first, end, func(row table.Row[Record]) (bool, error) {
			entry := newEntry(row.Record)
			entry.Key = parseObjectKey(row.Key)
			// A batch can have records here that it has not deleted yet, or has only partly imported.
			if request.Slots != "" && !bucket.ownsKey(entry.Key) {
				return true, nil
			}
			if commonPrefix, isGrouped := request.getCommonPrefix(entry.Key); isGrouped {
				entry = ListEntry{Key: commonPrefix, IsPrefix: true}
				start = table.GetPrefixEnd(newObjectPrefix(request.Bucket, commonPrefix))
				if commonPrefix <= request.After {
					return false, nil
				}
			}
			if len(page.Entries) == request.Limit {
				page.IsTruncated, start = true, nil
				return false, nil
			}
			page.Entries = append(page.Entries, entry)
			return !entry.IsPrefix, nil
		})
	}
	return page, err
}

func (query ListQuery) getCommonPrefix(key string) (commonPrefix string, isGrouped bool) {
	index := strings.Index(key[len(query.Prefix):], query.Delimiter)
	if query.Delimiter == "" || index < 0 {
		return "", false
	}
	return key[:len(query.Prefix)+index+len(query.Delimiter)], true
}
