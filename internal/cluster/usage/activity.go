package usage

import (
	"cmp"
	"strings"
	"time"

	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

const (
	// activityTable is a table of the root tablet. The empty bucket name stands for the activity without a bucket.
	activityTable table.Table[Activity] = 0xc5 // day, customer, zero byte, bucket
	// activityLockKey serializes the transactions on activityTable.
	activityLockKey = "usage"
	// RetentionDays is how many days of Activity the root keeps, which covers three billing months.
	RetentionDays = 100

	// maxCustomerRecords bounds the records of one customer and day. It is twice the limit of its buckets, which it can
	// delete and create without end.
	maxCustomerRecords = 20_000

	secondsPerDay = 24 * 60 * 60
	dayKeySize    = 8
)

// Day is a UTC date, as the number of days since 1970.
type Day int64

// GetDay returns the UTC date of instant.
func GetDay(instant time.Time) Day { return Day(instant.Unix() / secondsPerDay) }

// GetStart returns the midnight at which day begins.
func (day Day) GetStart() time.Time { return time.Unix(int64(day)*secondsPerDay, 0).UTC() }

func (day Day) String() string { return day.GetStart().Format(time.DateOnly) }

// Activity is what a bucket or customer has consumed in a period.
type Activity struct {
	// ByteHours is the integral of metadata.BucketUsage.GetBilledBytes over time.
	ByteHours    float64 `cbor:"1,keyasint,omitempty" json:"byte_hours"`
	RequestCount int64   `cbor:"2,keyasint,omitempty" json:"request_count"`
	// WriteRequestCount counts those of the requests whose method is neither GET nor HEAD.
	WriteRequestCount int64 `cbor:"3,keyasint,omitempty" json:"write_request_count"`
	// IngressBytes and EgressBytes are the sizes of the bodies.
	IngressBytes int64 `cbor:"4,keyasint,omitempty" json:"ingress_bytes"`
	EgressBytes  int64 `cbor:"5,keyasint,omitempty" json:"egress_bytes"`
}

// AddActivity adds other.
func (activity *Activity) AddActivity(other Activity) {
	activity.ByteHours += other.ByteHours
	activity.RequestCount += other.RequestCount
	activity.WriteRequestCount += other.WriteRequestCount
	activity.IngressBytes += other.IngressBytes
	activity.EgressBytes += other.EgressBytes
}

// DailyKey identifies a record of activityTable.
type DailyKey struct {
	_                struct{} `cbor:",toarray"`
	Day              Day
	Customer, Bucket string
}

// DailyRecord is the Activity of one bucket on one day.
type DailyRecord struct {
	_        struct{} `cbor:",toarray"`
	Key      DailyKey
	Activity Activity
}

func newDayPrefix(day Day) []byte { return table.AppendInteger(nil, day) }

func (key DailyKey) encodeKey() []byte {
	return append(newDayPrefix(key.Day), key.Customer+"\x00"+key.Bucket...)
}

// compareKeys has the order of encodeKey.
func compareKeys(left, right DailyKey) int {
	return cmp.Or(cmp.Compare(left.Day, right.Day), cmp.Compare(left.Customer, right.Customer),
		cmp.Compare(left.Bucket, right.Bucket))
}

// addRecords adds the activity of a customer's buckets beyond maxCustomerRecords to the record without a bucket. It
// requires activityLockKey.
func addRecords(transaction *tablet.Transaction, records []DailyRecord) error {
	limiter := recordLimiter{transaction.GetUnconditionalReader(), map[DailyKey]int{}}
	sums := make(map[DailyKey]Activity, len(records))
	for _, record := range records {
		key, err := limiter.selectKey(record.Key)
		if err != nil {
			return err
		}
		record.Activity.AddActivity(sums[key])
		sums[key] = record.Activity
	}
	for key, sum := range sums {
		stored, _, err := activityTable.Get(transaction, key.encodeKey())
		if err != nil {
			return err
		}
		stored.AddActivity(sum)
		activityTable.Put(transaction, key.encodeKey(), stored)
	}
	return nil
}

// recordLimiter serves one transaction.
type recordLimiter struct {
	reader tablet.Reader
	// recordCounts has the stored and the admitted records, by a key without a bucket.
	recordCounts map[DailyKey]int
}

// selectKey returns key if its record exists or may be added, and otherwise key without its bucket.
func (limiter recordLimiter) selectKey(key DailyKey) (DailyKey, error) {
	version, err := activityTable.GetVersion(limiter.reader, key.encodeKey())
	if err != nil || version != 0 || key.Bucket == "" {
		return key, err
	}
	customerKey := DailyKey{Day: key.Day, Customer: key.Customer}
	recordCount, isCounted := limiter.recordCounts[customerKey]
	if !isCounted {
		prefix := activityTable.NewKey(customerKey.encodeKey())
		err = limiter.reader.Scan(prefix, table.GetPrefixEnd(prefix), func(_, _ []byte, _ uint64) (bool, error) {
			recordCount++
			return recordCount < maxCustomerRecords, nil
		})
	}
	limiter.recordCounts[customerKey] = recordCount + 1
	if recordCount >= maxCustomerRecords {
		return customerKey, err
	}
	return key, err
}

// getKeyRange returns the keys of activityTable that request selects.
func (request ActivityRequest) getKeyRange() (start, end []byte) {
	start = newDayPrefix(request.Day)
	if request.Customer != "" {
		start = DailyKey{Day: request.Day, Customer: request.Customer}.encodeKey()
	}
	end = table.GetPrefixEnd(start)
	if request.After != nil {
		start = append(request.After.encodeKey(), 0)
	}
	return start, end
}

func readRecords(reader tablet.Reader, request ActivityRequest) (records []DailyRecord, err error) {
	start, end := request.getKeyRange()
	err = activityTable.ScanRange(reader, start, end, func(row table.Row[Activity]) (bool, error) {
		key := DailyKey{Day: request.Day}
		key.Customer, key.Bucket, _ = strings.Cut(string(row.Key[dayKeySize:]), "\x00")
		records = append(records, DailyRecord{Key: key, Activity: row.Record})
		return len(records) != request.Limit, nil
	})
	return records, err
}

// deleteExpiredRecords deletes up to limit records that are older than RetentionDays.
func deleteExpiredRecords(transaction *tablet.Transaction, today Day, limit int) error {
	end := newDayPrefix(max(today-RetentionDays+1, 0))
	return activityTable.ScanRange(transaction, nil, end, func(row table.Row[Activity]) (bool, error) {
		activityTable.Delete(transaction, row.Key)
		limit--
		return limit > 0, nil
	})
}
