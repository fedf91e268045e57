package metadata

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

func (f *fixture) readBucketUsage() map[bucketmeta.BucketID]BucketUsage {
	usages, err := tablet.View(f.t.Context(), f.leader, ReadBucketUsage)
	require.NoError(f.t, err)
	return usages
}

func scanVersions(reader tablet.Reader, visit func(ObjectAddress, Object) (bool, error)) error {
	visitRow := func(row table.Row[Object]) (bool, error) {
		return visit(ObjectAddress{bucketmeta.BucketID(row.Key), parseObjectKey(row.Key)}, row.Record)
	}
	return errors.Join(
		objectTable.Scan(reader, table.Span{}, visitRow), historyTable.Scan(reader, table.Span{}, visitRow))
}

// sumRecords computes from the versions and parts what the counters must hold.
func (f *fixture) sumRecords() map[bucketmeta.BucketID]BucketUsage {
	usages, err := tablet.View(
		f.t.Context(),
		f.leader,
		func(reader tablet.Reader) (map[bucketmeta.BucketID]BucketUsage, error) {
			usages := map[bucketmeta.BucketID]BucketUsage{}
			addUsage := func(bucket bucketmeta.BucketID, added BucketUsage) {
				added.AddUsage(usages[bucket], 1)
				usages[bucket] = added
			}
			err := scanVersions(reader, func(address ObjectAddress, version Object) (bool, error) {
				if version.IsDeleteMarker {
					addUsage(address.Bucket, BucketUsage{DeleteMarkerCount: 1})
				} else {
					addUsage(address.Bucket, BucketUsage{LogicalBytes: version.Size, VersionCount: 1})
				}
				return true, nil
			})
			require.NoError(f.t, err)
			return usages, uploadTable.Scan(reader, table.Span{}, func(upload table.Row[Upload]) (bool, error) {
				span := table.Span{Prefix: upload.Record.ID[:]}
				return true, partTable.Scan(reader, span, func(part table.Row[Part]) (bool, error) {
					addUsage(bucketmeta.BucketID(upload.Key), BucketUsage{PartBytes: part.Record.Size, PartCount: 1})
					return true, nil
				})
			})
		},
	)
	require.NoError(f.t, err)
	return usages
}

// usageWorkload runs random operations that change the usage of a fixture's bucket.
type usageWorkload struct {
	*fixture
	random  *rand.Rand
	uploads []ContentAddress
	epoch   uint64
}

func (workload *usageWorkload) runOperation() {
	f, random := workload.fixture, workload.random
	key := fmt.Sprint("key", random.IntN(4))
	switch operation := random.IntN(12); {
	case operation < 3:
		f.putObject(key, 1+random.Int64N(5000))
	case operation < 6:
		workload.deleteVersions(key)
	case operation == 6:
		workload.epoch++
		configuration := bucketmeta.Configuration{
			Versioning: []bucketmeta.Versioning{bucketmeta.VersioningEnabled, bucketmeta.VersioningSuspended}[random.IntN(2)],
		}
		if workload.epoch > 3 {
			request := MarkerRequest{Bucket: f.bucket, Action: ConfigureMarker, ConfigurationEpoch: workload.epoch}
			request.Configuration = configuration
			require.NoError(f.t, applyUpdate(f, updateMarker, request))
		}
	case len(workload.uploads) < 3:
		workload.uploads = append(workload.uploads, f.createUpload(key))
	case operation < 10:
		f.uploadPart(workload.uploads[random.IntN(3)], 1+random.IntN(3), 1+random.Int64N(5000))
	case operation == 10:
		require.NoError(f.t, applyUpdate(f, abortUpload, workload.uploads[0]))
		workload.uploads = workload.uploads[1:]
	default:
		_, err := f.completeUpload(workload.uploads[0], f.uploadPart(workload.uploads[0], 2, 777))
		require.NoError(f.t, err)
		workload.uploads = workload.uploads[1:]
	}
}

// deleteVersions deletes key, and some versions twice, in one transaction.
func (workload *usageWorkload) deleteVersions(key string) {
	request := DeleteRequest{Bucket: workload.bucket, Targets: []DeleteTarget{{Key: key}}}
	_, err := tablet.View(workload.t.Context(), workload.leader, func(reader tablet.Reader) (Empty, error) {
		return Empty{}, scanVersions(reader, func(address ObjectAddress, version Object) (bool, error) {
			target := DeleteTarget{Key: address.Key, VersionID: version.GetVersionID()}
			if address.Bucket == workload.bucket && workload.random.IntN(6) == 0 {
				request.Targets = append(request.Targets, target, target)
			}
			return true, nil
		})
	})
	require.NoError(workload.t, err)
	require.NoError(workload.t, applyUpdate(workload.fixture, deleteObjects, request))
}

func TestCountersEqualTheRecords(t *testing.T) {
	workload := &usageWorkload{fixture: newFixture(t), random: rand.New(rand.NewPCG(1, 2))}
	var total BucketUsage
	for index := range 300 {
		workload.runOperation()
		expected := workload.sumRecords()
		require.Equal(t, expected, workload.readBucketUsage(), "after operation %d", index)
		total.AddUsage(expected[workload.bucket], 1)
	}
	require.Positive(t, min(total.VersionCount, total.DeleteMarkerCount, total.PartCount))
}

