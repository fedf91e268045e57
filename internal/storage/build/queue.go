package build

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
)

// The load of a class on a node counts unfinished transfers: those of its own batches, and those that it serves to
// other builders. It starts a batch only while the load is below a limit. A node whose link is the bottleneck of other
// builders thus builds nothing itself, and its queued jobs move to other nodes. See journal/wave-rate.md.
const (
	// meanBatchLoad is about half of TransfersPerBatch.
	meanBatchLoad = 4
	// DefaultBatchCount applies to a job without a BatchCount.
	DefaultBatchCount = 3
)

func (job *Job) getBatchCount() int { return cmp.Or(job.BatchCount, DefaultBatchCount) }

func (job *Job) getLoadLimit() int { return (job.getBatchCount() + 1) * meanBatchLoad }

// BatchFunc builds rows, and returns once they are durable in all targets, or have failed.
type BatchFunc func(ctx context.Context, rows shard.RowSet, progress *Progress) Report

// Queue runs the jobs of one node. The classes share nothing, so a repair never waits for a conversion.
// The node enforces its own load, so no failure of a leader or of a call can raise it.
type Queue struct {
	ctx     context.Context
	cancel  context.CancelFunc
	batches sync.WaitGroup

	mutex   sync.Mutex
	jobs    map[JobID]*queuedJob
	classes [qos.ClassCount]classQueue
	// interruptedBatches holds, for each cancelled job whose batch has yet to return, a channel that is closed when it does.
	interruptedBatches map[JobID]chan struct{}
	// latestTerms holds the highest term of RefuseEarlierTerms for each build, for RetentionDuration.
	latestTerms map[Key]uint64
}

type classQueue struct {
	// waiting holds the unfinished jobs without a running batch, in the order in which they start one.
	waiting          []*queuedJob
	batchCount, load int
	submissionCount  uint64
	scale            batchScale
	// isPaused selects the jobs that start no batch. It may be nil.
	isPaused func(*Job) bool
}

// queuedJob is guarded by the mutex of its queue. Job.Rows holds the rows from startedBlock to status.EndBlock.
type queuedJob struct {
	Job
	// submittedRows outlive the job, so that a later leader can count the rows that were built and then freed.
	submittedRows shard.RowSet
	buildBatch    BatchFunc
	sequence      uint64
	status        Status
	// startedBlock is the end of the running batch, or else status.NextBlock.
	startedBlock int64
	// cancelBatch is not nil while a batch runs.
	cancelBatch context.CancelFunc
	finished    chan struct{}
	// expiry cancels an unfinished job, and removes a finished one.
	expiry *time.Timer
}

// NewQueue returns an empty queue.
func NewQueue() *Queue {
	queue := &Queue{jobs: map[JobID]*queuedJob{}, interruptedBatches: map[JobID]chan struct{}{}, latestTerms: map[Key]uint64{}}
	queue.ctx, queue.cancel = context.WithCancel(context.Background())
	return queue
}

// Close cancels all jobs, and waits for their running batches.
func (queue *Queue) Close() {
	queue.mutex.Lock()
	queue.cancel()
	for _, job := range queue.jobs {
		queue.finishJobLocked(job)
		job.expiry.Stop()
	}
	queue.mutex.Unlock()
	queue.batches.Wait()
}

// SubmitJob does nothing if the queue already has the job.
func (queue *Queue) SubmitJob(id JobID, job Job, buildBatch BatchFunc) error {
	if job.Class != qos.ClassRepair && job.Class != qos.ClassConversion || job.BatchBlocks < 1 || job.Span.Count < 1 {
		return errkind.Invalid.Errorf("a job has class %d, batches of %d blocks and a span of %d blocks, expected repair or conversion and positive sizes",
			job.Class, job.BatchBlocks, job.Span.Count)
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.ctx.Err() != nil {
		return errkind.Unavailable.Errorf("the node is stopping")
	}
	if queue.jobs[id] != nil {
		return nil
	}
	if latestTerm := queue.latestTerms[id.Key]; job.Term < latestTerm {
		return errkind.Conflict.Errorf("a job for volume %s has term %d, and a leader of term %d has taken over its build",
			id.Key.Volume, job.Term, latestTerm)
	}
	class := &queue.classes[job.Class]
	class.submissionCount++
	queued := &queuedJob{
		Job: job, submittedRows: job.Rows, buildBatch: buildBatch, sequence: class.submissionCount, startedBlock: job.Span.Start, finished: make(chan struct{}),
		status: Status{ID: id, StartBlock: job.Span.Start, NextBlock: job.Span.Start, EndBlock: job.Span.GetEnd()},
	}
	queued.expiry = time.AfterFunc(orphanTimeout, func() {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		if queued.status.IsFinished {
			delete(queue.jobs, id)
		}
		queue.finishJobLocked(queued)
	})
	queue.jobs[id] = queued
	queue.enqueueLocked(queued)
	return nil
}

// RefuseEarlierTerms makes SubmitJob refuse the jobs of key whose term is lower. A leader that resumes from a pause
// would otherwise restart a build that its successor has aborted. The refusal expires, because terms start anew after a
// restore. It only saves bytes: the targets refuse the writes of an aborted build anyway.
func (queue *Queue) RefuseEarlierTerms(key Key, term uint64) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if term <= queue.latestTerms[key] {
		return
	}
	queue.latestTerms[key] = term
	time.AfterFunc(RetentionDuration, func() {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		if queue.latestTerms[key] == term {
			delete(queue.latestTerms, key)
		}
	})
}

