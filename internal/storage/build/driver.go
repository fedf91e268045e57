package build

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/shard"
)

const (
	// A job gets half of its even share of the unassigned blocks, from one batch to maxJobBatches. The first jobs of a
	// large volume are thus long sequential runs, and the last ones end together.
	maxJobBatches = 64
	// A volume with fewer builders than minJobCount gives each several jobs, so that its reads overlap its writes.
	minJobCount = 8
	// retryInterval separates the calls for one job to a node that does not answer.
	retryInterval = 500 * time.Millisecond
	// answerTimeout gives up a job whose node the leader cannot reach, although the node counts as up.
	answerTimeout = time.Minute
	// firstStallTimeout is how long a build may report no progress before other builders take over its queued jobs.
	firstStallTimeout = time.Minute
	// cancelTimeout bounds how long an operation that ends waits for the last progress of its jobs.
	cancelTimeout = time.Second
)

// Nodes calls the Queue of storage nodes for one build.
type Nodes interface {
	// PollJob first submits job, unless it is nil.
	PollJob(ctx context.Context, node topology.NodeID, id JobID, job *Job) (Status, error)
	ShortenJob(ctx context.Context, node topology.NodeID, id JobID, command Command) (Status, error)
	ListJobs(ctx context.Context, node topology.NodeID, key Key) ([]ListedJob, error)
}

// Plan is what a Driver builds.
type Plan struct {
	Key Key
	// Job covers the whole build. Its Priority is ignored.
	Job
	// Built holds the parts of Span that are durable already.
	Built shard.Ranges
	// FormerBuilders may hold jobs that an earlier driver has submitted.
	FormerBuilders []topology.NodeID
}

// Policy is what a Driver does now. It follows from the cluster map.
type Policy struct {
	// Builders receive new jobs. Without builders, the running jobs are stopped.
	Builders []topology.NodeID
	// DownNodes keep their jobs while the builders have other work. Then what those jobs have not reported is assigned again.
	DownNodes []topology.NodeID
	// GetPriority takes the share of the build's blocks that no job has been given.
	GetPriority func(unassignedShare float64) float64
}

// Driver keeps one job queued at each builder of a volume, and gives a builder the next range when it has finished one.
// Once all ranges are assigned, such a builder takes over half of the longest job. Blocks therefore flow to the nodes
// with the shortest queues, although no leader knows the jobs of other tablets.
//
// Only one goroutine may call its methods. Two jobs may overlap, because both write the same bytes.
type Driver struct {
	nodes Nodes
	plan  Plan
	// ctx ends the calls of the driver, and not its jobs.
	ctx      context.Context
	endCalls context.CancelFunc
	calls    sync.WaitGroup
	events   chan func()
	policy   Policy
	// built only grows, and holds plan.Built and what jobs have reported.
	built shard.Ranges
	// builtRows holds the rows that jobs have built outside plan.Built. Those of an adopted job may be absent from plan.Rows.
	builtRows shard.RowSet
	// undecodableBlocks holds the blocks of built that jobs have skipped.
	undecodableBlocks shard.Ranges
	// jobs holds the unfinished jobs.
	jobs []*trackedJob
	// unlisted holds the former builders that have not listed their jobs. No job is submitted before it is empty.
	unlisted []topology.NodeID
	// idle holds, the latest last, the nodes that have finished a job by building blocks, and have had none since.
	idle    []topology.NodeID
	reports []Report
	// disconnected holds the builders whose jobs have met ErrBrokenLink.
	disconnected []topology.NodeID
	// interrupted holds the batches that go back to the nodes that have their inputs.
	interrupted []interruptedBatch
	// advancedAt is the start of the driver, its latest progress or the latest stall. stallCount counts the stalls.
	advancedAt time.Time
	stallCount int
}

type interruptedBatch struct {
	node topology.NodeID
	span shard.Range
}

