package shardservice

import (
	"context"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/rpc"
	"restripe/internal/storage/shardstore"
)

// diskTimeout is the duration of one transfer or system call from which the disk counts as hung.
const diskTimeout = 10 * time.Second

// diskMonitor detects a disk that hangs. A blocked system call cannot be cancelled, so the calls that it
// already holds stay blocked, and their callers find out through their health tables.
type diskMonitor struct {
	store     *shardstore.Store
	transfers clock.CallTracker
}

// runTransfer runs a read or write of bounded size. Only clients may try a hung disk: they have short timeouts
// of their own, and a disk that is merely slow may be their last resort.
func (monitor *diskMonitor) runTransfer(ctx context.Context, transfer func() error) error {
	if qos.GetClass(ctx) != qos.ClassClient {
		if err := monitor.checkDisk(ctx); err != nil {
			return err
		}
	}
	defer monitor.transfers.StartCall().Finish()
	return transfer()
}

// getStatus takes the delay from the transfers alone, because clients do not wait for a slow punch or checkpoint.
func (monitor *diskMonitor) getStatus() rpc.DiskStatus {
	delay := monitor.transfers.GetOldestAge()
	return rpc.DiskStatus{Delay: delay, IsHung: max(delay, monitor.store.GetOldestCallAge()) > diskTimeout}
}

// checkDisk returns an errkind.Unavailable error while the disk hangs.
func (monitor *diskMonitor) checkDisk(context.Context) error {
	if monitor.getStatus().IsHung {
		return errkind.Unavailable.Errorf("a disk operation has not finished within %s", diskTimeout)
	}
	return nil
}
