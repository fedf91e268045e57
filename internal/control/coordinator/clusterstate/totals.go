package clusterstate

import (
	"context"
	"maps"
	"reflect"
	"sync"
	"time"

	"restripe/internal/cluster"
	"restripe/internal/control/reporting"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// totalsTable holds the last known totals of each object tablet, by its ID. It serves only for display.
const totalsTable table.Table[observedTotals] = '5'

const (
	totalsLockKey       = "totals"
	totalsStoreInterval = time.Second
	// unchangedTotalsInterval is how often unchanged totals are stored. A new leader overstates their age by at most
	// that.
	unchangedTotalsInterval = time.Minute
)

// Totals are the figures that the status shows for one or more object tablets; see reporting.Summary.
type Totals struct {
	VolumeCount                  int              `cbor:"1,keyasint,omitempty"`
	LogicalBytes                 int64            `cbor:"2,keyasint,omitempty"`
	StoredBytes                  int64            `cbor:"3,keyasint,omitempty"`
	MetadataBytes                int64            `cbor:"4,keyasint,omitempty"`
	LogicalBytesByProfile        map[string]int64 `cbor:"5,keyasint,omitempty"`
	LogicalBytesByFaultTolerance map[int]int64    `cbor:"6,keyasint,omitempty"`
	LogicalBytesOffPolicy        int64            `cbor:"7,keyasint,omitempty"`
	LogicalBytesShared           int64            `cbor:"8,keyasint,omitempty"`
	LogicalBytesOverridden       int64            `cbor:"9,keyasint,omitempty"`
	LogicalBytesNotRackTolerant  int64            `cbor:"10,keyasint,omitempty"`
	LogicalBytesRackVulnerable   int64            `cbor:"11,keyasint,omitempty"`
	RepairVolumeCount            int              `cbor:"12,keyasint,omitempty"`
	BlockedRepairCount           int              `cbor:"13,keyasint,omitempty"`
	UnpackedBytes                int64            `cbor:"14,keyasint,omitempty"`
	DeadBytes                    int64            `cbor:"15,keyasint,omitempty"`
	PackedBytes                  int64            `cbor:"16,keyasint,omitempty"`
	CompactedBytes               int64            `cbor:"17,keyasint,omitempty"`
	LostRowVolumeCount           int              `cbor:"18,keyasint,omitempty"`

	RackLoss reporting.RackLossTotals `cbor:"240,keyasint,omitzero"`
}

// newTotals shares the maps of report.
func newTotals(report reporting.TabletReport) Totals {
	summary := report.Summary
	return Totals{
		VolumeCount:                  summary.VolumeCount,
		LogicalBytes:                 summary.LogicalBytes,
		StoredBytes:                  summary.StoredBytes,
		MetadataBytes:                report.Membership.MetadataBytes,
		LogicalBytesByProfile:        summary.LogicalBytesByProfile,
		LogicalBytesByFaultTolerance: summary.LogicalBytesByFaultTolerance,
		LogicalBytesOffPolicy:        summary.LogicalBytesOffPolicy,
		LogicalBytesShared:           summary.LogicalBytesShared,
		LogicalBytesOverridden:       summary.LogicalBytesOverridden,
		LogicalBytesNotRackTolerant:  summary.LogicalBytesNotRackTolerant,
		LogicalBytesRackVulnerable:   summary.LogicalBytesRackVulnerable,
		RepairVolumeCount:            summary.Repair.VolumeCount,
		BlockedRepairCount:           summary.Repair.BlockedCount,
		UnpackedBytes:                summary.Packing.UnpackedBytes,
		DeadBytes:                    summary.Packing.DeadBytes,
		PackedBytes:                  summary.Packing.PackedBytes,
		CompactedBytes:               summary.Packing.CompactedBytes,
		LostRowVolumeCount:           summary.LostRowVolumeCount,
		RackLoss:                     summary.RackLoss,
	}
}

// addTotals requires that the maps of totals are neither nil nor shared.
func (totals *Totals) addTotals(other Totals) {
	totals.VolumeCount += other.VolumeCount
	totals.LogicalBytes += other.LogicalBytes
	totals.StoredBytes += other.StoredBytes
	totals.MetadataBytes += other.MetadataBytes
	totals.LogicalBytesOffPolicy += other.LogicalBytesOffPolicy
	totals.LogicalBytesShared += other.LogicalBytesShared
	totals.LogicalBytesOverridden += other.LogicalBytesOverridden
	totals.LogicalBytesNotRackTolerant += other.LogicalBytesNotRackTolerant
	totals.LogicalBytesRackVulnerable += other.LogicalBytesRackVulnerable
	totals.RepairVolumeCount += other.RepairVolumeCount
	totals.BlockedRepairCount += other.BlockedRepairCount
	totals.UnpackedBytes += other.UnpackedBytes
	totals.DeadBytes += other.DeadBytes
	totals.PackedBytes += other.PackedBytes
	totals.CompactedBytes += other.CompactedBytes
	totals.LostRowVolumeCount += other.LostRowVolumeCount
	totals.RackLoss.AddTotals(other.RackLoss)
	for profile, byteCount := range other.LogicalBytesByProfile {
		totals.LogicalBytesByProfile[profile] += byteCount
	}
	for tolerance, byteCount := range other.LogicalBytesByFaultTolerance {
		totals.LogicalBytesByFaultTolerance[tolerance] += byteCount
	}
}

// observedTotals are those of one tablet at a cluster time.
type observedTotals struct {
	Totals     Totals    `cbor:"1,keyasint"`
	ObservedAt time.Time `cbor:"2,keyasint"`
}

// totalsCache holds the totals that the tablets have reported in one term of the root. It is safe for concurrent use.
type totalsCache struct {
	leader *tablet.Leader
	// stored holds the records that this term has written. It belongs to storeTotals.
	stored map[tablet.ID]observedTotals

	mutex  sync.Mutex
	latest map[tablet.ID]observedTotals
}

func newTotalsCache(leader *tablet.Leader) *totalsCache {
	return &totalsCache{leader: leader, stored: map[tablet.ID]observedTotals{}, latest: map[tablet.ID]observedTotals{}}
}

// recordTotals ignores totals that are older than those which it has.
func (cache *totalsCache) recordTotals(id tablet.ID, observed observedTotals) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if !observed.ObservedAt.Before(cache.latest[id].ObservedAt) {
		cache.latest[id] = observed
	}
}

