package usage

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

const (
	// checkpointTable is a table of the root tablet, with a single record.
	checkpointTable table.Table[checkpoint] = 0xc6

	shardCount    = 256
	flushInterval = time.Minute
	// flushRecordCount is the number of records after which a flush starts no further shard. It bounds the root's
	// writes.
	flushRecordCount = 2000
)

// checkpoint says up to when the stored byte-hours of each shard of the buckets reach.
type checkpoint struct {
	// UnixMilliseconds is 0 before the first measurement.
	UnixMilliseconds [shardCount]int64 `cbor:"1,keyasint"`
	NextShard        int               `cbor:"2,keyasint,omitempty"`
}

// accrual integrates the buckets' bytes over time in memory, and stores the result for a few shards at a time. Each
// transaction also advances the checkpoint of its shards. A new leader charges the time since then at its first
// measurement, so no interval is lost or charged twice.
type accrual struct {
	leader *tablet.Leader

	// mutex is held during a flush, so that a reader finds each byte-hour either in pending or in the tablet.
	mutex sync.Mutex
	// accrued is the checkpoint that includes pending. It is nil before the first interval.
	accrued *checkpoint
	pending [shardCount]map[DailyKey]float64
}

// addInterval charges buckets from the previous call until now.
func (accrual *accrual) addInterval(ctx context.Context, buckets []bucketSum, now time.Time) error {
	accrual.mutex.Lock()
	defer accrual.mutex.Unlock()
	if accrual.accrued == nil {
		stored, err := accrual.loadCheckpoint(ctx, now)
		if err != nil || len(buckets) == 0 {
			return err
		}
		accrual.accrued = &stored
	}
	end, minStart := now.UnixMilli(), (GetDay(now) - RetentionDays + 1).GetStart().UnixMilli()
	for _, bucket := range buckets {
		shard := xxh3.HashString(bucket.Name) % shardCount
		if start := accrual.accrued.UnixMilliseconds[shard]; bucket.Usage.GetBilledBytes() > 0 {
			accrual.chargeBucket(shard, bucket.BucketStorage, max(start, minStart, bucket.createdAt.UnixMilli()), end)
		}
	}
	for shard := range shardCount {
		accrual.accrued.UnixMilliseconds[shard] = end
	}
	return nil
}

// loadCheckpoint first stores now for each shard that has no time, so that the next leader knows where its charges begin.
func (accrual *accrual) loadCheckpoint(ctx context.Context, now time.Time) (stored checkpoint, err error) {
	stored, err = tablet.ViewUnconfirmed(accrual.leader, readCheckpoint)
	if err != nil || !slices.Contains(stored.UnixMilliseconds[:], 0) {
		return stored, err
	}
	err = tablet.UpdateLocally(ctx, accrual.leader, activityLockKey, func(transaction *tablet.Transaction) (err error) {
		if stored, err = readCheckpoint(transaction); err != nil {
			return err
		}
		for shard, start := range stored.UnixMilliseconds {
			stored.UnixMilliseconds[shard] = cmp.Or(start, now.UnixMilli())
		}
		checkpointTable.Put(transaction, nil, stored)
		return nil
	})
	return stored, err
}

// chargeBucket splits the milliseconds from start to end at each midnight.
func (accrual *accrual) chargeBucket(shard uint64, bucket BucketStorage, start, end int64) {
	if accrual.pending[shard] == nil {
		accrual.pending[shard] = map[DailyKey]float64{}
	}
	for start < end {
		key := DailyKey{Day: GetDay(time.UnixMilli(start)), Customer: bucket.Customer, Bucket: bucket.Name}
		next := min(end, (key.Day + 1).GetStart().UnixMilli())
		hours := (time.Duration(next-start) * time.Millisecond).Hours()
		accrual.pending[shard][key] += hours * float64(bucket.Usage.GetBilledBytes())
		start = next
	}
}

func readCheckpoint(reader tablet.Reader) (checkpoint, error) {
	stored, _, err := checkpointTable.Get(reader, nil)
	return stored, err
}

// flushShards stores the next shards. ctx must be that of the leadership, so that an unknown outcome ends the accrual.
func (accrual *accrual) flushShards(ctx context.Context) error {
	accrual.mutex.Lock()
	defer accrual.mutex.Unlock()
	if accrual.accrued == nil {
		return nil
	}
	var shards []int
	var records []DailyRecord
	for len(shards) < shardCount && len(records) < flushRecordCount {
		shard := (accrual.accrued.NextShard + len(shards)) % shardCount
		shards = append(shards, shard)
		for key, byteHours := range accrual.pending[shard] {
			records = append(records, DailyRecord{Key: key, Activity: Activity{ByteHours: byteHours}})
		}
	}
	err := tablet.UpdateLocally(ctx, accrual.leader, activityLockKey, func(transaction *tablet.Transaction) error {
		return accrual.storeShards(transaction, shards, records)
	})
	if err != nil {
		return err
	}
	for _, shard := range shards {
		accrual.pending[shard] = nil
	}
	accrual.accrued.NextShard = (accrual.accrued.NextShard + len(shards)) % shardCount
	return nil
}

func (accrual *accrual) storeShards(transaction *tablet.Transaction, shards []int, records []DailyRecord) error {
	if err := transaction.CheckSpace(); err != nil {
		return err
	}
	stored, err := readCheckpoint(transaction)
	if err != nil {
		return err
	}
	for _, shard := range shards {
		stored.UnixMilliseconds[shard] = accrual.accrued.UnixMilliseconds[shard]
		stored.NextShard = (shard + 1) % shardCount
	}
	checkpointTable.Put(transaction, nil, stored)
	today := GetDay(time.UnixMilli(stored.UnixMilliseconds[shards[0]]))
	if err := deleteExpiredRecords(transaction, today, flushRecordCount); err != nil {
		return err
	}
	return addRecords(transaction, records)
}

// readDay returns the stored records with the pending byte-hours added.
func (accrual *accrual) readDay(ctx context.Context, request ActivityRequest) ([]DailyRecord, error) {
	accrual.mutex.Lock()
	defer accrual.mutex.Unlock()
	records, err := tablet.View(ctx, accrual.leader, func(reader tablet.Reader) ([]DailyRecord, error) {
		return readRecords(reader, request)
	})
	if err != nil {
		return nil, err
	}
	indexByKey := make(map[DailyKey]int, len(records))
	for index, record := range records {
		indexByKey[record.Key] = index
	}
	for _, shard := range accrual.pending {
		for key, byteHours := range shard {
			if index, isStored := indexByKey[key]; isStored {
				records[index].Activity.ByteHours += byteHours
			} else if key.Day == request.Day && (request.Customer == "" || key.Customer == request.Customer) &&
				(request.After == nil || compareKeys(key, *request.After) > 0) {
				records = append(records, DailyRecord{Key: key, Activity: Activity{ByteHours: byteHours}})
			}
		}
	}
	slices.SortFunc(records, func(left, right DailyRecord) int { return compareKeys(left.Key, right.Key) })
	// A pending record that follows a full page of stored ones may lack its stored part, and is dropped here.
	if request.Limit > 0 {
		records = records[:min(len(records), request.Limit)]
	}
	return records, nil
}
