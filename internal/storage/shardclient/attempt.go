package shardclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc/health"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// Timeouts of a client read that receives nothing from its node. A throttled read has none: its duration depends on the
// cap.
const (
	readTimeout     = 15 * time.Second
	downReadTimeout = time.Second
)

// decodeMemoryBytes bounds the extra inputs of client reads that fetch more than twice their size, such as a part
// of one chunk of a wide row.
const decodeMemoryBytes = 96 << 20

// attempt is one pass of a reconstruction over some ranges. It fetches the inputs of a plan, adds another
// plan whenever an input fails or is late, and delivers the first plan that has all of its inputs.
type attempt struct {
	*reconstruction
	shard.Arena
	ranges   shard.Ranges
	position int
	excluded exclusions
	fetches  []*fetch
	plans    []*candidatePlan
	results  chan fetchResult
	// decodeGrant is the attempt's only share of the decode memory, so no holder waits for more.
	decodeGrant budget.Grant
}

// fetch is the read of one plan input.
type fetch struct {
	source    storage.Location
	terms     []storage.ShardTerm
	startedAt time.Time
	isDone    bool
	// duration is 0 until isDone.
	duration time.Duration
	// buffer is nil until the fetch has succeeded.
	buffer shard.Buffer
	// unreadTags is the sum over the blocks of the row that the attempt omits, if it has a digestCheck.
	unreadTags shard.TagSum
	// isVerified is true if buffer has matched the tags of the data chunk of source.
	isVerified bool
	// sharedRead is nil unless the source can store outputs too. hasStoredOutputs is valid once isDone.
	sharedRead       *storage.SharedReadRequest
	hasStoredOutputs bool
}

type fetchResult struct {
	fetch      *fetch
	buffer     shard.Buffer
	unreadTags shard.TagSum
	isVerified bool
	err        error
}

func (job *reconstruction) runAttempt(
	ctx context.Context,
	ranges shard.Ranges,
	position int,
	excluded exclusions,
) error {
	current := &attempt{
		reconstruction: job, Arena: shard.Arena{BlockCount: ranges.CountBlocks()},
		ranges: ranges, position: position, excluded: excluded, results: make(chan fetchResult),
	}
	if job.builder == nil {
		leaveWindow, err := current.enterCongestionWindow(ctx)
		if err != nil {
			return errkind.Unavailable.Errorf(
				"wait for a congested link to read volume %s: %w",
				job.sources[0].Shard.Volume,
				err,
			)
		}
		defer leaveWindow()
	}
	defer current.releaseMemory()
	defer func() {
		if job.waitsForSources && ctx.Err() != nil {
			current.cacheInputs()
		}
	}()
	fetchCtx, cancel := context.WithCancel(ctx)
	defer current.abandonFetches(cancel)
	var hedgeTicks <-chan time.Time
	if job.hedgeDelay > 0 {
		ticker := time.NewTicker(job.hedgeDelay)
		defer ticker.Stop()
		hedgeTicks = ticker.C
	}
	var slowSourceTicks <-chan time.Time
	if job.mayAvoidSlowSources() && qos.GetClass(ctx) == qos.ClassRepair {
		slowSourceTicks = time.Tick(storage.SlowReadDuration)
	}
	// Once an early hedge is due, it is tried after each event, because it needs all but a few inputs to have arrived.
	var earlyHedgeDue <-chan time.Time
	isEarlyHedgeDue := false
	if job.earlyHedgeDelay > 0 {
		earlyHedgeDue = time.After(job.earlyHedgeDelay)
	}
	for {
		if err := current.ensurePlan(fetchCtx); err != nil {
			return err
		}
		if index := slices.IndexFunc(current.plans, (*candidatePlan).hasAllInputs); index >= 0 {
			if foreign := current.findForeignInput(current.plans[index]); foreign != nil {
				current.excluded[*foreign] = errForeignChunk
				current.reportCorrupt(*foreign)
				current.plans = nil
				continue
			}
			if slowSourceTicks != nil {
				current.recordStragglers(current.plans[index])
			}
			err := current.deliverPlan(ctx, current.plans[index])
			if _, isCorrupt := errors.AsType[*storage.CorruptSourceError](err); !isCorrupt {
				return err
			}
			current.dropSources(0, err)
			continue
		}
		if isEarlyHedgeDue && current.addEarlyHedge(fetchCtx) {
			isEarlyHedgeDue, earlyHedgeDue = false, time.After(job.earlyHedgeDelay)
		}
		select {
		case <-earlyHedgeDue:
			isEarlyHedgeDue = true
		case result := <-current.results:
			current.handleResult(ctx, result)
		case <-hedgeTicks:
			if !current.dropUnreachableSources(ctx) {
				current.addHedge(fetchCtx)
			}
		case <-slowSourceTicks:
			current.hedgeSlowSources(fetchCtx)
		case <-ctx.Done():
			return errkind.Unavailable.Errorf("read volume %s: %w", job.sources[0].Shard.Volume, context.Cause(ctx))
		}
	}
}