// getLastTotals falls back to the record of an earlier term.
func (cache *totalsCache) getLastTotals(id tablet.ID) (last observedTotals, exists bool, err error) {
	cache.mutex.Lock()
	last, exists = cache.latest[id]
	cache.mutex.Unlock()
	if !exists {
		last, err = tablet.ViewUnconfirmed(cache.leader, func(reader tablet.Reader) (record observedTotals, err error) {
			record, exists, err = totalsTable.Get(reader, table.AppendInteger(nil, id))
			return record, err
		})
	}
	return last, exists, err
}

// storeTotals commits nothing unless some totals have changed, or are unchangedTotalsInterval newer than their record.
func (cache *totalsCache) storeTotals(ctx context.Context, _ *cluster.Map) error {
	cache.mutex.Lock()
	due := maps.Clone(cache.latest)
	cache.mutex.Unlock()
	maps.DeleteFunc(due, func(id tablet.ID, latest observedTotals) bool {
		stored := cache.stored[id]
		isRecent := latest.ObservedAt.Sub(stored.ObservedAt) < unchangedTotalsInterval
		return isRecent && reflect.DeepEqual(latest.Totals, stored.Totals)
	})
	if len(due) == 0 {
		return nil
	}
	err := tablet.UpdateLocally(ctx, cache.leader, totalsLockKey, func(transaction *tablet.Transaction) error {
		for id, record := range due {
			totalsTable.Put(transaction, table.AppendInteger(nil, id), record)
		}
		return nil
	})
	if err == nil {
		maps.Copy(cache.stored, due)
	}
	return err
}