type trackedJob struct {
	node     topology.NodeID
	status   Status
	rows     shard.RowSet
	ctx      context.Context
	endCalls context.CancelFunc
	// command is the last one that was sent. It returns to 0 when a Halve has gained blocks.
	command   Command
	isHalving bool
	// hasInputs marks an interrupted batch on the node that keeps its inputs. Another node would read them again, so no
	// idle node takes it over before a stall.
	hasInputs bool
}

// NewDriver returns a driver that has to be closed. It submits no job before its first policy.
func NewDriver(ctx context.Context, nodes Nodes, plan Plan) *Driver {
	d := &Driver{nodes: nodes, plan: plan, events: make(chan func()), built: plan.Built, builtRows: shard.RowSet{}, unlisted: slices.Clone(plan.FormerBuilders)}
	d.ctx, d.endCalls = context.WithCancel(ctx)
	d.advancedAt = time.Now()
	for _, node := range plan.FormerBuilders {
		d.calls.Go(func() { d.adoptJobs(node) })
	}
	return d
}

// Close leaves the unfinished jobs running.
func (d *Driver) Close() {
	d.endCalls()
	d.calls.Wait()
}

// GetEvents returns the channel of the results of calls. The owner of the driver passes each to HandleEvent.
func (d *Driver) GetEvents() <-chan func() { return d.events }

// HandleEvent applies the result of a call, and submits the jobs that it allows.
func (d *Driver) HandleEvent(applyResult func()) {
	applyResult()
	d.scheduleJobs()
}

// SetPolicy replaces the policy.
func (d *Driver) SetPolicy(policy Policy) {
	d.policy = policy
	d.removeDisconnectedBuilders()
	d.scheduleJobs()
}

// GetBuiltSpans returns the parts of the span whose live blocks are durable in all targets.
func (d *Driver) GetBuiltSpans() shard.Ranges { return d.built }

// GetBuiltRows returns the rows that jobs have built outside the plan's Built, the ones that were freed afterwards included.
func (d *Driver) GetBuiltRows() shard.RowSet { return d.builtRows }

// GetUndecodableBlocks returns the blocks of GetBuiltSpans that jobs have skipped.
func (d *Driver) GetUndecodableBlocks() shard.Ranges { return d.undecodableBlocks }

// GetReports returns the batches that have failed or met a corrupt source. After the first, the driver stops its jobs.
func (d *Driver) GetReports() []Report { return d.reports }

// IsStopping reports whether the driver only waits for the batches that have started.
func (d *Driver) IsStopping() bool { return len(d.policy.Builders) == 0 || len(d.reports) > 0 }

// IsFinished reports whether the span is built, or the driver has stopped all jobs.
func (d *Driver) IsFinished() bool {
	return len(d.jobs) == 0 && len(d.unlisted) == 0
}

// CancelJobs interrupts all jobs, and collects the progress of the nodes that answer within cancelTimeout.
func (d *Driver) CancelJobs() {
	d.policy.Builders, d.unlisted = nil, nil
	timeout := time.After(cancelTimeout)
	for len(d.jobs) > 0 {
		for _, job := range d.jobs {
			d.sendCommand(job, Cancel)
		}
		select {
		case event := <-d.events:
			d.HandleEvent(event)
		case <-timeout:
			return
		}
	}
}

func (d *Driver) postEvent(applyResult func()) {
	select {
	case d.events <- applyResult:
	case <-d.ctx.Done():
	}
}

// retryCall repeats call until it succeeds, fails for good, or has had no answer for answerTimeout.
func retryCall[Result any](ctx context.Context, call func(context.Context) (Result, error)) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	for {
		result, err := call(ctx)
		if !errors.Is(err, errkind.Unavailable) || clock.Sleep(ctx, retryInterval) != nil {
			return result, err
		}
	}
}

