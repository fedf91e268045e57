package metadata

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/metadata/lifecycle"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

var errConnectionLost = errors.New("the connection was lost")

// startDestination returns another tablet that owns no key of the bucket of f.
func (f *fixture) startDestination(request MarkerRequest) *fixture {
	destination := &fixture{t: f.t, leader: tablettest.StartLeader(f.t), bucket: f.bucket}
	destination.openVolume()
	request.Bucket = f.bucket
	destination.requireUpdate(func(transaction *tablet.Transaction) error {
		return prepareMarker(transaction, destinationRequest{MarkerRequest: request})
	})
	return destination
}

func (f *fixture) newBatchRequest(number uint64, keys keyspace.KeyRange) BatchRequest {
	return BatchRequest{
		BatchID:      BatchID{f.bucket, number},
		Remaining:    keyspace.Region{Keys: keys, Slots: keyspace.AllSlots},
		InitialSlots: keyspace.AllSlots,
	}
}

// sendChunks returns the chunks of a batch without delivering them.
func (f *fixture) sendChunks(number uint64, keys keyspace.KeyRange) ([]Chunk, error) {
	return f.sendBatch(f.newBatchRequest(number, keys))
}

func (f *fixture) sendBatch(request BatchRequest) (chunks []Chunk, err error) {
	_, err = SendBatch(f.t.Context(), f.leader, request, func(chunk Chunk) error {
		chunks = append(chunks, chunk)
		return nil
	})
	return chunks, err
}

func (f *fixture) importChunks(chunks ...Chunk) {
	for _, chunk := range chunks {
		require.NoError(f.t, ImportChunk(f.t.Context(), f.leader, chunk))
	}
}

func (f *fixture) deleteBatch(number uint64) {
	request := BatchDeletion{BatchID: BatchID{f.bucket, number}}
	_, err := serveDeleteBatch(f.t.Context(), f.leader, tablet.RequestID{}, request)
	require.NoError(f.t, err)
}

// addVersions adds count versions without content to key, in one transaction.
func (f *fixture) addVersions(key string, count int) {
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		versions, err := loadVersionsForUpdate(transaction, ObjectAddress{f.bucket, key})
		for range count {
			err = errors.Join(err, versions.addVersion(&Object{}, transaction.GetTime(), nil))
		}
		return errors.Join(err, versions.storeChanges(transaction))
	})
}

func (f *fixture) countVersions() int64 {
	usages, err := tablet.View(f.t.Context(), f.leader, ReadBucketUsage)
	require.NoError(f.t, err)
	return usages[f.bucket].VersionCount
}

func (f *fixture) requireKeyMoved(key string) {
	f.t.Helper()
	_, getErr := f.getObject(key)
	_, putErr := f.putVersion(key, Object{})
	deleteErr := applyUpdate(f, deleteObjects, DeleteRequest{f.bucket, []DeleteTarget{{Key: key}}})
	_, listErr := runView(f, listObjects, ListRequest{Bucket: f.bucket, ListQuery: ListQuery{Prefix: key, Limit: 10}})
	for _, err := range []error{getErr, putErr, deleteErr, listErr} {
		require.ErrorIs(f.t, err, ErrKeyMoved)
	}
}

func TestBatchHasOneOwnerAndIgnoresLateMessages(t *testing.T) {
	source := newFixture(t)
	destination, keys := source.startDestination(MarkerRequest{}), keyspace.KeyRange{Start: "b", End: "d"}
	for _, key := range []string{"a", "b", "c", "d"} {
		source.addVersions(key, 1)
	}
	_, err := SendBatch(t.Context(), source.leader, source.newBatchRequest(1, keys), func(Chunk) error {
		return errConnectionLost
	})
	require.ErrorIs(t, err, errConnectionLost)
	source.requireKeyMoved("b")
	destination.requireKeyMoved("b")
	// A page that is full before the batch does not wait for it.
	page, err := runView(source, listObjects, ListRequest{Bucket: source.bucket})
	require.NoError(t, err)
	require.True(t, page.IsTruncated)
	_, err = runView(source, listObjects, ListRequest{Bucket: source.bucket, ListQuery: ListQuery{Limit: 1}})
	require.ErrorIs(t, err, ErrKeyMoved)

	chunks, err := source.sendChunks(1, keys)
	require.NoError(t, err)
	destination.importChunks(chunks...)
	destination.requireKeyMoved("a")
	destination.requireKeyMoved("d")
	destination.deleteKeys("b")
	destination.importChunks(chunks...)
	_, err = destination.getObject("b")
	require.ErrorIs(t, err, ErrNoSuchKey)
	source.deleteBatch(1)
	require.Equal(t, []int64{2, 1}, []int64{source.countVersions(), destination.countVersions()})

	returned, err := destination.sendChunks(2, keys)
	require.NoError(t, err)
	source.importChunks(returned...)
	destination.deleteBatch(2)
	destination.importChunks(chunks...)
	destination.requireKeyMoved("c")
	source.deleteBatch(1)
	_, err = source.sendChunks(1, keys)
	require.ErrorIs(t, err, errkind.Conflict)
	require.Len(t, source.listAllVersions(), 3)
}

func TestLatePreparationLeavesAllKeysWithTheirOwner(t *testing.T) {
	source := newFixture(t)
	destination := source.startDestination(MarkerRequest{})
	chunks, err := source.sendChunks(1, keyspace.KeyRange{})
	require.NoError(t, err)
	destination.importChunks(chunks...)
	destination.requireUpdate(func(transaction *tablet.Transaction) error {
		return prepareMarker(transaction, destinationRequest{MarkerRequest: MarkerRequest{Bucket: source.bucket}})
	})
	_, err = destination.getObject("key")
	require.ErrorIs(t, err, ErrNoSuchKey)
}

