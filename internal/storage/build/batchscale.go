package build

import "time"

// A batch at the node's own cap takes longer than fastBatchDuration. One that is faster has used what idle nodes of
// its host have left, and its seeks and round trips then limit the rate.
const (
	fastBatchDuration = 250 * time.Millisecond
	slowBatchDuration = 4 * fastBatchDuration
)

// batchScale enlarges the batches of one class while they finish fast. The zero value enlarges none.
type batchScale struct{ doublingCount int }

func (scale batchScale) getBatchBlocks(job *Job) int64 {
	return max(job.BatchBlocks, min(job.BatchBlocks<<scale.doublingCount, job.MaxBatchBlocks))
}

// recordBatch takes a batch of job that has built blockCount blocks. One of an earlier size does not double the
// present one.
func (scale *batchScale) recordBatch(job *Job, blockCount int64, duration time.Duration) {
	batchBlocks := scale.getBatchBlocks(job)
	if duration < fastBatchDuration && blockCount >= batchBlocks && batchBlocks < job.MaxBatchBlocks {
		scale.doublingCount++
	}
	for ; duration > slowBatchDuration && scale.doublingCount > 0; duration /= 2 {
		scale.doublingCount--
	}
}
