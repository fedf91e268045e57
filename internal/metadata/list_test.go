package metadata

import (
	"bytes"
	"cmp"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet"
)

// generateKeys returns distinct keys made of the bytes that the key encoding treats specially.
func generateKeys(seed uint64, attemptCount int) (keys []string) {
	const alphabet = "\x00\x01/a\xff"
	random := rand.New(rand.NewPCG(seed, 0))
	for range attemptCount {
		key := make([]byte, 1+random.IntN(4))
		for index := range key {
			key[index] = alphabet[random.IntN(len(alphabet))]
		}
		keys = append(keys, string(key))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// listModel applies query, without its limit, to sorted entries.
func listModel(entries []ListEntry, query ListQuery) (selected []ListEntry) {
	for _, entry := range entries {
		suffix, hasPrefix := strings.CutPrefix(entry.Key, query.Prefix)
		if head, _, isGrouped := strings.Cut(suffix, query.Delimiter); isGrouped && query.Delimiter != "" {
			entry = ListEntry{Key: query.Prefix + head + query.Delimiter, IsPrefix: true}
		}
		if hasPrefix && entry.Key > query.After {
			selected = append(selected, entry)
		}
	}
	return slices.Compact(selected)
}

type listFunc func(tablet.Reader, ListRequest) (ListPage, error)

// listPages follows a listing to its end, and checks that exactly the pages before the last are truncated.
func listPages(t *testing.T, reader tablet.Reader, list listFunc, request ListRequest, maxEntryCount int) (entries []ListEntry) {
	for {
		page, err := list(reader, request)
		require.NoError(t, err)
		require.True(t, len(entries) == 0 || len(page.Entries) > 0, "the page before %+v was truncated but last", request)
		for _, entry := range page.Entries {
			request.After, request.AfterUpload, request.AfterVersion = entry.Key, entry.Upload, entry.Version.GetPosition()
			entry.Version.Sequence = 0
			entries = append(entries, ListEntry{Key: entry.Key, IsPrefix: entry.IsPrefix, Upload: entry.Upload, Version: entry.Version})
		}
		require.LessOrEqual(t, len(entries), maxEntryCount)
		require.LessOrEqual(t, len(page.Entries), request.Limit)
		if !page.IsTruncated {
			return entries
		}
		require.Len(t, page.Entries, request.Limit)
	}
}

func (f *fixture) requireListingEqualsModel(list listFunc, entries []ListEntry) {
	_, err := tablet.View(f.t.Context(), f.leader, func(reader tablet.Reader) (Empty, error) {
		for _, prefix := range []string{"", "a", "\x00", "\xff", "/", "a\x00", "\x00\x01", "b"} {
			for _, delimiter := range []string{"", "/", "\x00", "\xff", "a/"} {
				for _, after := range []string{"", "\x00", "/a", "a\x00", "\xff\xff"} {
					query := ListQuery{Prefix: prefix, Delimiter: delimiter, After: after}
					expected := listModel(entries, query)
					for query.Limit = 1; query.Limit <= len(expected)+1; query.Limit++ {
						require.Equal(f.t, expected, listPages(f.t, reader, list, ListRequest{Bucket: f.bucket, ListQuery: query}, len(expected)), "query %#v", query)
					}
				}
			}
		}
		return Empty{}, nil
	})
	require.NoError(f.t, err)
}

// addAdjacentBuckets stores an object and an upload in the buckets whose keys surround those of the fixture's.
func (f *fixture) addAdjacentBuckets() {
	for _, offset := range []int64{-1, 1} {
		adjacent, id := *f, new(big.Int).SetBytes(f.bucket[:])
		id.Add(id, big.NewInt(offset)).FillBytes(adjacent.bucket[:])
		require.NoError(f.t, adjacent.updateMarker(CreateMarker, 0))
		adjacent.putObject("a")
		adjacent.createUpload("a")
	}
}

func TestObjectListingEqualsModel(t *testing.T) {
	f := newFixture(t)
	f.addAdjacentBuckets()
	var entries []ListEntry
	for index, key := range generateKeys(1, 80) {
		if f.putObject(key); index%5 == 0 {
			f.deleteKeys(key)
		} else {
			entries = append(entries, ListEntry{Key: key})
		}
	}
	f.requireListingEqualsModel(listObjects, entries)
}

func TestUploadListingEqualsModel(t *testing.T) {
	f := newFixture(t)
	f.addAdjacentBuckets()
	var entries []ListEntry
	for index, key := range generateKeys(2, 30) {
		for range 1 + index%3 {
			entries = append(entries, ListEntry{Key: key, Upload: f.createUpload(key).Content})
		}
	}
	slices.SortFunc(entries, func(a, b ListEntry) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), bytes.Compare(a.Upload[:], b.Upload[:]))
	})
	f.requireListingEqualsModel(listUploads, entries)
}

func FuzzObjectKeyEncoding(f *testing.F) {
	f.Add("a", "a\x00")
	f.Add("\x00\x01", "\x00\xff")
	f.Fuzz(func(t *testing.T, a, b string) {
		upload := bytes.Repeat([]byte{0xff}, len(ContentID{}))
		encodedA, encodedB := append(newObjectKey(BucketID{}, a), upload...), append(newObjectKey(BucketID{}, b), upload...)
		require.Equal(t, a, parseObjectKey(encodedA))
		require.Equal(t, strings.Compare(a, b), bytes.Compare(encodedA, encodedB))
		require.Equal(t, strings.HasPrefix(a, b), bytes.HasPrefix(encodedA, newObjectPrefix(BucketID{}, b)))
	})
}
