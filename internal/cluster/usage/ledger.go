package usage

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"restripe/internal/base/release"
	"restripe/internal/cluster/access"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// quotaBatchSize bounds the customers in one transaction.
const quotaBatchSize = 1000

// ledger is the state of one leadership of the root.
type ledger struct {
	leader  *tablet.Leader
	accrual *accrual
	latest  atomic.Pointer[Storage]
	// getLevel returns the active format level.
	getLevel func() release.Level

	// permit guards the remaining fields for a whole measurement.
	permit *semaphore.Weighted
	sums   summation
	keys   access.Replica
}

func newLedger(leader *tablet.Leader, tablets tabletSource, getLevel func() release.Level) *ledger {
	return &ledger{
		leader: leader, accrual: &accrual{leader: leader}, getLevel: getLevel, permit: semaphore.NewWeighted(1),
		sums: summation{root: leader, tablets: tablets, reports: map[tablet.ID]counterReport{}},
	}
}

func (ledger *ledger) getStorage(ctx context.Context, request StorageRequest) (_ Storage, err error) {
	latest := ledger.latest.Load()
	if latest == nil || !request.AcceptsCached {
		if latest, err = ledger.measureStorage(ctx, true); err != nil {
			return Storage{}, err
		}
	}
	isSelected := func(customer string) bool { return request.Customer == "" || customer == request.Customer }
	selected := Storage{MeasuredAt: latest.MeasuredAt, Gap: latest.Gap}
	for _, customer := range latest.Customers {
		if request.After == "" && isSelected(customer.Name) {
			selected.Customers = append(selected.Customers, customer)
		}
	}
	for _, bucket := range latest.Buckets {
		if request.Limit > 0 && len(selected.Buckets) == request.Limit {
			break
		}
		if bucket.Name > request.After && isSelected(bucket.Customer) {
			selected.Buckets = append(selected.Buckets, bucket)
		}
	}
	return selected, nil
}

// measureStorage also updates the byte-hours and the remaining quotas, unless some tablet has never reported.
func (ledger *ledger) measureStorage(ctx context.Context, isLinearizable bool) (*Storage, error) {
	if err := ledger.permit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer ledger.permit.Release(1)
	result, err := ledger.sums.sumCounters(ctx, isLinearizable)
	if err == nil && result.hasOldSums && result.gap == "" {
		result, err = ledger.sums.sumCounters(ctx, isLinearizable)
	}
	if err != nil {
		return nil, err
	}
	storage := &Storage{Gap: result.gap, Buckets: make([]BucketStorage, len(result.buckets))}
	for index, bucket := range result.buckets {
		storage.Buckets[index] = bucket.BucketStorage
	}
	if storage.MeasuredAt, err = ledger.leader.GetConfirmedTime(ctx); err != nil {
		return nil, err
	}
	if storage.Customers, err = ledger.listCustomers(); err != nil {
		return nil, err
	}
	ledger.latest.Store(storage)
	if !result.isUsable {
		return storage, nil
	}
	if err := ledger.accrual.addInterval(ctx, result.buckets, storage.MeasuredAt); err != nil {
		return nil, err
	}
	return storage, ledger.updateQuotas(ctx, storage)
}

func (ledger *ledger) listCustomers() ([]access.Customer, error) {
	changes, err := tablet.ViewUnconfirmed(ledger.leader, func(reader tablet.Reader) (access.Changes, error) {
		return access.ReadChanges(reader, ledger.keys.Version)
	})
	if err != nil {
		return nil, err
	}
	ledger.keys.ApplyChanges(changes)
	customers := maps.Clone(ledger.keys.Customers)
	for _, key := range ledger.keys.Keys {
		if _, exists := customers[key.Customer]; !exists {
			customers[key.Customer] = access.Customer{Name: key.Customer}
		}
	}
	return slices.Collect(maps.Values(customers)), nil
}

func (ledger *ledger) updateQuotas(ctx context.Context, storage *Storage) error {
	totals := map[string]metadata.BucketUsage{}
	for _, bucket := range storage.Buckets {
		bucket.Usage.AddUsage(totals[bucket.Customer], 1)
		totals[bucket.Customer] = bucket.Usage
	}
	var changed []access.Customer
	for _, customer := range storage.Customers {
		measured, total := customer, totals[customer.Name]
		measured.RemainingBytes = customer.GetRemainingBytes(total.GetBilledBytes())
		measured.HasMaxRecords = total.GetRecordCount() >= customer.GetMaxRecordCount() && ledger.getLevel() >= release.Level5
		if customer.QuotaBytes != 0 && measured != customer {
			changed = append(changed, measured)
		}
	}
	for batch := range slices.Chunk(changed, quotaBatchSize) {
		if err := access.StoreRemainingBytes(ctx, ledger.leader, batch); err != nil {
			return err
		}
	}
	return nil
}

func (ledger *ledger) getActivity(ctx context.Context, request ActivityRequest) ([]DailyRecord, error) {
	return ledger.accrual.readDay(ctx, request)
}