// adoptJobs loses nothing but the node's progress if it gets no answer.
func (d *Driver) adoptJobs(node topology.NodeID) {
	jobs, _ := retryCall(d.ctx, func(ctx context.Context) ([]ListedJob, error) { return d.nodes.ListJobs(ctx, node, d.plan.Key) })
	d.postEvent(func() {
		d.unlisted = slices.DeleteFunc(d.unlisted, func(other topology.NodeID) bool { return other == node })
		for _, listed := range jobs {
			// An old failure would otherwise end every later driver. If its cause remains, a new job meets it again.
			d.recordProgress(node, listed.Status, listed.Rows)
			if !listed.IsFinished && !slices.ContainsFunc(d.jobs, func(job *trackedJob) bool { return job.status.ID == listed.ID }) {
				d.trackJob(node, listed.Status, listed.Rows, nil)
			}
		}
	})
}

func (d *Driver) trackJob(node topology.NodeID, status Status, rows shard.RowSet, submission *Job) {
	job := &trackedJob{node: node, status: status, rows: rows}
	job.ctx, job.endCalls = context.WithCancel(d.ctx)
	d.jobs = append(d.jobs, job)
	d.calls.Go(func() {
		for job.ctx.Err() == nil {
			polled, err := retryCall(job.ctx, func(ctx context.Context) (Status, error) { return d.nodes.PollJob(ctx, node, status.ID, submission) })
			if err != nil {
				d.postEvent(func() { d.failJob(job, err) })
				return
			}
			d.postEvent(func() { d.recordStatus(job, polled) })
			if polled.IsFinished {
				return
			}
			submission = nil
		}
	})
}

// failJob reports no failure for a job that its node has lost in a restart.
func (d *Driver) failJob(job *trackedJob, cause error) {
	if slices.Contains(d.jobs, job) && !errors.Is(cause, errkind.NotFound) && !d.isDown(job.node) {
		d.reports = append(d.reports, Report{Failure: errkind.EncodeError(errkind.Unavailable.Errorf("poll a job on node %s: %w", job.node, cause))})
	}
	d.removeJob(job)
}

// removeDisconnectedBuilders changes nothing and returns false if no builder would remain.
func (d *Driver) removeDisconnectedBuilders() bool {
	remaining := slices.DeleteFunc(slices.Clone(d.policy.Builders), func(node topology.NodeID) bool { return slices.Contains(d.disconnected, node) })
	if len(remaining) > 0 {
		d.policy.Builders = remaining
	}
	return len(remaining) > 0
}

// recordReport leaves the blocks of a builder with a broken link to the other builders, if there are any.
func (d *Driver) recordReport(node topology.NodeID, report Report) {
	if errors.Is(report.Failure.DecodeError(), ErrBrokenLink) {
		if d.disconnected = append(d.disconnected, node); d.removeDisconnectedBuilders() || d.IsStopping() {
			return
		}
	}
	d.reports = append(d.reports, report)
}

func (d *Driver) removeJob(job *trackedJob) {
	d.jobs = slices.DeleteFunc(d.jobs, func(other *trackedJob) bool { return other == job })
	// The poll of a finished job is about to return, and its connection stays usable if it is not interrupted.
	time.AfterFunc(cancelTimeout, job.endCalls)
}

func (d *Driver) recordProgress(node topology.NodeID, status Status, rows shard.RowSet) {
	if status.InterruptedBlocks > 0 {
		d.interrupted = append(d.interrupted, interruptedBatch{node, shard.Range{Start: status.NextBlock, Count: status.InterruptedBlocks}})
	}
	if status.NextBlock == status.StartBlock {
		return
	}
	added := shard.NewRanges(status.StartBlock, status.NextBlock-status.StartBlock).SubtractRanges(d.built)
	if len(added) > 0 {
		d.advancedAt = time.Now()
	}
	d.built = d.built.AddRanges(added)
	d.undecodableBlocks = d.undecodableBlocks.AddRanges(status.UndecodableBlocks.IntersectRanges(added))
	for usedSlots, ranges := range rows {
		d.builtRows[usedSlots] = d.builtRows[usedSlots].AddRanges(ranges.IntersectRanges(added))
	}
}

