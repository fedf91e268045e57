package usage

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/cluster/access"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/table"
	"restripe/internal/tablet/tablettest"
)

// bucketTable is that of package metadata.
const bucketTable table.Table[bucketmeta.Bucket] = 'B'

// memoryTablet has the counters of an object tablet, in bytes by bucket.
type memoryTablet struct {
	storedBytes, transferredBytes map[bucketmeta.BucketID]int64
	isDown, isUncounted           bool
	// foreignParts is included in storedBytes.
	foreignParts map[metadata.ContentID]metadata.ForeignParts
	endedUploads []metadata.ContentID
}

// fixture is a real root tablet with the object tablets 1 and 2 in memory.
type fixture struct {
	t       *testing.T
	root    *tablet.Leader
	router  *routing.Router
	ledger  *ledger
	mutex   sync.Mutex
	tablets map[tablet.ID]*memoryTablet
	// afterRead, if set, runs once, between the reads of the two tablets.
	afterRead func()
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{t: t, tablets: map[tablet.ID]*memoryTablet{}}
	f.root, f.router = tablettest.StartLeaderWithRouter(t, access.RegisterHandlers)
	for id := range tablet.ID(2) {
		f.tablets[id+1] = &memoryTablet{
			storedBytes: map[bucketmeta.BucketID]int64{}, transferredBytes: map[bucketmeta.BucketID]int64{},
		}
	}
	f.changeLeader()
	return f
}

func (f *fixture) changeLeader() {
	f.ledger = newLedger(f.root, f, func() release.Level { return release.MaxLevel })
}

func (f *fixture) listTablets(context.Context) ([]tablet.ID, error) { return []tablet.ID{1, 2}, nil }

func (f *fixture) getCounters(_ context.Context, id tablet.ID, request counterRequest) (counterReport, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	source := f.tablets[id]
	if source.isDown {
		return counterReport{}, errkind.Unavailable
	}
	report := counterReport{IsCounted: !source.isUncounted, Buckets: map[bucketmeta.BucketID]metadata.BucketUsage{}}
	report.ForeignParts, report.EndedUploads = maps.Clone(source.foreignParts), source.endedUploads
	for bucket, byteCount := range source.storedBytes {
		report.Buckets[bucket] = metadata.BucketUsage{LogicalBytes: byteCount}
	}
	for _, bucket := range request.Transferring {
		byteCount := source.storedBytes[bucket] - source.transferredBytes[bucket]
		report.Buckets[bucket] = metadata.BucketUsage{LogicalBytes: byteCount}
	}
	if afterRead := f.afterRead; afterRead != nil {
		f.afterRead = nil
		afterRead()
	}
	return report, nil
}

func (f *fixture) requireUpdate(update func(*tablet.Transaction) error) {
	require.NoError(f.t, tablet.UpdateLocally(f.t.Context(), f.root, "", update))
}

func (f *fixture) putBucket(bucket bucketmeta.Bucket) {
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		bucketTable.Put(transaction, []byte(bucket.Name), bucket)
		return nil
	})
}

// createBucket stores byteCount bytes in each tablet.
func (f *fixture) createBucket(customer, name string, byteCount int64) bucketmeta.Bucket {
	bucket := bucketmeta.Bucket{Name: name, Owner: customer, ID: bucketmeta.BucketID(metadata.NewContentID())}
	f.putBucket(bucket)
	for _, object := range f.tablets {
		object.storedBytes[bucket.ID] = byteCount
	}
	return bucket
}

func (f *fixture) addTransferredBytes(id tablet.ID, bucket bucketmeta.Bucket, byteCount int64) {
	f.tablets[id].storedBytes[bucket.ID] += byteCount
	f.tablets[id].transferredBytes[bucket.ID] += byteCount
}

// measureBytes returns the bytes by customer and bucket.
func (f *fixture) measureBytes() (byteCounts map[string]int64, gap string) {
	storage, err := f.ledger.getStorage(f.t.Context(), StorageRequest{})
	require.NoError(f.t, err)
	byteCounts = map[string]int64{}
	for _, bucket := range storage.Buckets {
		byteCounts[bucket.Customer+"/"+bucket.Name] = bucket.Usage.LogicalBytes
	}
	return byteCounts, storage.Gap
}

func (f *fixture) requireBytes(expected map[string]int64) {
	f.t.Helper()
	byteCounts, gap := f.measureBytes()
	require.Empty(f.t, gap)
	require.Equal(f.t, expected, byteCounts)
}

