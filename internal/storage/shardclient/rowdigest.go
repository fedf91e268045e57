package shardclient

import (
	"context"
	"log/slog"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
)

// errForeignChunk means that the tags of a data shard are not those that the extent describes.
var errForeignChunk = errkind.Corrupt.Errorf("the chunk does not match the digest in its extent")

// digestCheck ties the attempts of one client read to an extent. Only the goroutine of the read uses hasFailed.
type digestCheck struct {
	// chunk is the blocks of the whole row in each shard.
	chunk     shard.Range
	digest    shard.RowDigest
	hasFailed bool
}

// getUnreadRanges returns the blocks of the row that ranges omit. It returns none for a nil check.
func (check *digestCheck) getUnreadRanges(ranges shard.Ranges) shard.Ranges {
	if check == nil {
		return nil
	}
	return shard.Ranges{check.chunk}.SubtractRanges(ranges)
}

// matchesChunk takes some blocks of a data slot's chunk, and the sum over the tags of the others. It holds for a nil
// check. The caller verifies the tags of buffer against its payload.
func (check *digestCheck) matchesChunk(slot int, buffer shard.Buffer, unreadTags shard.TagSum) bool {
	if check == nil {
		return true
	}
	unreadTags.AddTags(buffer)
	isMatch := unreadTags == check.digest.GetTagSum(slot)
	check.hasFailed = check.hasFailed || !isMatch
	return isMatch
}

// findForeignInput returns a data shard that plan has fetched and that fails the digest, or nil.
func (current *attempt) findForeignInput(plan *candidatePlan) *shard.ID {
	for _, input := range plan.fetches {
		term := input.terms[0]
		isDataChunk := len(input.terms) == 1 && term.Coefficient == 1 && term.Shard.Role.IsData()
		if isDataChunk && !current.digestCheck.matchesChunk(int(term.Shard.Role.Index), input.buffer, input.unreadTags) {
			return &term.Shard
		}
	}
	return nil
}

// combineUnreadTags applies one row of coefficients to sums.
func combineUnreadTags(coefficients []byte, sums []shard.TagSum) (combined shard.TagSum) {
	for index, coefficient := range coefficients {
		combined.AddMultiple(coefficient, sums[index])
	}
	return combined
}

// verifyDigest checks chunks, which are the product of targetMatrix, the matrix of plan, and its inputs.
func (current *attempt) verifyDigest(plan *candidatePlan, targetMatrix [][]byte, chunks []shard.Buffer) error {
	if current.digestCheck == nil {
		return nil
	}
	inputs := make([]shard.TagSum, len(plan.fetches))
	for index, input := range plan.fetches {
		inputs[index] = input.unreadTags
	}
	values := make([]shard.TagSum, len(plan.Matrix))
	for index, coefficients := range plan.Matrix {
		values[index] = combineUnreadTags(coefficients, inputs)
	}
	for index, chunk := range chunks {
		role := current.request.Targets[index].Role
		if !current.digestCheck.matchesChunk(int(role.Index), chunk, combineUnreadTags(targetMatrix[index], values)) {
			return errMismatch.Errorf("decode %s: %w", role, errForeignChunk)
		}
	}
	return nil
}

// readWithDigest is ReadData for a request with a digest.
func (client *Client) readWithDigest(ctx context.Context, request DataRequest) ([]shard.Buffer, error) {
	check := &digestCheck{chunk: request.Chunk, digest: request.Digest}
	results, err := client.readSlots(ctx, request, verification{digestCheck: check})
	if !check.hasFailed {
		return results, err
	}
	if err != nil {
		results, err = client.readWholeChunks(ctx, request, check)
	}
	if err == nil {
		slog.Warn(
			"decoded around shards that do not match the digest in their extent",
			"volume",
			request.Sources[0].Shard.Volume,
			"block",
			request.Chunk.Start,
		)
	}
	return results, err
}

// readWholeChunks is the last resort of a read whose digest has failed. One lost entry invalidates the sum over its
// whole chunk, so more chunks can fail than any codeword has erasures. Here each block is decoded by itself, and the
// digest is checked last.
func (client *Client) readWholeChunks(
	ctx context.Context,
	request DataRequest,
	check *digestCheck,
) (results []shard.Buffer, err error) {
	whole := request
	whole.Blocks = request.Chunk
	for _, slot := range request.Slots {
		// One slot at a time bounds the memory beyond the request's own size.
		whole.Slots = []int{slot}
		chunks, err := client.readSlots(ctx, whole, verification{})
		if err == nil && !check.matchesChunk(slot, chunks[0], shard.TagSum{}) {
			err = errkind.Corrupt.Errorf(
				"read slot %d at block %d of volume %s: %w",
				slot,
				request.Chunk.Start,
				request.Sources[0].Shard.Volume,
				errForeignChunk,
			)
		}
		if err != nil {
			shard.ReleaseBuffers(append(results, chunks...)...)
			return nil, err
		}
		result := shard.AllocateBuffer(request.Blocks.Count)
		for position, chunkPosition := range shard.IteratePositions(shard.Ranges{request.Blocks}, shard.Ranges{request.Chunk}) {
			shard.CopyBlock(result, position, chunks[0], chunkPosition)
		}
		shard.ReleaseBuffers(chunks...)
		results = append(results, result)
	}
	return results, nil
}