func TestRecountIncludesEarlierRecordsWhileWritesContinue(t *testing.T) {
	workload := &usageWorkload{fixture: newFixture(t), random: rand.New(rand.NewPCG(3, 4))}
	for range 100 {
		workload.runOperation()
	}
	// The bucket with the least ID has only a counter, as after a restore that has discarded its versions.
	workload.requireUpdate(func(transaction *tablet.Transaction) error {
		transaction.DeleteRange(bucketUsageTable.NewKey(nil), table.GetPrefixEnd(bucketUsageTable.NewKey(nil)))
		addVersionUsage(transaction, bucketmeta.BucketID{}, BucketUsage{LogicalBytes: 5, VersionCount: 1})
		for index := range 3 * recountPageSize {
			address := ObjectAddress{bucketmeta.BucketID{0, 0, 0, byte(1 + index%3)}, fmt.Sprint(index)}
			objectTable.Put(transaction, address.getObjectKey(), Object{Size: int64(index)})
		}
		for index := range 2 * recountPageSize {
			address := ContentAddress{ObjectAddress{bucketmeta.BucketID{0xff}, "upload"}, ContentID{byte(index % 2)}}
			uploadTable.Put(transaction, address.getUploadKey(), Upload{Key: address.Key, ID: address.Content})
			partTable.Put(transaction, table.AppendInteger(address.Content[:], 1+index), Part{Size: 3})
		}
		for index := range recountPageSize {
			address := ObjectAddress{workload.bucket, fmt.Sprint("old", index)}
			historyTable.Put(transaction, address.getHistoryKey(1), Object{IsDeleteMarker: true, Sequence: 1})
		}
		return nil
	})
	require.NotEqual(t, workload.sumRecords(), workload.readBucketUsage())

	// Each run stops at a later page, as after a change of leader, and writes commit between snapshot and correction.
	errInterrupted := fmt.Errorf("interrupted")
	runCount := 0
	for err := errInterrupted; err != nil; runCount++ {
		require.ErrorIs(t, err, errInterrupted)
		isCounted, viewErr := tablet.View(t.Context(), workload.leader, IsUsageCounted)
		require.NoError(t, viewErr)
		require.False(t, isCounted)
		pageCount := 0
		err = RecountUsage(t.Context(), workload.leader, func() error {
			pageCount++
			if pageCount > 2 {
				return errInterrupted
			}
			for range 12 {
				workload.runWrite()
			}
			return nil
		})
	}
	require.Greater(t, runCount, 2)
	require.Equal(t, workload.sumRecords(), workload.readBucketUsage())
	isCounted, err := tablet.View(t.Context(), workload.leader, IsUsageCounted)
	require.NoError(t, err)
	require.True(t, isCounted)
}

// runWrite overwrites a key, and replaces the oldest upload.
func (workload *usageWorkload) runWrite() {
	workload.putObject(fmt.Sprint("key", workload.random.IntN(4)), 1+workload.random.Int64N(5000))
	workload.uploads = append(workload.uploads, workload.createUpload("key"))
	workload.uploadPart(workload.uploads[len(workload.uploads)-1], 1, 100)
	require.NoError(workload.t, applyUpdate(workload.fixture, abortUpload, workload.uploads[0]))
	workload.uploads = workload.uploads[1:]
}

func TestRecountSkipsAnUploadThatHasEnded(t *testing.T) {
	f := newFixture(t)
	upload := f.createUpload("key")
	f.uploadPart(upload, 1, 100)
	step := &recountStep{uploads: map[ContentAddress]BucketUsage{upload: {PartBytes: 7, PartCount: 1}}}
	require.NoError(t, applyUpdate(f, abortUpload, upload))
	f.requireUpdate(step.addDifferences)
	require.Empty(t, f.readBucketUsage())
}

func TestRecountIncludesAnUploadWhoseKeyHasMoved(t *testing.T) {
	f := newFixture(t)
	upload := f.createUpload("key")
	f.uploadPart(upload, 1, 100)
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		deletePartUsage(transaction, f.bucket, upload.Content)
		defer uploadTable.Delete(transaction, upload.getUploadKey())
		return prepareExport(transaction, f.bucket, keyspace.Region{Slots: keyspace.AllSlots})
	})
	require.NoError(t, RecountUsage(t.Context(), f.leader, func() error { return nil }))
	require.Equal(t, map[bucketmeta.BucketID]BucketUsage{f.bucket: {PartBytes: 100, PartCount: 1}}, f.readBucketUsage())
}

func TestRestoreVoidsARunningRecount(t *testing.T) {
	f := newFixture(t)
	step := &recountStep{next: recountCursor{Phase: recountFinished}}
	f.requireUpdate(func(transaction *tablet.Transaction) error { return restoreBatch(transaction, 1, RestoreBatch{}) })
	f.requireUpdate(step.addDifferences)
	isCounted, err := tablet.View(t.Context(), f.leader, IsUsageCounted)
	require.NoError(t, err)
	require.False(t, isCounted)
}

func TestTransferLeavesTheAdjustedUsageUnchanged(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", 100)
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		addTransferredUsage(transaction, f.bucket, BucketUsage{LogicalBytes: 30, VersionCount: 2})
		return nil
	})
	usage := f.readBucketUsage()[f.bucket]
	require.Equal(t, BucketUsage{LogicalBytes: 130, VersionCount: 3}, usage)
	transferred, err := runView(f, ReadTransferredUsage, f.bucket)
	require.NoError(t, err)
	usage.AddUsage(transferred, -1)
	require.Equal(t, BucketUsage{LogicalBytes: 100, VersionCount: 1}, usage)

	require.NoError(t, f.updateMarker(RemoveMarker, 0))
	transferred, err = runView(f, ReadTransferredUsage, f.bucket)
	require.NoError(t, err)
	require.Zero(t, transferred)
}
