package tablet

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/tablet/replica"
)

const (
	// A disk is exhausted at floorBytes, and critical at half of that. The rest is for elections, flushes and the
	// compactions that free space.
	floorBytes = 16 << 20
	// minLogAllowanceBytes spares a follower that is a few entries behind a snapshot.
	minLogAllowanceBytes = 1 << 20
	// entryAmplification counts an entry and its applied writes, each in the write-ahead log and in a table.
	entryAmplification = 4
	// During a shortage, the write-ahead log is flushed at 1/earlyFlushDivisor of the headroom, or at minEarlyFlushBytes.
	earlyFlushDivisor  = 16
	minEarlyFlushBytes = 1 << 20
)

// getFloorBytes is smaller on a disk whose minBytes, the result of getMinAvailableBytes, would not exceed floorBytes
// enough.
func getFloorBytes(minBytes uint64) uint64 { return min(floorBytes, minBytes/2) }

// diskBudget implements replica.Disk. Each sample of the file system renews it. It is safe for concurrent use.
type diskBudget struct {
	// headroomBytes are free or in the reserve, less the output of the next flush.
	headroomBytes atomic.Int64
	// spendableBytes is the headroom above the floor, less the entries since the sample.
	spendableBytes atomic.Int64
	// criticalBytes is the negative spendableBytes at which the disk is critical.
	criticalBytes     atomic.Int64
	logAllowanceBytes atomic.Uint64
	// unflushedBytes is the size of the write-ahead log during a shortage, and otherwise 0.
	unflushedBytes atomic.Int64
}

// newDiskBudget returns a budget that has no limit until its first sample.
func newDiskBudget() *diskBudget {
	budget := &diskBudget{}
	budget.removeLimits()
	return budget
}

// removeLimits lasts until the next sample.
func (budget *diskBudget) removeLimits() {
	budget.headroomBytes.Store(math.MaxInt64)
	budget.spendableBytes.Store(math.MaxInt64)
	budget.logAllowanceBytes.Store(math.MaxUint64)
}

// recordSample takes the bytes that are free or in the reserve, and the result of getMinAvailableBytes.
func (budget *diskBudget) recordSample(usableBytes, minBytes uint64, isLow bool, replicaCount int) (isExhausted bool) {
	headroomBytes := max(0, int64(usableBytes)-budget.unflushedBytes.Load())
	spendableBytes := headroomBytes - int64(getFloorBytes(minBytes))
	budget.headroomBytes.Store(headroomBytes)
	budget.spendableBytes.Store(spendableBytes)
	budget.criticalBytes.Store(-int64(getFloorBytes(minBytes)) / 2)
	if isLow {
		budget.logAllowanceBytes.Store(uint64(max(minLogAllowanceBytes, spendableBytes/int64(max(1, replicaCount)))))
	} else {
		budget.logAllowanceBytes.Store(math.MaxUint64)
	}
	return spendableBytes <= 0
}

// hasShortage reports that memtables and write-ahead logs of the usual size may not fit.
func (budget *diskBudget) hasShortage() bool { return budget.headroomBytes.Load() < minWorkingBytes }

// GetLogAllowance implements replica.Disk.
func (budget *diskBudget) GetLogAllowance() uint64 { return budget.logAllowanceBytes.Load() }

// IsExhausted implements replica.Disk.
func (budget *diskBudget) IsExhausted() bool { return budget.spendableBytes.Load() <= 0 }

// IsCritical implements replica.Disk.
func (budget *diskBudget) IsCritical() bool {
	return budget.spendableBytes.Load() <= budget.criticalBytes.Load()
}

// ChargeEntries implements replica.Disk.
func (budget *diskBudget) ChargeEntries(byteCount int) {
	budget.spendableBytes.Add(-entryAmplification * int64(byteCount))
}

// runEarlyFlushes keeps the write-ahead logs small during a shortage, so that their flush always fits. It does not wait
// for the maintainer, whose compaction can take hours.
func (host *Host) runEarlyFlushes() {
	defer host.failOnPanic()
	budget := host.space.budget
	for clock.Sleep(host.ctx, replica.TickInterval) == nil {
		if !budget.hasShortage() {
			budget.unflushedBytes.Store(0)
			continue
		}
		if host.space.isExhausted.Load() {
			host.maintainer.reserve.releaseForCompaction()
		}
		unflushedBytes := int64(host.database.Metrics().WAL.Size)
		budget.unflushedBytes.Store(unflushedBytes)
		if unflushedBytes < max(minEarlyFlushBytes, budget.headroomBytes.Load()/earlyFlushDivisor) {
			continue
		}
		if err := host.database.flushAndCompact(func() error { return nil }); err != nil && host.ctx.Err() == nil {
			slog.Warn("flushing the metadata database failed", "error", err)
		}
		budget.unflushedBytes.Store(0)
	}
}

// runSpaceHandovers moves the leaders of a host whose disk is exhausted to voters with space, because a leader cannot
// fall behind as a follower does.
func (host *Host) runSpaceHandovers(ctx context.Context) {
	isLow := func(peer topology.Peer) bool { return host.space.isLowOnSpace(peer.ID) }
	for clock.Sleep(ctx, replica.TickInterval) == nil {
		if !host.space.isExhausted.Load() {
			continue
		}
		for _, leader := range host.listLeaders() {
			if successors := slices.DeleteFunc(leader.listSuccessors(), isLow); len(successors) > 0 {
				leader.RunHandover(ctx, successors[int(leader.GetID())%len(successors)], CauseFullDisk)
			}
		}
	}
}
