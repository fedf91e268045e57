package shardclient

import (
	"slices"

	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// verifyParityInputs decodes each data chunk that the parity inputs of plan replace, and checks its tags.
// Without this, one parity shard with valid checksums and wrong content would spread to all new parity.
// It uses only inputs that have already been fetched.
func verifyParityInputs(current *attempt, plan *candidatePlan, inputs []shard.Buffer) error {
	isFetched := map[shard.ID]bool{}
	isRoleFetched, hasParity := map[erasure.Role]bool{}, false
	for _, input := range plan.fetches {
		for _, term := range input.terms {
			isFetched[term.Shard], isRoleFetched[term.Shard.Role] = true, true
			hasParity = hasParity || !term.Shard.Role.IsData()
		}
	}
	for slot := 0; hasParity && slot < current.request.UsedSlots; slot++ {
		role := erasure.NewDataRole(slot)
		if isRoleFetched[role] {
			continue
		}
		request := erasure.Request{
			Targets:     []erasure.Shard{{Role: role, Node: storage.ReaderNode}},
			UsedSlots:   current.request.UsedSlots,
			ComputeNode: storage.ReaderNode,
		}
		decoding, err := newPlan(request, plan.Sources, func(source storage.Location) bool { return isFetched[source.Shard] })
		if err != nil {
			// The inputs do not determine this slot.
			continue
		}
		if err := verifyDecoding(current, role, decoding, plan, inputs); err != nil {
			return err
		}
	}
	return nil
}

// verifyDecoding evaluates decoding, whose only target is role, if all of its inputs are inputs of plan.
func verifyDecoding(current *attempt, role erasure.Role, decoding, plan *candidatePlan, inputs []shard.Buffer) error {
	coefficients := make([]byte, len(inputs))
	for column, input := range decoding.Inputs {
		terms := decoding.NewShardTerms(input.Terms)
		index := slices.IndexFunc(plan.fetches, func(fetched *fetch) bool { return slices.Equal(fetched.terms, terms) })
		if index < 0 {
			return nil
		}
		coefficients[index] = decoding.Matrix[0][column]
	}
	owner := shard.Arena{BlockCount: current.BlockCount}
	defer owner.ReleaseBuffers()
	return current.verifyChunk(role, owner.MultiplyBuffers([][]byte{coefficients}, inputs)[0])
}

// verifyChunk checks the tags of a decoded data chunk.
func (current *attempt) verifyChunk(role erasure.Role, chunk shard.Buffer) error {
	ranges := current.ranges
	if current.mixedRows != nil {
		ranges = ranges.IntersectRanges(current.mixedRows.selectRanges(role.IsStored))
		stored := shard.AllocateBuffer(ranges.CountBlocks())
		defer shard.ReleaseBuffers(stored)
		for storedPosition, position := range shard.IteratePositions(ranges, current.ranges) {
			shard.CopyBlock(stored, storedPosition, chunk, position)
		}
		chunk = stored
	}
	if err := chunk.VerifyDataTags(current.sources[0].Shard.Volume, role, ranges); err != nil {
		return errMismatch.Errorf("%w", err)
	}
	return nil
}
