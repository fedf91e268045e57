package shardclient

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/rpc/health"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
	"restripe/internal/storage/inputcache"
)

// errMismatch means that a decoded data block failed its tag although every input passed its checksums.
const errMismatch errkind.Kind = "decoded block mismatch"

// failedReadDelay is the delay that the health table holds against a node that has answered a read with an error.
const failedReadDelay = 200 * time.Millisecond

// reconstruction computes target shards from whichever sources answer. Direct reads, degraded reads,
// conversion and repair are all reconstructions; they differ in their targets and in deliver.
type reconstruction struct {
	client  *Client
	sources []storage.Location
	// request is complete but for its Sources.
	request erasure.Request
	// mixedRows is set in a build whose rows differ in their used slots. request is then that of the widest rows.
	mixedRows rowGroup
	// verification is the zero value in a build.
	verification
	// builder is this node in a build, and nil in a client read.
	builder *topology.Peer
	// progress is that of the executor in a build, and otherwise nil.
	progress *build.Progress
	// waitsForSources is BuildLayout.WaitsForSources. It requires inputs.
	waitsForSources bool
	inputs          *inputcache.Cache
	// hedgeDelay is how long an input may take before an alternative is fetched too. 0 turns hedging off.
	hedgeDelay time.Duration
	// earlyHedgeDelay is the same for an alternative that takes one call per late input.
	earlyHedgeDelay time.Duration
	// deliver stores the outputs of a plan whose inputs have arrived.
	deliver       func(context.Context, *attempt, *candidatePlan, []shard.Buffer) error
	reportCorrupt func(shard.ID)
	// newSharedRead is that of the executor in a build, and otherwise nil.
	newSharedRead func(plan *candidatePlan, inputIndex int, ranges shard.Ranges) *storage.SharedReadRequest
	// skipBlocks, if not nil, takes the blocks of BuildLayout.SkipsUndecodableBlocks.
	skipBlocks func(shard.Ranges)
}

// exclusions holds the error of each source that may not be used.
type exclusions map[shard.ID]error

func (job *reconstruction) isTarget(role erasure.Role) bool {
	return slices.ContainsFunc(job.request.Targets, func(target erasure.Shard) bool { return target.Role == role })
}

// run delivers ranges, whose first block is at position within the whole request.
func (job *reconstruction) run(ctx context.Context, ranges shard.Ranges, position int, initial exclusions) error {
	excluded := exclusions{}
	maps.Copy(excluded, initial)
	err := job.runAttempt(ctx, ranges, position, excluded)
	if errors.Is(err, errMismatch) {
		err = job.bypassInconsistentParity(ctx, ranges, position, excluded, err)
	}
	isMismatch := errors.Is(err, errMismatch)
	if !isMismatch && !errors.Is(err, erasure.ErrUndecodable) {
		return err
	}
	unreachable := maps.Clone(excluded)
	maps.DeleteFunc(unreachable, func(_ shard.ID, cause error) bool { return errors.Is(cause, errkind.Corrupt) })
	blockCount := ranges.CountBlocks()
	isIndivisible := blockCount == 1 ||
		!isMismatch && !slices.ContainsFunc(slices.Collect(maps.Values(excluded)), mayHaveIntactBlocks)
	mayAnswerLater := func(source storage.Location) bool { return unreachable[source.Shard] != nil && !source.IsDown }
	switch {
	case isIndivisible && job.skipBlocks != nil && !slices.ContainsFunc(job.sources, mayAnswerLater):
		job.skipBlocks(ranges)
		return nil
	case isIndivisible && isMismatch:
		return errkind.Corrupt.Errorf("no combination of parity shards decodes the original data: %w", err)
	case isIndivisible:
		return job.describeFailure(ranges, excluded, len(unreachable)+job.countFailedDisks(excluded))
	}
	// The corrupt blocks of different shards may lie in different codewords.
	// A read of a freed row fails in every block, so it tries the first one alone before it bisects.
	headCount := blockCount / 2
	if initial == nil && job.builder == nil {
		headCount = 1
	}
	head, tail := job.splitRanges(ranges, headCount, excluded)
	if err := job.run(ctx, head, position, unreachable); err != nil {
		return err
	}
	return job.run(ctx, tail, position+int(headCount), unreachable)
}