// recordStatus accepts the statuses of a job in any order.
func (d *Driver) recordStatus(job *trackedJob, status Status) {
	d.recordProgress(job.node, status, job.rows)
	if !slices.Contains(d.jobs, job) {
		return
	}
	job.status.NextBlock, job.status.EndBlock = max(job.status.NextBlock, status.NextBlock), min(job.status.EndBlock, status.EndBlock)
	if !status.IsFinished {
		return
	}
	d.removeJob(job)
	if status.Report != nil {
		d.recordReport(job.node, *status.Report)
	}
	if status.NextBlock > status.StartBlock {
		d.idle = append(d.idle, job.node)
	}
}

// sendCommand repeats a command that has overtaken the submission of its job.
func (d *Driver) sendCommand(job *trackedJob, command Command) {
	if job.command >= command {
		return
	}
	job.command, job.isHalving = command, command == Halve
	id, endBlock := job.status.ID, job.status.EndBlock
	d.calls.Go(func() {
		for {
			status, err := d.nodes.ShortenJob(job.ctx, job.node, id, command)
			if err == nil {
				d.postEvent(func() {
					job.isHalving = false
					if job.command == Halve && status.EndBlock < endBlock {
						job.command = 0
					}
					d.recordStatus(job, status)
				})
				return
			}
			if clock.Sleep(job.ctx, retryInterval) != nil {
				return
			}
		}
	})
}

func (job *trackedJob) getRemainingSpan() shard.Range {
	return shard.Range{Start: job.status.NextBlock, Count: job.status.EndBlock - job.status.NextBlock}
}

func (d *Driver) isDown(node topology.NodeID) bool { return slices.Contains(d.policy.DownNodes, node) }

func (d *Driver) scheduleJobs() {
	d.unlisted = slices.DeleteFunc(d.unlisted, d.isDown)
	for _, job := range slices.Clone(d.jobs) {
		if d.isDown(job.node) && (d.IsStopping() || len(d.listUnassignedSpans()) == 0) {
			// The command waits for the node's return, for as long as the driver runs.
			d.sendCommand(job, Cancel)
			d.jobs = slices.DeleteFunc(d.jobs, func(other *trackedJob) bool { return other == job })
		} else if d.IsStopping() {
			d.sendCommand(job, Stop)
		}
	}
	if d.IsStopping() || len(d.unlisted) > 0 {
		return
	}
	d.idle = slices.DeleteFunc(d.idle, func(node topology.NodeID) bool { return !slices.Contains(d.policy.Builders, node) })
	for _, batch := range d.interrupted {
		if slices.Contains(d.policy.Builders, batch.node) && len(shard.Ranges{batch.span}.SubtractRanges(d.listUnassignedSpans())) == 0 {
			d.resumeBatch(batch)
		}
	}
	d.interrupted = nil
	for unassigned := d.listUnassignedSpans(); len(unassigned) > 0; unassigned = d.listUnassignedSpans() {
		node, exists := d.takeBuilder()
		if !exists {
			return
		}
		d.submitJob(node, d.selectSpan(unassigned[0]), d.policy.GetPriority(d.getUnassignedShare()), 0)
	}
	if slices.ContainsFunc(d.jobs, func(job *trackedJob) bool { return d.isDown(job.node) }) {
		d.scheduleJobs()
	}
	d.offerStalledJobs()
	d.halveJobs()
}

// offerStalledJobs counts a builder without a job as idle for each job of a build that has stalled. Otherwise only the end
// of a job makes one idle, and the last jobs would wait for their nodes without a bound. The timeout doubles with each
// stall, because a job that moves joins the end of another queue, and all queues may be long.
func (d *Driver) offerStalledJobs() {
	if time.Since(d.advancedAt) < firstStallTimeout<<d.stallCount {
		return
	}
	d.advancedAt, d.stallCount = time.Now(), d.stallCount+1
	for _, job := range d.jobs {
		job.hasInputs = false
	}
	for _, node := range d.policy.Builders {
		hasJob := slices.ContainsFunc(d.jobs, func(job *trackedJob) bool { return job.node == node })
		if len(d.idle) < len(d.jobs) && !hasJob && !slices.Contains(d.idle, node) {
			d.idle = append(d.idle, node)
		}
	}
}