func (plan *candidatePlan) hasAllInputs() bool {
	return !slices.ContainsFunc(plan.fetches, func(input *fetch) bool { return input.buffer == nil })
}

// ensurePlan adds a plan if there is none, from the most trusted sources that allow one.
func (current *attempt) ensurePlan(ctx context.Context) error {
	if len(current.plans) > 0 {
		return nil
	}
	// Another builder may reach that source, and move fewer bytes.
	if err := current.findBrokenLink(current.excluded); err != nil && current.waitsForSources {
		return err
	}
	plan, err := current.findPlan(
		current.isTrusted,
		func(source storage.Location) bool { return !source.IsDown },
		func(storage.Location) bool { return true },
	)
	if err != nil {
		return err
	}
	plan = current.avoidSlowSources(plan)
	if current.isAmplifying(plan) && current.builder == nil {
		if direct, err := current.findPlan(
			func(source storage.Location) bool { return !current.isCauseOfDelay(source) },
		); err == nil &&
			!current.isAmplifying(direct) {
			plan = direct
		}
	}
	if byteCount := current.countDecodeBytes(plan); byteCount > 0 {
		if current.decodeGrant, err = current.client.decodeMemory.AcquireBytes(ctx, byteCount); err != nil {
			return errkind.Unavailable.Errorf("wait for memory to decode volume %s: %w", current.sources[0].Shard.Volume, err)
		}
	}
	current.startPlan(ctx, plan)
	return nil
}

// dropUnreachableSources excludes the unreachable nodes of a late read, and reports whether it did, once no plan is
// left without them.
func (current *attempt) dropUnreachableSources(ctx context.Context) bool {
	var unreachable []storage.Location
	isOverdue := time.Since(current.fetches[0].startedAt) >= maxHedgeDelay
	for _, source := range current.sources {
		switch state := current.client.rpc.Health.GetState(source.Peer); {
		case state == health.Unreachable:
			unreachable = append(unreachable, source)
		case state == health.Healthy && isOverdue && !current.hasInputFrom(source):
			current.client.rpc.Health.ReportLate(ctx, source.Peer, maxHedgeDelay)
		}
	}
	if len(unreachable) == 0 {
		return false
	}
	if _, err := current.findPlan(
		func(source storage.Location) bool { return !slices.Contains(unreachable, source) },
	); err == nil {
		return false
	}
	for _, source := range unreachable {
		current.dropSources(source.Peer.ID, health.ErrUnreachable)
	}
	return true
}

// addHedge adds a plan without the late inputs, if there is one. A node that counts as down may answer it.
//
// A late input may be waiting for the reader's own link, and a plan that multiplies the bytes would then make more
// inputs late. So such a plan needs a node that is the cause, or an input that is overdue even for a busy reader. On a
// congested link, that applies to every plan.
func (current *attempt) addHedge(ctx context.Context) {
	plan, err := current.findPlan(current.isTrusted, current.isResponsive, current.hasNoLateInput)
	if err != nil {
		// Too many inputs are late to avoid them all, and a probe of each would need another connection.
		return
	}
	isNodeTheCause := false
	for _, input := range current.fetches {
		if current.isLate(input) {
			isNodeTheCause = isNodeTheCause || current.isCauseOfDelay(input.source)
			current.client.rpc.Health.ReportLate(ctx, input.source.Peer, current.hedgeDelay)
		}
	}
	if byteCount := current.countDecodeBytes(plan); byteCount > 0 || current.getCongestionWindow().hasLimit() {
		isOverdue := time.Since(current.fetches[0].startedAt) >= current.getOverdueDelay()
		if !isNodeTheCause && !isOverdue || byteCount > 0 && !current.acquireUnlessAnswered(ctx, byteCount) {
			return
		}
	}
	current.startPlan(ctx, plan)
}