// splitRanges separates the blocks that a source has reported as corrupt from the others, or else the first headCount
// blocks. A client read always gets the latter, because it delivers consecutive blocks by their position.
func (job *reconstruction) splitRanges(
	ranges shard.Ranges,
	headCount int64,
	excluded exclusions,
) (head, tail shard.Ranges) {
	for _, source := range job.sources {
		if corrupt, isCorrupt := errors.AsType[*storage.CorruptSourceError](
			excluded[source.Shard],
		); isCorrupt &&
			job.builder != nil {
			head, tail = ranges.SubtractRanges(corrupt.CorruptBlocks), ranges.IntersectRanges(corrupt.CorruptBlocks)
			if len(head) > 0 && len(tail) > 0 {
				return head, tail
			}
		}
	}
	return ranges.SplitAt(headCount)
}

// mayHaveIntactBlocks takes the error of a source's read.
func mayHaveIntactBlocks(cause error) bool {
	corrupt, isAttributed := errors.AsType[*storage.CorruptSourceError](cause)
	return errors.Is(cause, errkind.Corrupt) && (!isAttributed || !corrupt.LacksAllBlocks)
}

// bypassInconsistentParity tries again without each non-empty set of parity indexes, and returns mismatch if
// none succeeds. It adds the sources that fail on the way to excluded, so that each is waited for only once.
func (job *reconstruction) bypassInconsistentParity(
	ctx context.Context,
	ranges shard.Ranges,
	position int,
	excluded exclusions,
	mismatch error,
) error {
	parityCount := 0
	for _, source := range job.sources {
		if role := source.Shard.Role; !role.IsData() {
			parityCount = max(parityCount, int(role.Index)+1)
		}
	}
	for indexMask := 1; indexMask < 1<<parityCount; indexMask++ {
		narrowed := *job
		narrowed.sources = slices.DeleteFunc(slices.Clone(job.sources), func(source storage.Location) bool {
			return !source.Shard.Role.IsData() && indexMask&(1<<source.Shard.Role.Index) != 0
		})
		if len(narrowed.sources) == 0 {
			continue
		}
		if err := narrowed.runAttempt(
			ctx,
			ranges,
			position,
			excluded,
		); !errors.Is(err, errMismatch) &&
			!errors.Is(err, erasure.ErrUndecodable) {
			return err
		}
	}
	return mismatch
}

func (job *reconstruction) describeFailure(ranges shard.Ranges, excluded exclusions, unreachableCount int) error {
	kind := errkind.Corrupt
	if unreachableCount > 0 {
		kind = errkind.Unavailable
	}
	err := kind.Errorf("too few shards to decode block %d of volume %s: of %d, %d are unreachable and %d are corrupt",
		ranges[0].Start, job.sources[0].Shard.Volume, len(job.sources), unreachableCount, len(excluded)-unreachableCount)
	if cause := job.findBrokenLink(excluded); cause != nil && job.builder != nil {
		return kind.Errorf("%w: %w", err, cause)
	}
	return err
}

// countFailedDisks counts the sources that are down and have still answered with errkind.Corrupt, as a node with a
// failed disk does. Their blocks may be intact.
func (job *reconstruction) countFailedDisks(excluded exclusions) (sourceCount int) {
	for _, source := range job.sources {
		if source.IsDown && errors.Is(excluded[source.Shard], errkind.Corrupt) {
			sourceCount++
		}
	}
	return sourceCount
}

// findBrokenLink returns the error of a source that does not answer although its node is up, or nil.
func (job *reconstruction) findBrokenLink(excluded exclusions) error {
	for _, source := range job.sources {
		if cause := excluded[source.Shard]; !source.IsDown && errors.Is(cause, health.ErrUnreachable) {
			return cause
		}
	}
	return nil
}

// candidatePlan is a plan whose inputs are being fetched.
type candidatePlan struct {
	storage.SourcePlan
	fetches []*fetch
}

func newPlan(
	request erasure.Request,
	sources []storage.Location,
	isUsable func(storage.Location) bool,
) (*candidatePlan, error) {
	plan, err := storage.NewSourcePlan(request, sources, isUsable)
	return &candidatePlan{SourcePlan: plan}, err
}

// excludeSources records the failure of a call to node: a corrupt shard, or else the whole node.
func (job *reconstruction) excludeSources(excluded exclusions, node topology.NodeID, cause error) {
	if corrupt, isCorrupt := errors.AsType[*storage.CorruptSourceError](cause); isCorrupt {
		excluded[corrupt.Shard] = cause
		job.reportCorrupt(corrupt.Shard)
		return
	}
	for _, source := range job.sources {
		if source.Peer.ID == node {
			excluded[source.Shard] = cause
			job.client.rpc.ReportFailure(source.Peer, cause, failedReadDelay)
		}
	}
}