func (d *Driver) listUnassignedSpans() shard.Ranges {
	unassigned := shard.Ranges{d.plan.Span}.SubtractRanges(d.built)
	for _, job := range d.jobs {
		unassigned = unassigned.SubtractRanges(shard.Ranges{}.AppendRange(job.getRemainingSpan()))
	}
	return unassigned
}

func (d *Driver) getJobsPerBuilder() int {
	return min(max(1, minJobCount/len(d.policy.Builders)), d.plan.getBatchCount())
}

// takeBuilder prefers a node that has just finished a job, and then the builder with the fewest jobs.
func (d *Driver) takeBuilder() (node topology.NodeID, exists bool) {
	if last := len(d.idle) - 1; last >= 0 {
		node, d.idle = d.idle[last], d.idle[:last]
		return node, true
	}
	jobCounts := map[topology.NodeID]int{}
	for _, job := range d.jobs {
		jobCounts[job.node]++
	}
	node = slices.MinFunc(d.policy.Builders, func(a, b topology.NodeID) int { return jobCounts[a] - jobCounts[b] })
	return node, jobCounts[node] < d.getJobsPerBuilder()
}

func (d *Driver) getUnassignedShare() float64 {
	return float64(d.listUnassignedSpans().CountBlocks()) / float64(d.plan.Span.Count)
}

// selectSpan returns the prefix of unassigned that makes the next job.
func (d *Driver) selectSpan(unassigned shard.Range) shard.Range {
	evenBlocks := int64(d.getUnassignedShare()*float64(d.plan.Rows.CountBlocks())) / int64(len(d.policy.Builders)*d.getJobsPerBuilder())
	batchCount := min(max(evenBlocks/2/d.plan.BatchBlocks, 1), maxJobBatches)
	return shard.Range{Start: unassigned.Start, Count: d.plan.Rows.FindEnd(unassigned, batchCount*d.plan.BatchBlocks) - unassigned.Start}
}

// resumeBatch gives batch the priority of a build that has just begun, because its volume has to wait for that one node.
// It stays one batch, or its reads would not match those inputs. A repair keeps none.
func (d *Driver) resumeBatch(batch interruptedBatch) {
	d.submitJob(batch.node, batch.span, d.policy.GetPriority(1), batch.span.Count)
	d.jobs[len(d.jobs)-1].hasInputs = d.plan.Class != qos.ClassRepair
}

func (d *Driver) submitJob(node topology.NodeID, span shard.Range, priority float64, minBatchBlocks int64) {
	job := d.plan.Job
	job.Span, job.Rows, job.Priority = span, job.Rows.SelectSpan(span), priority
	job.BatchBlocks = max(job.BatchBlocks, min(minBatchBlocks, job.MaxBatchBlocks))
	id := JobID{Key: d.plan.Key, Nonce: rand.Uint64()}
	d.trackJob(node, Status{ID: id, StartBlock: span.Start, NextBlock: span.Start, EndBlock: span.GetEnd()}, job.Rows, &job)
}

// halveJobs asks one job for blocks for each idle node. The oldest jobs are the longest, or wait in the longest queues.
func (d *Driver) halveJobs() {
	requiredCount := len(d.idle)
	for _, job := range d.jobs {
		if job.isHalving {
			requiredCount--
		}
	}
	for _, job := range d.jobs {
		if requiredCount > 0 && job.command == 0 && !job.hasInputs {
			d.sendCommand(job, Halve)
			requiredCount--
		}
	}
}
