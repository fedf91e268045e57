// Package scheduler decides when the background work of a storage node runs. It keeps the delay that this work causes
// to clients under a fixed target, and otherwise lets it run as fast as its caps allow. All inputs are local
// measurements, so a node that is overloaded slows only its own work. See journal/scheduler.md.
//
// The disk queue (disk.go) bounds how long a client waits behind background I/O. The pacer (pacer.go) lowers the rate of
// background work while processors or the link have a queue.
package scheduler

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/qos"
)

// Scheduler schedules one node's background work. It passes everything through until SetCaps sets a conversion cap.
type Scheduler struct {
	// activity wakes RunPacer.
	activity chan struct{}

	mutex sync.Mutex
	caps  Caps
	// link is nil unless RunPacer is running.
	link  Link
	disk  diskQueue
	pacer pacer
	// timer calls dispatchLocked when a pause or a yield to clients ends.
	timer *time.Timer
}

// Caps are upper limits in bytes per second. 0 turns off the pace of the class, and for Conversion the disk queue too.
type Caps struct{ Conversion, Repair int64 }

// New returns a scheduler without caps.
func New() *Scheduler {
	return &Scheduler{activity: make(chan struct{}, 1), disk: diskQueue{windowBytes: minSliceBytes}, pacer: newPacer()}
}

// SetCaps applies to the disk operations that start from now on, and at once to the link.
func (scheduler *Scheduler) SetCaps(caps Caps) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	if caps != scheduler.caps {
		scheduler.caps = caps
		scheduler.applyRatesLocked()
	}
}

// GetShare returns the share of the conversion cap that the measured delays allow, from above 0 to 1.
func (scheduler *Scheduler) GetShare() float64 {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	return scheduler.pacer.share
}

// RunTransfer runs a read or write of byteCount bytes for the class of ctx. For a client it calls transfer once,
// at once. Otherwise it may call transfer for consecutive slices, whose offsets are multiples of 512 KiB.
func (scheduler *Scheduler) RunTransfer(ctx context.Context, isRead bool, byteCount int64, transfer func(offset, length int64) error) error {
	class := qos.GetClass(ctx)
	if class == qos.ClassClient || class == qos.ClassControl {
		defer scheduler.startClientTransfer(isRead)()
		return transfer(0, byteCount)
	}
	return scheduler.runRequest(ctx, class, byteCount, transfer)
}

// RunOperation runs a short background operation on file metadata, such as an audit, a punch or an unlink.
func (scheduler *Scheduler) RunOperation(ctx context.Context, operation func() error) error {
	return scheduler.runRequest(ctx, qos.ClassControl, 0, func(_, _ int64) error { return operation() })
}

func (scheduler *Scheduler) startClientTransfer(isRead bool) (finish func()) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	client := scheduler.disk.startClient(isRead)
	return func() {
		scheduler.mutex.Lock()
		defer scheduler.mutex.Unlock()
		scheduler.disk.finishClient(client)
		scheduler.dispatchLocked()
	}
}

func (scheduler *Scheduler) runRequest(ctx context.Context, class qos.Class, byteCount int64, transfer func(offset, length int64) error) error {
	select {
	case scheduler.activity <- struct{}{}:
	default:
	}
	queued := scheduler.enqueueRequest(class, byteCount)
	if queued == nil {
		return transfer(0, byteCount)
	}
	defer scheduler.removeRequest(queued)
	for offset := int64(0); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case length := <-queued.grant:
			if err := transfer(offset, length); err != nil {
				return err
			}
			scheduler.finishSlice(queued)
			offset += length
			if offset == byteCount {
				return nil
			}
		}
	}
}

// enqueueRequest returns nil if the disk queue is off.
func (scheduler *Scheduler) enqueueRequest(class qos.Class, byteCount int64) *request {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	if scheduler.caps.Conversion == 0 {
		return nil
	}
	queued := scheduler.disk.addRequest(class, byteCount)
	scheduler.dispatchLocked()
	return queued
}

func (scheduler *Scheduler) finishSlice(running *request) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	scheduler.disk.finishSlice(running, scheduler.pacer.share)
	scheduler.dispatchLocked()
}

func (scheduler *Scheduler) removeRequest(ended *request) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	scheduler.disk.removeRequest(ended)
	scheduler.dispatchLocked()
}

func (scheduler *Scheduler) dispatchLocked() {
	retryDelay := scheduler.disk.startSlices()
	switch {
	case retryDelay == 0:
	case scheduler.timer != nil:
		scheduler.timer.Reset(retryDelay)
	default:
		scheduler.timer = time.AfterFunc(retryDelay, func() {
			scheduler.mutex.Lock()
			defer scheduler.mutex.Unlock()
			scheduler.dispatchLocked()
		})
	}
}