// acquireUnlessAnswered queues for decode memory like a read that has no alternative, because the late input may never
// arrive. It gives up and reports false once any input does.
func (current *attempt) acquireUnlessAnswered(ctx context.Context, byteCount int64) bool {
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	grants := make(chan budget.Grant, 1)
	go func() {
		// After an error the grant has no pool.
		grant, _ := current.client.decodeMemory.AcquireBytes(waitCtx, byteCount)
		grants <- grant
	}()
	select {
	case current.decodeGrant = <-grants:
		return current.decodeGrant.Pool != nil
	case result := <-current.results:
		cancel()
		if grant := <-grants; grant.Pool != nil {
			grant.ReleaseBytes()
		}
		current.handleResult(ctx, result)
		return false
	}
}

// isAmplifying reports whether plan fetches more than twice the bytes of its targets.
func (current *attempt) isAmplifying(plan *candidatePlan) bool {
	return len(plan.Inputs) > 2*len(current.request.Targets)
}

// countDecodeBytes returns the decode memory that the attempt must acquire before it starts plan.
func (current *attempt) countDecodeBytes(plan *candidatePlan) int64 {
	if current.request.ComputeNode != storage.ReaderNode || current.decodeGrant.Pool != nil ||
		!current.isAmplifying(plan) {
		return 0
	}
	return int64(len(plan.Inputs)) * shard.GetBufferSize(current.BlockCount)
}

func (current *attempt) releaseMemory() {
	current.ReleaseBuffers()
	if current.decodeGrant.Pool != nil {
		current.decodeGrant.ReleaseBytes()
	}
}

// isTrusted accepts a slow source in a build, because a plan without it would move more bytes.
func (current *attempt) isTrusted(source storage.Location) bool {
	if !current.isResponsive(source) {
		return false
	}
	state := current.client.rpc.Health.GetState(source.Peer)
	return state == health.Healthy || state == health.Slow && current.builder != nil || current.waitsForSources
}

// isCauseOfDelay holds for the sources that are worth a plan that multiplies the bytes.
func (current *attempt) isCauseOfDelay(source storage.Location) bool {
	return source.IsDown || current.client.rpc.Health.IsCauseOfDelay(source.Peer)
}

func (current *attempt) isResponsive(source storage.Location) bool {
	return !source.IsDown && current.hasNoLateInput(source)
}

func (current *attempt) hasNoLateInput(source storage.Location) bool {
	return !slices.ContainsFunc(current.fetches, func(input *fetch) bool {
		return input.source.Peer.ID == source.Peer.ID && current.isLate(input)
	})
}

func (current *attempt) hasInputFrom(source storage.Location) bool {
	return slices.ContainsFunc(
		current.fetches,
		func(input *fetch) bool { return input.source.Peer.ID == source.Peer.ID && input.buffer != nil },
	)
}

func (current *attempt) isLate(input *fetch) bool {
	return current.hedgeDelay > 0 && !input.isDone && time.Since(input.startedAt) >= current.hedgeDelay*9/10
}

// findPlan plans with the sources of the first filter that allows a plan.
func (current *attempt) findPlan(filters ...func(storage.Location) bool) (plan *candidatePlan, err error) {
	for _, isUsable := range filters {
		plan, err = newPlan(current.request, current.sources, func(source storage.Location) bool {
			return current.excluded[source.Shard] == nil && isUsable(source)
		})
		if err == nil {
			break
		}
	}
	return plan, err
}

func (current *attempt) startPlan(ctx context.Context, plan *candidatePlan) {
	for index := range plan.Inputs {
		plan.fetches = append(plan.fetches, current.startFetch(ctx, plan, index))
	}
	if !slices.ContainsFunc(
		current.plans,
		func(other *candidatePlan) bool { return slices.Equal(other.fetches, plan.fetches) },
	) {
		current.plans = append(current.plans, plan)
	}
}

// findFetch returns the fetch of terms that an earlier plan has started, or nil.
func (current *attempt) findFetch(terms []storage.ShardTerm) *fetch {
	if index := slices.IndexFunc(
		current.fetches,
		func(other *fetch) bool { return slices.Equal(other.terms, terms) },
	); index >= 0 {
		return current.fetches[index]
	}
	return nil
}

