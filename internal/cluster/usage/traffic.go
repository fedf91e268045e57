package usage

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/table"
)

const (
	// reportTable is a table of the root tablet. It has the latest report of each gateway that has been added, and under
	// a longer key that of each of its former processes.
	reportTable table.Table[addedReport] = 0xc7 // node; or node, process

	reportTraffic tablet.Method[trafficReport, metadata.Empty] = "usage.ReportTraffic"

	// reportInterval and maxReportRecords bound the root's writes for one gateway.
	reportInterval   = 5 * time.Second
	maxReportRecords = 1000
	// maxPendingRecords bounds a gateway's memory. Beyond it, requests count only for their customer.
	maxPendingRecords = 200_000
	// formerReportLifetime is far above the deadline of an attempt. A process that has exited makes no new attempt.
	formerReportLifetime = time.Hour
	maxExpiredReports    = 1000
)

// reportID makes the repetition of a report whose outcome is unknown harmless.
type reportID struct {
	// Process is random, and Sequence rises with each report of that process.
	Process  uint64 `cbor:"1,keyasint"`
	Sequence uint64 `cbor:"2,keyasint"`
}

type addedReport struct {
	reportID
	// ReplacedAt is zero until another process of the gateway has reported.
	ReplacedAt time.Time `cbor:"3,keyasint,omitzero"`
}

type trafficReport struct {
	Gateway topology.NodeID
	ID      reportID
	Records []DailyRecord
}

func serveTrafficReport(
	ctx context.Context, leader *tablet.Leader, id tablet.RequestID, report trafficReport,
) (metadata.Empty, error) {
	return tablet.Update(ctx, leader, id, activityLockKey, func(transaction *tablet.Transaction) (metadata.Empty, error) {
		return metadata.Empty{}, report.addOnce(transaction)
	})
}

func (report trafficReport) addOnce(transaction *tablet.Transaction) error {
	key := table.AppendInteger(nil, report.Gateway)
	latest, exists, err := reportTable.Get(transaction, key)
	if err != nil {
		return err
	}
	previous, isOtherProcess := latest, exists && latest.Process != report.ID.Process
	if isOtherProcess {
		if previous, _, err = reportTable.Get(transaction, report.newProcessKey(report.ID.Process)); err != nil {
			return err
		}
	}
	if previous.Sequence >= report.ID.Sequence {
		return nil
	}
	if err := transaction.CheckSpace(); err != nil {
		return err
	}
	if isOtherProcess {
		if err := report.storeFormerReport(transaction, latest); err != nil {
			return err
		}
	}
	reportTable.Put(transaction, key, addedReport{reportID: report.ID})
	return addRecords(transaction, report.Records)
}

func (report trafficReport) newProcessKey(process uint64) []byte {
	return table.AppendInteger(table.AppendInteger(nil, report.Gateway), process)
}

// storeFormerReport also deletes the expired ones of the gateway.
func (report trafficReport) storeFormerReport(transaction *tablet.Transaction, former addedReport) error {
	rows, err := reportTable.List(transaction, table.Span{Prefix: table.AppendInteger(nil, report.Gateway)},
		maxExpiredReports)
	if err != nil {
		return err
	}
	former.ReplacedAt = transaction.GetTime()
	for _, row := range rows {
		if replacedAt := row.Record.ReplacedAt; !replacedAt.IsZero() &&
			former.ReplacedAt.Sub(replacedAt) > formerReportLifetime {
			reportTable.Delete(transaction, row.Key)
		}
	}
	reportTable.Put(transaction, report.newProcessKey(former.Process), former)
	return nil
}

// TrafficMeter counts the requests of one gateway, and reports each at most once. A crash loses those that are pending.
type TrafficMeter struct {
	clock      *clock.Shared
	sendReport func(context.Context, trafficReport) error

	// reportMutex guards report, which keeps its Records until the root has acknowledged them.
	reportMutex sync.Mutex
	report      trafficReport

	mutex   sync.Mutex
	pending map[DailyKey]Activity
	// keysByCustomer has the keys of pending, the oldest first. customerQueue has each of its customers once. They take
	// turns in a report, so that one with many buckets delays no other.
	keysByCustomer map[string][]DailyKey
	customerQueue  []string
}

// NewTrafficMeter returns a meter that reports to the root tablet that router reaches.
func NewTrafficMeter(gateway topology.NodeID, router *routing.Router) *TrafficMeter {
	return &TrafficMeter{
		clock: router.GetClock(), pending: map[DailyKey]Activity{}, keysByCustomer: map[string][]DailyKey{},
		report: trafficReport{Gateway: gateway, ID: reportID{Process: rand.Uint64()}},
		sendReport: func(ctx context.Context, report trafficReport) error {
			_, err := reportTraffic.Call(ctx, router, metadata.RootTablet, report)
			return err
		},
	}
}

// AddActivity counts a finished request, or bytes of a running download. bucket may be empty.
func (meter *TrafficMeter) AddActivity(customer, bucket string, activity Activity) {
	key := DailyKey{Day: GetDay(meter.clock.GetTime()), Customer: customer, Bucket: bucket}
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	sum, exists := meter.pending[key]
	if !exists && len(meter.pending) >= maxPendingRecords {
		key.Bucket = ""
		sum, exists = meter.pending[key]
	}
	if !exists {
		if len(meter.keysByCustomer[customer]) == 0 {
			meter.customerQueue = append(meter.customerQueue, customer)
		}
		meter.keysByCustomer[customer] = append(meter.keysByCustomer[customer], key)
	}
	sum.AddActivity(activity)
	meter.pending[key] = sum
}

// RunReports returns when ctx ends.
func (meter *TrafficMeter) RunReports(ctx context.Context) {
	clock.RunPeriodically(ctx, "report the requests of customers", reportInterval, func(ctx context.Context) error {
		_, err := meter.sendNextReport(ctx)
		return err
	})
}

// FlushReports reports all that is pending. It blocks while RunReports waits for the root.
func (meter *TrafficMeter) FlushReports(ctx context.Context) error {
	for {
		if isSent, err := meter.sendNextReport(ctx); !isSent {
			return err
		}
	}
}

func (meter *TrafficMeter) sendNextReport(ctx context.Context) (isSent bool, err error) {
	meter.reportMutex.Lock()
	defer meter.reportMutex.Unlock()
	if len(meter.report.Records) == 0 {
		meter.report.Records = meter.takeOldestRecords()
		meter.report.ID.Sequence++
	}
	if len(meter.report.Records) == 0 {
		return false, nil
	}
	if err := meter.sendReport(ctx, meter.report); err != nil {
		return false, err
	}
	meter.report.Records = nil
	return true, nil
}

func (meter *TrafficMeter) takeOldestRecords() (records []DailyRecord) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	for len(records) < maxReportRecords && len(meter.customerQueue) > 0 {
		customer := meter.customerQueue[0]
		keys := meter.keysByCustomer[customer]
		records = append(records, DailyRecord{Key: keys[0], Activity: meter.pending[keys[0]]})
		delete(meter.pending, keys[0])
		delete(meter.keysByCustomer, customer)
		meter.customerQueue = meter.customerQueue[1:]
		if len(keys) > 1 {
			meter.keysByCustomer[customer] = keys[1:]
			meter.customerQueue = append(meter.customerQueue, customer)
		}
	}
	return records
}