func (queue *Queue) findJobLocked(id JobID) (*queuedJob, error) {
	job := queue.jobs[id]
	if job == nil {
		return nil, errkind.NotFound.Errorf("the node has no job %x for volume %s", id.Nonce, id.Key.Volume)
	}
	if !job.status.IsFinished {
		job.expiry.Reset(orphanTimeout)
	}
	return job, nil
}

// PollJob returns when the job has finished, or after PollDuration. The job goes on if ctx ends. It is cancelled if its
// layout is not that of layoutDigest, because it may be waiting for a node that has moved or has been replaced.
func (queue *Queue) PollJob(ctx context.Context, id JobID, layoutDigest uint64) (Status, error) {
	queue.mutex.Lock()
	job, err := queue.findJobLocked(id)
	if err == nil && job.LayoutDigest != layoutDigest {
		queue.finishJobLocked(job)
	}
	queue.mutex.Unlock()
	if err != nil {
		return Status{}, err
	}
	select {
	case <-job.finished:
	case <-time.After(PollDuration):
	case <-ctx.Done():
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return job.status, nil
}

// ListJobs returns the jobs of a build, the finished ones included.
func (queue *Queue) ListJobs(key Key) (jobs []ListedJob) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for id, job := range queue.jobs {
		if id.Key == key {
			jobs = append(jobs, ListedJob{job.status, job.submittedRows})
		}
	}
	return jobs
}

// ShortenJob applies command, and returns without waiting for the running batch.
func (queue *Queue) ShortenJob(id JobID, command Command) (Status, error) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	job, err := queue.findJobLocked(id)
	if err != nil {
		return Status{}, err
	}
	var keptBlocks int64
	if command == Halve {
		keptBlocks = job.Rows.CountBlocks() / job.BatchBlocks / 2 * job.BatchBlocks
	}
	job.status.EndBlock = job.Rows.FindEnd(job.getUnstartedSpan(), keptBlocks)
	job.Rows = job.Rows.SelectSpan(job.getUnstartedSpan())
	if command == Cancel || job.status.NextBlock == job.status.EndBlock {
		queue.finishJobLocked(job)
	}
	return job.status, nil
}

// TrackTransfer counts a read or write that the node serves to another builder, until endTransfer is called.
func (queue *Queue) TrackTransfer(class qos.Class) (endTransfer func()) {
	if class != qos.ClassRepair && class != qos.ClassConversion {
		return func() {}
	}
	addTransfers := func(count int) {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		queue.classes[class].load += count
		queue.startBatchesLocked(class)
	}
	addTransfers(1)
	return func() { addTransfers(-1) }
}

// SetPaused keeps the jobs of class that isPaused selects from starting batches, also those that no leader polls.
// A nil isPaused selects none.
func (queue *Queue) SetPaused(class qos.Class, isPaused func(*Job) bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.classes[class].isPaused = isPaused
	queue.startBatchesLocked(class)
}

func (job *queuedJob) getUnstartedSpan() shard.Range {
	return shard.Range{Start: job.startedBlock, Count: job.status.EndBlock - job.startedBlock}
}

// enqueueLocked puts a job that has just built a batch before the later jobs of its priority, so its reads stay sequential.
func (queue *Queue) enqueueLocked(job *queuedJob) {
	class := &queue.classes[job.Class]
	index, _ := slices.BinarySearchFunc(class.waiting, job, func(a, b *queuedJob) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.sequence, b.sequence))
	})
	class.waiting = slices.Insert(class.waiting, index, job)
	queue.startBatchesLocked(job.Class)
}

// hasRoomLocked always allows one batch of repair, so that the reads of less urgent repairs cannot starve a node's own.
func (queue *Queue) hasRoomLocked(job *queuedJob) bool {
	state := &queue.classes[job.Class]
	if job.Class == qos.ClassRepair && state.batchCount == 0 {
		return true
	}
	return state.batchCount < job.getBatchCount() && state.load < job.getLoadLimit()
}

