package metadata

import (
	"bytes"
	"cmp"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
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
func listPages(
	t *testing.T,
	reader tablet.Reader,
	list listFunc,
	request ListRequest,
	maxEntryCount int,
) (entries []ListEntry) {
	for {
		page, err := list(reader, request)
		require.NoError(t, err)
		require.True(t, len(entries) == 0 || len(page.Entries) > 0, "the page before %+v was truncated but last", request)
		for _, entry := range page.Entries {
			request.After, request.AfterUpload, request.AfterVersion = entry.Key, entry.Upload, entry.Version.GetPosition()
			entry.Version.Sequence = 0
			entries = append(
				entries,
				ListEntry{Key: entry.Key, IsPrefix: entry.IsPrefix, Upload: entry.Upload, Version: entry.Version},
			)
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
						require.Equal(
							f.t,
							expected,
							listPages(f.t, reader, list, ListRequest{Bucket: f.bucket, ListQuery: query}, len(expected)),
							"query %#v",
							query,
						)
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
		f.putObject(key)
		if index%5 == 0 {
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
		encodedA, encodedB := append(
			newObjectKey(bucketmeta.BucketID{}, a),
			upload...), append(
			newObjectKey(bucketmeta.BucketID{}, b),
			upload...)
		require.Equal(t, a, parseObjectKey(encodedA))
		require.Equal(t, strings.Compare(a, b), bytes.Compare(encodedA, encodedB))
		require.Equal(t, strings.HasPrefix(a, b), bytes.HasPrefix(encodedA, newObjectPrefix(bucketmeta.BucketID{}, b)))
	})
}

const largeTabletID tablet.ID = 1

const loadBatchSize = 1000

var largeBucket = bucketmeta.BucketID{1}

// BenchmarkListingPage times the first page of a bucket, in a new tablet on disk. The delete markers precede
// all keys. first-ms is the first call of a sub-benchmark, and the timed calls start a second later.
func BenchmarkListingPage(b *testing.B) {
	for _, size := range []struct{ keyCount, markerCount int }{{1000, 0}, {1_000_000, 0}, {1000, 100_000}} {
		b.Run(fmt.Sprintf("keys=%d,markers=%d", size.keyCount, size.markerCount), func(b *testing.B) {
			router := startVersionedBucket(b, size.keyCount, size.markerCount)
			for _, method := range []tablet.Method[ListRequest, ListPage]{ListObjects, ListVersions} {
				for _, limit := range []int{10, 1000} {
					b.Run(fmt.Sprintf("%s,limit=%d", method, limit), func(b *testing.B) { measureListing(b, router, method, limit) })
				}
			}
		})
	}
}

func startVersionedBucket(b *testing.B, keyCount, markerCount int) *routing.Router {
	endpoint := rpctest.StartEndpoint(b, rpctest.NewCredentials(b), topology.Peer{ID: 1})
	host, err := tablet.OpenHost(
		tablet.HostOptions{Directory: b.TempDir(), Self: endpoint.Peer, Server: endpoint.Server, Client: endpoint.Client},
	)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, host.Close()) })
	RegisterHandlers(host, isNeverUnreadable, nil)
	peers := []topology.Peer{endpoint.Peer}
	require.NoError(b, tablet.Bootstrap(b.Context(), endpoint.Client, largeTabletID, peers))
	require.Eventually(b, func() bool { return host.GetLeader(largeTabletID) != nil }, time.Minute, time.Millisecond)
	loadVersionedBucket(b, host.GetLeader(largeTabletID), keyCount, markerCount)
	return routing.NewRouter(endpoint.Client, func(tablet.ID) []topology.Peer { return peers })
}

func measureListing(b *testing.B, router *routing.Router, method tablet.Method[ListRequest, ListPage], limit int) {
	listPage := func() {
		page, err := method.Call(
			b.Context(),
			router,
			largeTabletID,
			ListRequest{Bucket: largeBucket, ListQuery: ListQuery{Limit: limit}},
		)
		require.NoError(b, err)
		require.Equal(b, limit, len(page.Entries))
	}
	startedAt := time.Now()
	listPage()
	firstDuration := time.Since(startedAt)
	time.Sleep(time.Second)
	for b.Loop() {
		listPage()
	}
	b.ReportMetric(firstDuration.Seconds()*1000, "first-ms")
}

func loadVersionedBucket(b *testing.B, leader *tablet.Leader, keyCount, markerCount int) {
	require.NoError(b, tablet.UpdateLocally(b.Context(), leader, "", func(transaction *tablet.Transaction) error {
		_, err := updateMarker(
			transaction,
			MarkerRequest{
				Bucket:        largeBucket,
				Action:        CreateMarker,
				Configuration: bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled},
			},
		)
		return err
	}))
	updateKeys := func(count int, update func(*tablet.Transaction, ObjectAddress) error) {
		for first := 0; first < count; first += loadBatchSize {
			require.NoError(b, tablet.UpdateLocally(b.Context(), leader, "", func(transaction *tablet.Transaction) (err error) {
				for index := first; index < first+loadBatchSize && err == nil; index++ {
					err = update(transaction, ObjectAddress{largeBucket, fmt.Sprintf("backups/%016d", index)})
				}
				return err
			}))
		}
	}
	updateKeys(markerCount+keyCount, func(transaction *tablet.Transaction, address ObjectAddress) error {
		content := NewContentID()
		return replaceObject(
			transaction,
			address,
			&Object{Content: content, ETag: content.String(), ModifiedAt: time.Now()},
			WriteCondition{},
			InheritedAttributes{},
		)
	})
	updateKeys(markerCount, func(transaction *tablet.Transaction, address ObjectAddress) error {
		_, err := deleteObjects(transaction, DeleteRequest{largeBucket, []DeleteTarget{{Key: address.Key}}})
		return err
	})
}