func TestBatchesAreBounded(t *testing.T) {
	source := newFixture(t)
	source.requireUpdate(func(transaction *tablet.Transaction) error {
		for index := range maxBatchRecords + 1 {
			objectTable.Put(transaction, newObjectKey(source.bucket, fmt.Sprintf("%05d/suffix", index)), Object{})
		}
		return nil
	})
	chunks, err := source.sendChunks(1, keyspace.KeyRange{})
	require.NoError(t, err)
	require.Len(t, chunks, 1)
	require.Len(t, chunks[0].Records, maxBatchRecords)
	require.Equal(t, keyspace.KeyRange{End: "005"}, chunks[0].Region.Keys)
	_, err = source.getObject(fmt.Sprintf("%05d/suffix", maxBatchRecords))
	require.NoError(t, err)
}

func TestTailBatchBeginsAtTheLastObject(t *testing.T) {
	source := newFixture(t)
	cutoff := time.Now()
	source.requireUpdate(func(transaction *tablet.Transaction) error {
		for index := range 2 * maxBatchRecords {
			objectTable.Put(transaction, newObjectKey(source.bucket, fmt.Sprintf("log/%05d", index)), Object{ModifiedAt: cutoff})
		}
		objectTable.Put(transaction, newObjectKey(source.bucket, "old"), Object{ModifiedAt: cutoff.Add(-time.Second)})
		return nil
	})
	request := source.newBatchRequest(1, keyspace.KeyRange{Start: "log/00010"})
	end, err := tablet.View(t.Context(), source.leader, func(reader tablet.Reader) (string, error) {
		return FindOlderKey(reader, source.bucket, request.Remaining.Keys, cutoff)
	})
	require.NoError(t, err)
	request.Remaining.Keys.End, request.Remaining.Slots, request.IsTail = end, keyspace.AllSlots.SelectHalf(), true
	chunks, err := source.sendBatch(request)
	require.NoError(t, err)
	require.Equal(
		t,
		keyspace.Region{Keys: keyspace.KeyRange{Start: "log/00999", End: "old"}, Slots: "\xaa"},
		chunks[0].Region,
	)
}

func TestFormerOwnerKeepsNoLifecycleRules(t *testing.T) {
	source := newFixture(t)
	configuration := bucketmeta.Configuration{Lifecycle: modelRules}
	source.applyMarkerAction(ConfigureMarker, 1, configuration)
	_, err := source.sendChunks(1, keyspace.KeyRange{})
	require.NoError(t, err)
	state := bucketmeta.TransferState{
		Bucket:   bucketmeta.Bucket{ID: source.bucket, Directory: bucketmeta.NewDirectory(2)},
		Transfer: bucketmeta.Transfer{Source: 1, BatchNumber: 1},
	}
	request := NewBatchDeletion(state)
	// A transfer to the source may have prepared its marker already.
	state.Bucket.Directory.Transfers = []bucketmeta.Transfer{{Destination: 1}}
	require.False(t, NewBatchDeletion(state).IsLeaving)
	_, err = serveDeleteBatch(t.Context(), source.leader, tablet.RequestID{}, request)
	require.NoError(t, err)
	require.Empty(t, listRows(t, source.takeSnapshot(), lifecycleTable))
	require.Empty(t, listRows(t, source.takeSnapshot(), cursorTable))
}

func TestKeyWithManyVersionsChangesOwnerWithLastChunk(t *testing.T) {
	source := newFixture(t)
	versioned := bucketmeta.Configuration{Versioning: bucketmeta.VersioningEnabled}
	source.configureBucket(versioned)
	source.addVersions("key", maxChunkRecords+10)
	expected := source.listAllVersions()
	chunks, err := source.sendChunks(1, keyspace.KeyRange{Start: "key"})
	require.NoError(t, err)
	require.Len(t, chunks, 2)

	destination := source.startDestination(MarkerRequest{})
	require.ErrorIs(t, ImportChunk(t.Context(), destination.leader, chunks[0]), bucketmeta.ErrBucketFrozen)
	destination.applyMarkerAction(ConfigureMarker, chunks[0].ConfigurationEpoch, versioned)
	destination.importChunks(chunks[0], chunks[0])
	destination.requireKeyMoved("key")
	destination.importChunks(chunks[1], chunks[0])
	source.deleteBatch(1)
	listing := ListRequest{Bucket: source.bucket, ListQuery: ListQuery{Limit: 1 << 20}, Keys: chunks[0].Region.Keys}
	page, err := runView(destination, listVersions, listing)
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, page.Entries))
	require.Equal(t, []int64{0, int64(len(expected))}, []int64{source.countVersions(), destination.countVersions()})
}

func TestLifecycleExpiresKeysAtTheirOwnerOnly(t *testing.T) {
	source := newFixture(t)
	configuration := bucketmeta.Configuration{
		Lifecycle: lifecycle.Rules{{Status: "Enabled", Expiration: &lifecycle.Expiration{Days: new(1)}}},
	}
	source.configureBucket(configuration)
	source.putObject("key", 100)
	destination := source.startDestination(MarkerRequest{Configuration: configuration, ConfigurationEpoch: 1 << 62})
	chunks, err := source.sendChunks(1, keyspace.KeyRange{})
	require.NoError(t, err)
	now := time.Now().AddDate(0, 0, 3)
	applyRules := func(f *fixture) {
		require.NoError(t, ApplyLifecycle(t.Context(), f.leader, func() time.Time { return now }))
	}
	applyRules(source)
	require.False(t, source.collectGarbage(time.Time{}))
	// The destination's pass of the day has finished before the key arrives.
	applyRules(destination)
	destination.importChunks(chunks...)
	applyRules(destination)
	require.Empty(t, destination.listAllVersions())
}