func TestSumsFollowTheBuckets(t *testing.T) {
	f := newFixture(t)
	f.requireBytes(map[string]int64{})
	f.createBucket("alice", "first", 10)
	f.createBucket("alice", "second", 0)
	f.requireBytes(map[string]int64{"alice/first": 20, "alice/second": 0})

	// The counters of a deleted bucket belong neither to its former owner nor to the successor with its name.
	f.createBucket("bob", "first", 1)
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		bucketTable.Delete(transaction, []byte("second"))
		return nil
	})
	f.requireBytes(map[string]int64{"bob/first": 2})
}

// F1492.
func TestStoragePagesHaveEachBucketAndCustomerOnce(t *testing.T) {
	f := newFixture(t)
	for index, name := range []string{"e", "d", "c", "b", "a"} {
		customer := []string{"alice", "bob"}[index%2]
		f.createBucket(customer, name, int64(index))
		f.requireUpdate(func(transaction *tablet.Transaction) error {
			return access.PutKey(transaction, access.Key{AccessKey: name, Customer: customer})
		})
	}
	for customer, bucketCount := range map[string]int{"": 5, "alice": 3, "bob": 2} {
		expected, err := f.ledger.getStorage(t.Context(), StorageRequest{Customer: customer})
		require.NoError(t, err)
		require.Len(t, expected.Buckets, bucketCount)
		require.NotEmpty(t, expected.Customers)
		request := StorageRequest{Customer: customer, AcceptsCached: true, Limit: 2}
		actual, err := CollectStorage(request, func(request StorageRequest) (Storage, error) {
			page, err := f.ledger.getStorage(t.Context(), request)
			require.LessOrEqual(t, len(page.Buckets), request.Limit)
			require.Equal(t, request.After == "", len(page.Customers) > 0)
			return page, err
		})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestSumsAreExactAtEveryStepOfATransfer(t *testing.T) {
	f := newFixture(t)
	bucket, expected := f.createBucket("alice", "bucket", 100), map[string]int64{"alice/bucket": 200}
	steps := []func(){
		func() {
			bucket.Directory.Transfers = []bucketmeta.Transfer{{Step: bucketmeta.SendingBatch}}
			f.putBucket(bucket)
		},
		func() { f.addTransferredBytes(2, bucket, 7) },
		func() {
			bucket.Directory.Version++
			bucket.Directory.Transfers[0].Step = bucketmeta.DeletingBatch
			f.putBucket(bucket)
		},
		func() { f.addTransferredBytes(1, bucket, -7) },
		func() {
			bucket.Directory.Transfers = nil
			f.putBucket(bucket)
		},
	}
	f.requireBytes(expected)
	// The steps from first to end run between the reads of the two tablets, and the others between measurements.
	for first := range steps {
		for end := first; end <= len(steps); end++ {
			for _, step := range steps[:first] {
				step()
			}
			f.afterRead = func() {
				for _, step := range steps[first:end] {
					step()
				}
			}
			f.requireBytes(expected)
			for _, step := range steps[end:] {
				f.changeLeader()
				f.requireBytes(expected)
				step()
				f.requireBytes(expected)
			}
			f.requireBytes(expected)
		}
	}
}

func TestCompletedForeignUploadCountsOnceAtEveryStepOfItsDelivery(t *testing.T) {
	f := newFixture(t)
	bucket, upload := f.createBucket("alice", "bucket", 0), metadata.NewContentID()
	// Either tablet may be read first.
	for _, ids := range slices.Repeat([][2]tablet.ID{{1, 2}, {2, 1}}, 10) {
		home, owner := f.tablets[ids[0]], f.tablets[ids[1]]
		steps := []func(){
			func() { home.storedBytes[bucket.ID], home.foreignParts = 0, nil },
			func() { owner.endedUploads = nil },
		}
		for first := range len(steps) + 1 {
			for end := first; end <= len(steps); end++ {
				home.storedBytes[bucket.ID], owner.storedBytes[bucket.ID] = 7, 0
				home.foreignParts = map[metadata.ContentID]metadata.ForeignParts{
					upload: {Bucket: bucket.ID, Usage: metadata.BucketUsage{LogicalBytes: 7}},
				}
				owner.endedUploads = nil
				f.requireBytes(map[string]int64{"alice/bucket": 7})

				owner.storedBytes[bucket.ID], owner.endedUploads = 5, []metadata.ContentID{upload}
				for _, step := range steps[:first] {
					step()
				}
				f.afterRead = func() {
					for _, step := range steps[first:end] {
						step()
					}
				}
				f.requireBytes(map[string]int64{"alice/bucket": 5})
			}
		}
	}
}

func TestQuotaFollowsOnlyCompleteSums(t *testing.T) {
	f := newFixture(t)
	bucket := f.createBucket("alice", "first", 30)
	f.createBucket("alice", "second", 10)
	change := access.CustomerChange{Name: "alice", QuotaBytes: new(int64(100))}
	_, err := access.ChangeCustomer.Call(t.Context(), f.router, f.root.GetID(), change)
	require.NoError(t, err)
	requireRemainingBytes := func(expected int64, expectedGap string) {
		t.Helper()
		_, gap := f.measureBytes()
		require.Regexp(t, expectedGap, gap)
		customer, err := access.GetCustomerRecord.Call(t.Context(), f.router, f.root.GetID(), "alice")
		require.NoError(t, err)
		require.Equal(t, expected, customer.RemainingBytes)
	}
	requireRemainingBytes(20, "^$")

	f.tablets[2].isDown = true
	f.tablets[1].storedBytes[bucket.ID] += 500
	requireRemainingBytes(0, `tablets \[2\] have not answered`)
	f.tablets[1].storedBytes[bucket.ID] -= 495
	requireRemainingBytes(15, `tablets \[2\] have not answered`)

	// A new leader has no earlier figure of that tablet.
	f.changeLeader()
	requireRemainingBytes(15, `tablets \[2\] have not answered`)
	f.tablets[2].isDown, f.tablets[2].isUncounted = false, true
	requireRemainingBytes(15, `tablets \[2\] are still counting`)
	f.tablets[2].isUncounted = false
	f.tablets[2].storedBytes[bucket.ID] = 0
	requireRemainingBytes(45, "^$")
}

var testDay = GetDay(time.Date(2030, 1, 31, 0, 0, 0, 0, time.UTC))

func newBucketSums(bucketCount int) (buckets []bucketSum) {
	for index := range bucketCount {
		var bucket bucketSum
		bucket.Customer, bucket.Name = "alice", fmt.Sprint("bucket", index)
		bucket.Usage = metadata.BucketUsage{LogicalBytes: 7, PartBytes: 3}
		buckets = append(buckets, bucket)
	}
	return buckets
}

func (f *fixture) addInterval(buckets []bucketSum, hour int) {
	require.NoError(f.t, f.ledger.accrual.addInterval(f.t.Context(), buckets,
		testDay.GetStart().Add(time.Duration(hour)*time.Hour)))
}

func (f *fixture) flushShards() { require.NoError(f.t, f.ledger.accrual.flushShards(f.t.Context())) }

func (f *fixture) readDay(day Day) []DailyRecord {
	records, err := f.ledger.getActivity(f.t.Context(), ActivityRequest{Day: day})
	require.NoError(f.t, err)
	return records
}

// countByByteHours returns the number of a day's records with each value.
func (f *fixture) countByByteHours(day Day) map[float64]int {
	counts := map[float64]int{}
	for _, record := range f.readDay(day) {
		counts[record.Activity.ByteHours]++
	}
	return counts
}

func TestEveryIntervalIsChargedOnceAcrossLeaders(t *testing.T) {
	const bucketCount = 3 * flushRecordCount
	f, buckets := newFixture(t), newBucketSums(bucketCount)
	f.addInterval(buckets, 20)
	f.flushShards()
	f.addInterval(buckets, 22)
	require.Equal(t, map[float64]int{20: bucketCount}, f.countByByteHours(testDay))
	f.flushShards()
	require.Equal(t, map[float64]int{20: bucketCount}, f.countByByteHours(testDay))

	// Each leader stores a part of the shards.
	for _, hour := range []int{23, 26, 27} {
		f.changeLeader()
		require.Less(t, len(f.readDay(testDay+1)), bucketCount)
		f.addInterval(buckets, hour)
		f.flushShards()
	}
	require.Equal(t, map[float64]int{40: bucketCount}, f.countByByteHours(testDay))
	require.Equal(t, map[float64]int{30: bucketCount}, f.countByByteHours(testDay+1))
}

// F810.
func TestFailoverBeforeTheFirstFlushLosesNoInterval(t *testing.T) {
	for name, firstBucketCount := range map[string]int{"existing buckets": 2, "later buckets": 0} {
		t.Run(name, func(t *testing.T) {
			f, buckets := newFixture(t), newBucketSums(2)
			f.addInterval(buckets[:firstBucketCount], 20)
			f.changeLeader()
			f.addInterval(buckets, 23)
			require.Equal(t, map[float64]int{30: 2}, f.countByByteHours(testDay))
		})
	}
}

func TestActivityPagesHaveEachStoredAndPendingRecordOnce(t *testing.T) {
	f, buckets := newFixture(t), newBucketSums(20)
	for index := range buckets {
		buckets[index].Customer = []string{"al", "al-ice", "bob"}[index%3]
	}
	f.addInterval(buckets, 20)
	f.addInterval(buckets[:12], 21)
	f.flushShards()
	f.addInterval(buckets[6:], 22)
	for customer, expectedCount := range map[string]int{"": 20, "al": 7} {
		expected, err := f.ledger.getActivity(t.Context(), ActivityRequest{Day: testDay, Customer: customer})
		require.NoError(t, err)
		require.Len(t, expected, expectedCount)
		for limit := 1; limit <= expectedCount+1; limit++ {
			var records []DailyRecord
			for request := (ActivityRequest{Day: testDay, Customer: customer, Limit: limit}); ; {
				page, err := f.ledger.getActivity(t.Context(), request)
				require.NoError(t, err)
				require.LessOrEqual(t, len(page), limit)
				if records = append(records, page...); len(page) < limit {
					break
				}
				request.After = &page[limit-1].Key
			}
			require.Equal(t, expected, records, "limit %d", limit)
		}
	}
}

func TestByteHoursBeginAtTheCreationAndExpire(t *testing.T) {
	f, buckets := newFixture(t), newBucketSums(2)
	buckets[1].createdAt = testDay.GetStart().Add(21 * time.Hour)
	f.addInterval(buckets[:1], 20)
	f.addInterval(buckets, 24*RetentionDays-1)
	f.flushShards()
	require.Equal(t, map[float64]int{40: 1, 30: 1}, f.countByByteHours(testDay))
	f.addInterval(buckets, 24*RetentionDays)
	f.flushShards()
	require.Empty(t, f.readDay(testDay))
	require.Equal(t, map[float64]int{240: 2}, f.countByByteHours(testDay+1))
}

func TestTrafficCountsOnceWhateverBecomesOfItsReports(t *testing.T) {
	const bucketCount = 2*maxReportRecords + 1
	f := newFixture(t)
	var sent []trafficReport
	newMeter := func() *TrafficMeter {
		meter := NewTrafficMeter(1, f.router)
		meter.clock = f.root.GetClock()
		// Of three reports, the first is lost, and so is the answer to the second. Earlier ones arrive again.
		meter.sendReport = func(ctx context.Context, report trafficReport) error {
			sent = append(sent, report)
			if len(sent)%3 == 1 {
				return errkind.Unavailable
			}
			for _, copied := range []trafficReport{report, sent[max(0, len(sent)-4)]} {
				if copied.ID.Process == report.ID.Process {
					_, err := serveTrafficReport(ctx, f.root, tablet.RequestID{}, copied)
					require.NoError(t, err)
				}
			}
			if len(sent)%3 == 2 {
				return routing.ErrUnknownOutcome
			}
			return nil
		}
		return meter
	}
	now, err := f.root.GetConfirmedTime(t.Context())
	require.NoError(t, err)
	for range 2 {
		meter := newMeter()
		for index := range 2 * bucketCount {
			meter.AddActivity("alice", fmt.Sprint("bucket", index%bucketCount),
				Activity{RequestCount: 1, EgressBytes: 5})
		}
		for meter.FlushReports(t.Context()) != nil {
			require.LessOrEqual(t, len(meter.report.Records), maxReportRecords)
		}
	}
	totals := map[string]Activity{}
	for _, record := range append(f.readDay(GetDay(now)), f.readDay(GetDay(now)+1)...) {
		record.Activity.AddActivity(totals[record.Key.Bucket])
		totals[record.Key.Bucket] = record.Activity
	}
	require.Len(t, totals, bucketCount)
	for bucket, total := range totals {
		require.Equal(t, Activity{RequestCount: 4, EgressBytes: 20}, total, bucket)
	}
}