func (queue *Queue) startBatchesLocked(class qos.Class) {
	state := &queue.classes[class]
	for {
		index := slices.IndexFunc(state.waiting, func(job *queuedJob) bool { return state.isPaused == nil || !state.isPaused(&job.Job) })
		if index < 0 || !queue.hasRoomLocked(state.waiting[index]) {
			return
		}
		job := state.waiting[index]
		state.waiting = slices.Delete(state.waiting, index, index+1)
		progress := &Progress{queue: queue, job: job, load: TransfersPerBatch}
		state.batchCount++
		state.load += progress.load
		job.startedBlock = job.Rows.FindEnd(job.getUnstartedSpan(), state.scale.getBatchBlocks(&job.Job))
		rows := job.Rows.SelectSpan(shard.Range{Start: job.status.NextBlock, Count: job.startedBlock - job.status.NextBlock})
		job.Rows = job.Rows.SelectSpan(job.getUnstartedSpan())
		ctx, cancel := context.WithCancel(queue.ctx)
		job.cancelBatch = cancel
		buildBatch := queue.followInterruptedBatchesLocked(job)
		queue.batches.Go(func() { queue.runBatch(ctx, progress, rows, buildBatch) })
	}
}

// followInterruptedBatchesLocked returns a BatchFunc for job that first lets the interrupted batches of its build store their inputs.
func (queue *Queue) followInterruptedBatchesLocked(job *queuedJob) BatchFunc {
	var interrupted []chan struct{}
	for id, returned := range queue.interruptedBatches {
		if id.Key == job.status.ID.Key {
			interrupted = append(interrupted, returned)
		}
	}
	buildBatch := job.buildBatch
	return func(ctx context.Context, rows shard.RowSet, progress *Progress) Report {
		for _, returned := range interrupted {
			select {
			case <-returned:
			case <-ctx.Done():
			}
		}
		return buildBatch(ctx, rows, progress)
	}
}

// buildWhileAdvancing cancels a batch after progressTimeout without progress. Its total duration has no limit, because
// under a low cap or pace every attempt would exceed that limit.
func buildWhileAdvancing(ctx context.Context, rows shard.RowSet, progress *Progress, buildBatch BatchFunc) Report {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	advancedAt := time.Now()
	defer clock.StartRepeating(ctx, PollDuration, func(context.Context) bool {
		if progress.FrameCount.Swap(0) > 0 {
			advancedAt = time.Now()
		} else if time.Since(advancedAt) >= progressTimeout {
			cancel()
		}
		return true
	})()
	report := buildBatch(ctx, rows, progress)
	if report.Failure != nil && ctx.Err() != nil {
		report.Failure = errkind.EncodeError(errkind.Unavailable.Errorf("the job has stopped advancing: %w", report.Failure.DecodeError()))
	}
	return report
}

func (queue *Queue) runBatch(ctx context.Context, progress *Progress, rows shard.RowSet, buildBatch BatchFunc) {
	job, startedAt := progress.job, time.Now()
	report := buildWhileAdvancing(ctx, rows, progress, buildBatch)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	defer queue.startBatchesLocked(job.Class)
	job.cancelBatch()
	job.cancelBatch = nil
	queue.classes[job.Class].batchCount--
	queue.classes[job.Class].load -= progress.load
	if returned := queue.interruptedBatches[job.status.ID]; returned != nil {
		close(returned)
		delete(queue.interruptedBatches, job.status.ID)
	}
	if job.status.IsFinished {
		return
	}
	if report.Failure == nil {
		queue.classes[job.Class].scale.recordBatch(&job.Job, rows.CountBlocks(), time.Since(startedAt))
		job.status.NextBlock = job.startedBlock
		job.status.UndecodableBlocks = job.status.UndecodableBlocks.AddRanges(report.UndecodableBlocks)
	}
	if report.Failure != nil || len(report.CorruptSources) > 0 {
		report.Blocks = rows.GetRanges()
		job.status.Report = &report
	}
	if job.status.Report != nil || job.status.NextBlock == job.status.EndBlock {
		queue.finishJobLocked(job)
	} else {
		queue.enqueueLocked(job)
	}
}

// finishJobLocked keeps only the status and the submitted rows of the job.
func (queue *Queue) finishJobLocked(job *queuedJob) {
	if job.status.IsFinished {
		return
	}
	if job.cancelBatch != nil {
		job.cancelBatch()
		queue.interruptedBatches[job.status.ID] = make(chan struct{})
		job.status.InterruptedBlocks = job.startedBlock - job.status.NextBlock
	}
	class := &queue.classes[job.Class]
	class.waiting = slices.DeleteFunc(class.waiting, func(other *queuedJob) bool { return other == job })
	job.status.IsFinished, job.Rows, job.buildBatch = true, nil, nil
	job.expiry.Reset(RetentionDuration)
	close(job.finished)
}
