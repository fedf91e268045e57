package build

import "sync/atomic"

// TransfersPerBatch is the number of reads and writes in a batch of a split, the local one included.
const TransfersPerBatch = 9

// Progress takes the progress of one running batch to its queue. It is safe for concurrent use.
type Progress struct {
	// FrameCount increases whenever the batch has moved bytes.
	FrameCount atomic.Int64

	queue *Queue
	job   *queuedJob
	// load is the batch's part of the load of its class, at least 1. The mutex of queue guards it.
	load int
}

// FinishTransfers lowers the load of the batch by transferCount, so that a batch that waits for one slow node does not
// keep the link of its builder idle. It does nothing on a nil Progress, and must precede the return of the batch.
func (progress *Progress) FinishTransfers(transferCount int) {
	if progress == nil {
		return
	}
	queue, class := progress.queue, progress.job.Class
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	releasedLoad := min(transferCount, progress.load-1)
	progress.load -= releasedLoad
	queue.classes[class].load -= releasedLoad
	queue.startBatchesLocked(class)
}
