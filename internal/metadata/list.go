package metadata

import (
	"strings"

	"restripe/internal/table"
	"restripe/internal/tablet"
)

// Listing methods. Each returns one tablet's share of a page.
const (
	ListObjects tablet.Method[ListRequest, ListPage] = "metadata.ListObjects"
	// ListUploads also answers behind a closed marker, so the caller must then confirm the bucket with the root.
	ListUploads tablet.Method[ListRequest, ListPage] = "metadata.ListUploads"
)

// ListRequest lists a bucket.
type ListRequest struct {
	Bucket BucketID
	ListQuery
}

func listObjects(reader tablet.Reader, request ListRequest) (ListPage, error) {
	if err := requireOpenMarker(reader, request.Bucket); err != nil {
		return ListPage{}, err
	}
	return listEntries(reader, objectTable, request, func(object Object) ListEntry {
		return ListEntry{Size: object.Size, ETag: object.ETag, ModifiedAt: object.ModifiedAt}
	})
}

func listUploads(reader tablet.Reader, request ListRequest) (ListPage, error) {
	if err := requireMarker(reader, request.Bucket); err != nil {
		return ListPage{}, err
	}
	return listEntries(reader, uploadTable, request, func(upload Upload) ListEntry {
		return ListEntry{Upload: upload.ID, ModifiedAt: upload.StartedAt}
	})
}

// listEntries seeks past each common prefix, so its cost follows the page size and not the key count.
func listEntries[Record any](
	reader tablet.Reader, records table.Table[Record], request ListRequest, newEntry func(Record) ListEntry,
) (page ListPage, err error) {
	afterKey := newObjectKey(request.Bucket, request.After)
	if request.AfterUpload != (ContentID{}) {
		afterKey = append(afterKey, request.AfterUpload[:]...)
	}
	for start := table.GetPrefixEnd(afterKey); start != nil && err == nil; {
		span := table.Span{Prefix: newObjectPrefix(request.Bucket, request.Prefix), Start: start}
		start = nil
		err = records.Scan(reader, span, func(row table.Row[Record]) (bool, error) {
			entry := newEntry(row.Record)
			entry.Key = parseObjectKey(row.Key)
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
