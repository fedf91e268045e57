package tablet

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/pebblefs"
	"restripe/internal/tablet/replica"
)

const (
	// defaultReservePercent is the default of HostOptions.ReservedBytes, and equals that of the shard store.
	defaultReservePercent = 2
	// minWorkingBytes holds the flush of all memtables and the write-ahead logs that replace theirs.
	minWorkingBytes = 8 * memTableBytes
	// fullHoldDuration is how long a disk counts as full after it was. A flush that fails frees its output until the
	// next attempt.
	fullHoldDuration = 10 * time.Second
	// AmpleSpaceFactor covers the growth from 8 to 12 voters, which adds half of the size on average, with its uneven
	// spread and its compactions.
	AmpleSpaceFactor = 2
)

// SpaceLevel classifies the free space of a host's disk. The numbers are stored in the cluster map.
type SpaceLevel uint8

// The levels.
const (
	SpaceSufficient SpaceLevel = iota
	// SpaceLow is below getMinAvailableBytes.
	SpaceLow
	// SpaceFull is also below the size of one file of the reserve, or too little for the entries or snapshots that the
	// host is sent.
	SpaceFull
	// SpaceAmple is above getMinAvailableBytes by AmpleSpaceFactor times the size of the host's replicas.
	SpaceAmple
)

// IsLow is true for SpaceLow and SpaceFull.
func (level SpaceLevel) IsLow() bool { return level == SpaceLow || level == SpaceFull }

// spaceMonitor knows which hosts are low on space. Each stream of Raft messages reports the state of its sender,
// so a leader's view of a member that responds is about a second old.
type spaceMonitor struct {
	options    *HostOptions
	fileSystem *pebblefs.RetryingFS
	reserve    *spaceReserve
	budget     *diskBudget
	// countReplicas does not block.
	countReplicas func() int

	isLow, isFull, isAmple atomic.Bool
	// isExhausted is diskBudget.IsExhausted at the latest sample, and so ignores a burst of entries.
	isExhausted atomic.Bool
	// hasOversizedSnapshot means that a snapshot has not fit since the latest sample.
	hasOversizedSnapshot atomic.Bool
	// liveBytes is the size of the replicas at the start or at the last maintenance pass.
	liveBytes atomic.Uint64
	// capacityBytes is the result of getCapacityBytes, or 0 until the file system has reported its usage.
	capacityBytes atomic.Uint64
	// refusal is nil unless the disk refuses new files or writes although it reports enough free bytes.
	refusal atomic.Pointer[error]
	// lowPeers holds the topology.NodeID of each peer whose latest report said so.
	lowPeers sync.Map
}

func (monitor *spaceMonitor) getLevel() SpaceLevel {
	switch {
	case monitor.isAmple.Load():
		return SpaceAmple
	case !monitor.isLow.Load():
		return SpaceSufficient
	case monitor.isFull.Load():
		return SpaceFull
	}
	return SpaceLow
}

func (monitor *spaceMonitor) recordReport(sender topology.NodeID, isLow bool) {
	if isLow {
		monitor.lowPeers.Store(sender, nil)
	} else {
		monitor.lowPeers.Delete(sender)
	}
}

// getMinAvailableBytes is below reservedBytes, the free space of a disk that clients have filled with shards,
// so that such a node still indexes the objects that other nodes store. A small disk is the exception.
func getMinAvailableBytes(totalBytes, reservedBytes uint64) uint64 {
	reservedBytes = cmp.Or(reservedBytes, totalBytes/100*defaultReservePercent)
	return max(reservedBytes/4*3, min(minWorkingBytes, totalBytes/4))
}

// getCapacityBytes returns the size of replicas that a disk can hold. It subtracts minWorkingBytes even if minBytes is
// smaller, because write-ahead logs do not shrink with the disk. It is at least 1, because 0 means unknown.
func getCapacityBytes(liveBytes, availableBytes, minBytes uint64) uint64 {
	unusableBytes := max(minBytes, minWorkingBytes)
	return max(liveBytes+availableBytes, unusableBytes+1) - unusableBytes
}

