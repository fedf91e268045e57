package usage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet"
)

// F780.
func TestRecordsOfOneCustomerAreBoundedAndKeepItsTotal(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const bucketCount = maxCustomerRecords + 2*maxReportRecords
	f := newFixture(t)
	var records []DailyRecord
	addRequest := func(customer string, bucketIndex int) {
		key := DailyKey{Day: testDay, Customer: customer, Bucket: fmt.Sprint("bucket", bucketIndex)}
		records = append(records, DailyRecord{Key: key, Activity: Activity{RequestCount: 1}})
	}
	flushRecords := func() {
		f.requireUpdate(func(transaction *tablet.Transaction) error { return addRecords(transaction, records) })
		records = nil
	}
	for index := range bucketCount {
		if addRequest("noisy", index); len(records) == maxReportRecords-1 {
			flushRecords()
		}
	}
	addRequest("noisy", 0)
	addRequest("quiet", 0)
	flushRecords()

	requestCounts := map[string]int64{}
	for _, record := range f.readDay(testDay) {
		requestCounts[record.Key.Customer+"/"+record.Key.Bucket] = record.Activity.RequestCount
	}
	require.Equal(t, maxCustomerRecords+2, len(requestCounts))
	require.Equal(t, []int64{2, bucketCount - maxCustomerRecords, 1},
		[]int64{requestCounts["noisy/bucket0"], requestCounts["noisy/"], requestCounts["quiet/bucket0"]})
}

// F780.
func TestCustomerWithManyBucketsDelaysNoReportOfAnother(t *testing.T) {
	f := newFixture(t)
	meter := NewTrafficMeter(1, f.router)
	for index := range 2 * maxReportRecords {
		meter.AddActivity("noisy", fmt.Sprint("bucket", index), Activity{RequestCount: 1})
	}
	meter.AddActivity("quiet", "bucket", Activity{RequestCount: 1})
	require.True(t, slices.ContainsFunc(meter.takeOldestRecords(), func(record DailyRecord) bool {
		return record.Key.Customer == "quiet"
	}))
}
