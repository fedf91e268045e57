package tablet

import (
	"context"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/tablet/kv"
)

// errSnapshotDeferred means that the recipient has read nothing, and that the sender should repeat the snapshot.
const errSnapshotDeferred errkind.Kind = "snapshot deferred"

const (
	// maxIncomingSnapshotCount leaves each transfer enough of a slow link to avoid snapshotStallTimeout.
	maxIncomingSnapshotCount = 4
	// snapshotAdmissionTimeout is also the least time between two deferred attempts.
	snapshotAdmissionTimeout = snapshotStallTimeout / 2
	// A snapshot that does not fit is repeated after idleFactor times its duration, within these bounds.
	minSnapshotRetryDelay = time.Second
	maxSnapshotRetryDelay = 5 * time.Minute
)

// admitSnapshot waits for the turn of an incoming snapshot. A disk without ample space takes one at a time, and frees
// the keys under obsoletePrefix before the next, so it needs room for a second copy of only one replica.
func (d *driver) admitSnapshot(ctx context.Context) (finish func(obsoletePrefix kv.Prefix), err error) {
	host, slotCount := d.host, int64(1)
	isExclusive := host.space.capacityBytes.Load() != 0 && !host.space.isAmple.Load()
	if isExclusive {
		slotCount = maxIncomingSnapshotCount
	}
	ctx, cancel := context.WithTimeout(ctx, snapshotAdmissionTimeout)
	defer cancel()
	if retryAt := d.snapshotRetryAt.Load(); retryAt != nil {
		err = clock.Sleep(ctx, time.Until(*retryAt))
	}
	if err != nil || host.incomingSnapshotSlots.Acquire(ctx, slotCount) != nil {
		return nil, errSnapshotDeferred.Errorf("the snapshot of tablet %d waits for other snapshots or for disk space", d.id)
	}
	host.maintainer.incomingSnapshotCount.Add(1)
	return func(obsoletePrefix kv.Prefix) {
		host.startTask(func() {
			defer host.failOnPanic()
			defer host.incomingSnapshotSlots.Release(slotCount)
			defer host.maintainer.incomingSnapshotCount.Add(-1)
			if !isExclusive && d.snapshotRetryAt.Load() == nil {
				return
			}
			err := host.database.flushAndCompact(func() error {
				return host.database.compactRange(obsoletePrefix, obsoletePrefix.GetEnd())
			})
			if err != nil && host.ctx.Err() == nil {
				d.logger.Warn("freeing the space of a replaced or failed snapshot failed", "error", err)
			}
		})
	}, nil
}

// handleOversizedSnapshot follows an attempt that has run out of space after duration. The first such failure may be due
// to garbage or to other snapshots. After the second, the replica discards its outdated data. If it has none to discard,
// the disk counts as full, so that the tablets look for another server.
func (d *driver) handleOversizedSnapshot(request snapshotRequest, duration time.Duration) (hasDiscardedData bool) {
	earliestRetryAt := new(time.Now().Add(minSnapshotRetryDelay))
	if d.snapshotRetryAt.CompareAndSwap(nil, earliestRetryAt) {
		return false
	}
	if d.discardOutdatedData(request) {
		d.logger.Warn("discarded the outdated data of a replica, because its snapshot does not fit beside it")
		d.snapshotRetryAt.Store(earliestRetryAt)
		return true
	}
	d.snapshotRetryAt.Store(new(time.Now().Add(min(max(idleFactor*duration, minSnapshotRetryDelay), maxSnapshotRetryDelay))))
	d.host.space.hasOversizedSnapshot.Store(true)
	return false
}

// discardOutdatedData does nothing below release.Level5, because an earlier release would serve the empty generation.
func (d *driver) discardOutdatedData(request snapshotRequest) bool {
	if d.host.options.Client.GetCredentials().GetLevels().Active < release.Level5 {
		return false
	}
	var isDiscarded bool
	err := d.runDurably(func() (err error) {
		isDiscarded, err = d.replica.DiscardOutdatedData(request.From.ID, request.Header)
		return err
	})
	return err == nil && isDiscarded
}