// runChecks keeps the last level while the file system does not report its usage.
func (monitor *spaceMonitor) runChecks(ctx context.Context) {
	var fullAt, oversizedAt time.Time
	for delay := time.Duration(0); clock.Sleep(ctx, delay) == nil; delay = replica.TickInterval {
		usage, err := monitor.fileSystem.GetDiskUsage(monitor.options.Directory)
		if err != nil {
			monitor.budget.removeLimits()
			monitor.isExhausted.Store(false)
			continue
		}
		minBytes := getMinAvailableBytes(usage.TotalBytes, uint64(monitor.options.ReservedBytes))
		usableBytes := usage.AvailBytes + monitor.reserve.getBytes()
		if err := monitor.fileSystem.CheckRefusal(monitor.options.Directory); err != nil && usage.AvailBytes >= minBytes {
			monitor.refusal.Store(&err)
			usage.AvailBytes = 0
		} else {
			monitor.refusal.Store(nil)
		}
		isLow := usage.AvailBytes < minBytes
		isExhausted := monitor.budget.recordSample(usableBytes, minBytes, isLow, monitor.countReplicas())
		monitor.isExhausted.Store(isExhausted)
		if monitor.hasOversizedSnapshot.Swap(false) {
			fullAt, oversizedAt = time.Now(), time.Now()
		}
		isTooSmall := time.Since(oversizedAt) < fullHoldDuration
		isLow = isLow || isTooSmall
		if isExhausted || usage.AvailBytes < reserveFileBytes {
			fullAt = time.Now()
		}
		monitor.isFull.Store(time.Since(fullAt) < fullHoldDuration)
		liveBytes := monitor.liveBytes.Load()
		monitor.capacityBytes.Store(getCapacityBytes(liveBytes, usage.AvailBytes, minBytes))
		monitor.isAmple.Store(!isTooSmall && usage.AvailBytes >= minBytes+AmpleSpaceFactor*liveBytes)
		wasLow := monitor.isLow.Swap(isLow)
		if isLow && !wasLow {
			slog.Warn(
				"the metadata disk is low on space", "directory", monitor.options.Directory, "available_bytes",
				usage.AvailBytes, "min_bytes", minBytes,
			)
		}
	}
}

// checkSnapshotSpace fails if a snapshot must not grow any further. Unlike a log entry, it may not use the reserve.
func (monitor *spaceMonitor) checkSnapshotSpace() error {
	usage, err := monitor.fileSystem.GetDiskUsage(monitor.options.Directory)
	minBytes := getMinAvailableBytes(usage.TotalBytes, uint64(monitor.options.ReservedBytes))
	if err == nil && usage.AvailBytes < getFloorBytes(minBytes)+uint64(monitor.budget.unflushedBytes.Load()) {
		return fmt.Errorf("only %d bytes are free: %w", usage.AvailBytes, syscall.ENOSPC)
	}
	return nil
}

func (monitor *spaceMonitor) isLowOnSpace(id topology.NodeID) bool {
	_, isReported := monitor.lowPeers.Load(id)
	return isReported || id == monitor.options.Self.ID && monitor.isLow.Load()
}

// CheckVoterSpace returns nil if the tablet can lose the voters that are low on space, since every voter stores
// every write and so they will fill up. The others must be a quorum now, and remain one after a further failure.
func CheckVoterSpace(members []Member, isLow func(topology.NodeID) bool) error {
	var lowAddresses []string
	var voterCount, usableCount int
	for _, member := range members {
		if !member.IsVoter {
			continue
		}
		voterCount++
		if isLow(member.Peer.ID) {
			lowAddresses = append(lowAddresses, member.Peer.Address)
		} else if member.IsCurrent || member.IsAwaited {
			usableCount++
		}
	}
	switch quorum := voterCount/2 + 1; {
	case len(lowAddresses) == 0:
	case voterCount-len(lowAddresses) <= quorum:
		return errkind.NoSpace.Errorf(
			"%d of %d metadata servers are low on disk space: %s", len(lowAddresses), voterCount,
			strings.Join(lowAddresses, ", "),
		)
	case usableCount < quorum:
		return errkind.Unavailable.Errorf(
			"%d of %d metadata servers are up to date and have disk space, and a write needs %d", usableCount,
			voterCount, quorum,
		)
	}
	return nil
}

// CheckSpace returns nil if the tablet may grow. The error is errkind.NoSpace if too many voters are low on space,
// and errkind.Unavailable if a quorum needs one of them because others do not respond.
func (transaction *Transaction) CheckSpace() error {
	leader := transaction.leader
	return CheckVoterSpace(*leader.members.Load(), leader.driver.host.space.isLowOnSpace)
}

// ListMembersLowOnSpace returns the members whose latest report says that their disk is low on space.
func (leader *Leader) ListMembersLowOnSpace() (ids []topology.NodeID) {
	for _, member := range *leader.members.Load() {
		if leader.driver.host.space.isLowOnSpace(member.Peer.ID) {
			ids = append(ids, member.Peer.ID)
		}
	}
	return ids
}

// HasWrites reports whether the transaction has buffered a write.
func (transaction *Transaction) HasWrites() bool { return len(transaction.command.Writes) > 0 }

// CountAddedBytes returns the change in the size of keys and values that the calls of Put and Delete so far make.
func (transaction *Transaction) CountAddedBytes() (byteCount int) {
	addedBytesByKey := map[string]int{}
	for _, write := range transaction.command.Writes {
		if write.Operation != kv.OperationPut && write.Operation != kv.OperationDelete {
			continue
		}
		addedBytes := 0
		if write.Operation == kv.OperationPut {
			addedBytes = len(write.Key) + len(write.Operand)
		}
		if value, version := transaction.reader.view.Get(write.Key); version != 0 {
			addedBytes -= len(write.Key) + len(value)
		}
		byteCount += addedBytes - addedBytesByKey[string(write.Key)]
		addedBytesByKey[string(write.Key)] = addedBytes
	}
	return byteCount
}