// startFetch reuses an equal fetch of an earlier plan.
func (current *attempt) startFetch(ctx context.Context, plan *candidatePlan, inputIndex int) *fetch {
	planned := plan.Inputs[inputIndex].Terms
	source, terms := plan.Sources[planned[0].Index], plan.NewShardTerms(planned)
	if earlier := current.findFetch(terms); earlier != nil {
		return earlier
	}
	input := &fetch{source: source, terms: terms, startedAt: time.Now()}
	if current.newSharedRead != nil {
		input.sharedRead = current.newSharedRead(plan, inputIndex, current.ranges)
	}
	current.fetches = append(current.fetches, input)
	go func() {
		buffer, unreadTags, err := current.fetchInput(ctx, input)
		// Here the chunks of a row are verified in parallel, and while they are still in the CPU cache.
		isVerified := err == nil && current.builder == nil && !current.isPayloadOnly && current.isTarget(source.Shard.Role) &&
			current.verifyChunk(source.Shard.Role, buffer) == nil
		current.results <- fetchResult{input, buffer, unreadTags, isVerified, err}
	}()
	return input
}

func (current *attempt) fetchInput(
	ctx context.Context,
	input *fetch,
) (buffer shard.Buffer, unreadTags shard.TagSum, err error) {
	source, terms := input.source, input.terms
	readInput := func(ctx context.Context) (err error) {
		if buffer, err = current.runSharedRead(ctx, input); buffer != nil || err != nil {
			return err
		}
		if current.mixedRows != nil {
			buffer, err = current.readMixedRows(ctx, source, terms)
			return err
		}
		request := storage.ReadRequest{
			Terms:         terms,
			Ranges:        current.ranges,
			Unread:        current.digestCheck.getUnreadRanges(current.ranges),
			IsPayloadOnly: current.isPayloadOnly,
			Builder:       current.builder,
			Token:         source.Token,
		}
		buffer, unreadTags, err = current.client.readWithUnreadTags(ctx, source.Peer, request)
		return err
	}
	timeout := readTimeout
	switch {
	case source.IsDown:
		timeout = downReadTimeout
	case current.waitsForSources:
		buffer = current.inputs.TakeInput(terms, current.ranges)
		if buffer == nil {
			err = current.client.callUntilAnswered(ctx, source.Peer, readInput)
		}
		return buffer, unreadTags, err
	case current.builder != nil:
		err = current.client.runWhileHealthy(ctx, source.Peer, readInput)
		return buffer, unreadTags, err
	}
	err = current.client.runClientCall(
		ctx,
		source.Peer,
		current.client.readCounts.getCounter(source.Peer.ID, current.BlockCount),
		timeout,
		readInput,
	)
	return buffer, unreadTags, err
}

func (current *attempt) handleResult(ctx context.Context, result fetchResult) {
	current.recordResult(result)
	if result.err != nil && ctx.Err() == nil {
		current.dropSources(result.fetch.source.Peer.ID, result.err)
	}
}

func (current *attempt) recordResult(result fetchResult) {
	result.fetch.isDone, result.fetch.buffer, result.fetch.isVerified = true, result.buffer, result.isVerified
	result.fetch.unreadTags, result.fetch.duration = result.unreadTags, time.Since(result.fetch.startedAt)
	if result.err == nil {
		current.AdoptBuffer(result.buffer)
		current.progress.FinishTransfers(1)
	}
	if isAbandoned := errors.Is(result.err, context.Canceled); result.err == nil || isAbandoned {
		current.client.latencies.recordLatency(current.BlockCount, result.fetch.duration, isAbandoned)
	}
}

// dropSources excludes the sources that a failure implicates, and discards the plans. Their fetches go on,
// and the next plan reuses those that it needs.
func (current *attempt) dropSources(node topology.NodeID, cause error) {
	current.excludeSources(current.excluded, node, cause)
	current.plans = nil
}

func (current *attempt) deliverPlan(ctx context.Context, plan *candidatePlan) error {
	inputs := make([]shard.Buffer, len(plan.fetches))
	for index, input := range plan.fetches {
		inputs[index] = input.buffer
	}
	return current.deliver(ctx, current, plan, inputs)
}

// abandonFetches waits for the fetches that are still running, so that their buffers return to the pool.
func (current *attempt) abandonFetches(cancel context.CancelFunc) {
	cancel()
	for slices.ContainsFunc(current.fetches, func(input *fetch) bool { return !input.isDone }) {
		current.recordResult(<-current.results)
	}
}

// cacheInputs requires that all fetches have ended.
func (current *attempt) cacheInputs() {
	for _, input := range current.fetches {
		if input.buffer != nil && current.inputs.AddInput(input.terms, current.ranges, input.buffer) {
			current.DetachBuffer(input.buffer)
		}
	}
}
