package storage

import (
	"container/list"
	"context"
	"sync"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/rpc"
)

// diskTimeout is the duration of one read or write from which the disk counts as hung.
const diskTimeout = 10 * time.Second

// diskMonitor detects a disk that hangs. A blocked system call cannot be cancelled, so the calls that it
// already holds stay blocked, and their callers find out through their health tables.
type diskMonitor struct {
	mutex sync.Mutex
	// startTimes holds the time.Time of each running transfer, the oldest first.
	startTimes list.List
}

// runTransfer runs a read or write of bounded size. Only clients may try a hung disk: they have short timeouts
// of their own, and a disk that is merely slow may be their last resort.
func (monitor *diskMonitor) runTransfer(ctx context.Context, transfer func() error) error {
	if qos.GetClass(ctx) != qos.ClassClient {
		if err := monitor.checkDisk(ctx); err != nil {
			return err
		}
	}
	monitor.mutex.Lock()
	entry := monitor.startTimes.PushBack(time.Now())
	monitor.mutex.Unlock()
	defer func() {
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		monitor.startTimes.Remove(entry)
	}()
	return transfer()
}

func (monitor *diskMonitor) getStatus() rpc.DiskStatus {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	oldest := monitor.startTimes.Front()
	if oldest == nil {
		return rpc.DiskStatus{}
	}
	delay := time.Since(oldest.Value.(time.Time))
	return rpc.DiskStatus{Delay: delay, IsHung: delay > diskTimeout}
}

// checkDisk returns an errkind.Unavailable error while the disk hangs.
func (monitor *diskMonitor) checkDisk(context.Context) error {
	if monitor.getStatus().IsHung {
		return errkind.Unavailable.Errorf("a disk read or write has not finished within %s", diskTimeout)
	}
	return nil
}
