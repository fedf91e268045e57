package shardclient

import (
	"context"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// maxReadBlocks covers a chunk of a packed row, which exceeds the chunk size by up to one member and its index.
const maxReadBlocks = 3 * storage.MaxPieceBlocks

// DataRequest reads the same blocks of some data slots of one row.
type DataRequest struct {
	// Sources are the volume's shards, the preferred ones first.
	Sources   []storage.Location
	Slots     []int
	UsedSlots int
	Blocks    shard.Range
	// Digest, unless it is empty, is from the row's extent. Chunk is then the blocks of the whole row, and contains
	// Blocks.
	Digest shard.RowDigest
	Chunk  shard.Range
	// ReportCorrupt is called for each source that fails its checksums.
	ReportCorrupt func(shard.ID)
}

func (request DataRequest) validate() error {
	if len(request.Sources) == 0 {
		return errkind.Invalid.Errorf("the read request has no sources")
	}
	for index, slot := range request.Slots {
		if slot < 0 || slot >= request.UsedSlots || slices.Contains(request.Slots[:index], slot) {
			return errkind.Invalid.Errorf(
				"slots %v must be distinct and below the used slot count %d",
				request.Slots,
				request.UsedSlots,
			)
		}
	}
	if len(request.Digest) > 0 {
		if expectedSize := shard.GetRowDigestSize(request.UsedSlots); len(request.Digest) != expectedSize {
			return errkind.Invalid.Errorf(
				"the digest has %d bytes, expected %d for %d used slots",
				len(request.Digest),
				expectedSize,
				request.UsedSlots,
			)
		}
		if request.Blocks.Start < request.Chunk.Start || request.Blocks.GetEnd() > request.Chunk.GetEnd() {
			return errkind.Invalid.Errorf("blocks %v are not within the chunk %v", request.Blocks, request.Chunk)
		}
	}
	if request.Blocks.Count < 1 || request.Blocks.Count > maxReadBlocks {
		return errkind.Invalid.Errorf("a read of %d blocks is outside the range 1 to %d", request.Blocks.Count, maxReadBlocks)
	}
	return nil
}

// ReadData returns one verified buffer per slot, which the caller releases. It reads the data shards
// directly, and decodes around those that fail, are late or do not match the digest. With a digest, the tags of the
// buffers are undefined.
func (client *Client) ReadData(ctx context.Context, request DataRequest) ([]shard.Buffer, error) {
	if err := request.validate(); err != nil {
		return nil, err
	}
	if len(request.Digest) == 0 {
		return client.readSlots(ctx, request, verification{})
	}
	if client.builder == nil && len(request.Slots) == request.UsedSlots && slices.IsSorted(request.Slots) &&
		request.Blocks == request.Chunk {
		chunks, err := client.readSlots(ctx, request, verification{isPayloadOnly: true})
		if err != nil || request.Digest.MatchesPayloads(chunks) {
			return chunks, err
		}
		// Only the nodes' checksums can tell which shard is damaged.
		shard.ReleaseBuffers(chunks...)
	}
	return client.readWithDigest(ctx, request)
}

// verification selects the checks of a client read. The zero value checks each block's checksum on its node, and its
// tag here.
type verification struct {
	// digestCheck, unless it is nil, also compares the tags with the extent.
	digestCheck *digestCheck
	// isPayloadOnly skips all checks, and thereby the disk read of a checksum page. The caller verifies the checksum of
	// the whole row.
	isPayloadOnly bool
}

func (client *Client) readSlots(ctx context.Context, request DataRequest, checks verification) ([]shard.Buffer, error) {
	results := make([]shard.Buffer, len(request.Slots))
	job := &reconstruction{
		client: client, sources: request.Sources, reportCorrupt: request.ReportCorrupt, verification: checks,
		request: erasure.Request{UsedSlots: request.UsedSlots, ComputeNode: storage.ReaderNode},
		builder: client.builder,
		deliver: func(_ context.Context, current *attempt, plan *candidatePlan, inputs []shard.Buffer) error {
			return collectData(current, plan, inputs, results, request.Blocks.Count)
		},
	}
	if client.builder == nil {
		job.hedgeDelay, job.earlyHedgeDelay = client.latencies.getDelaysOfRead(len(request.Slots), request.Blocks.Count)
	}
	for _, slot := range request.Slots {
		job.request.Targets = append(
			job.request.Targets,
			erasure.Shard{Role: erasure.NewDataRole(slot), Node: storage.ReaderNode},
		)
	}
	for piece := range shard.IteratePieces(shard.Ranges{request.Blocks}, storage.MaxPieceBlocks) {
		if err := job.run(ctx, piece, int(piece[0].Start-request.Blocks.Start), nil); err != nil {
			shard.ReleaseBuffers(results...)
			return nil, err
		}
	}
	return results, nil
}

// collectData verifies the decoded blocks and moves them into results, which have BlockCount blocks each.
func collectData(current *attempt, plan *candidatePlan, inputs, results []shard.Buffer, blockCount int64) error {
	values := current.MultiplyBuffers(plan.Matrix, inputs)
	matrix := make([][]byte, len(results))
	for _, output := range plan.Outputs {
		matrix[output.Target] = newCoefficients(output.ValueTerms, len(values))
	}
	chunks := current.MultiplyBuffers(matrix, values)
	if err := current.verifyDigest(plan, matrix, chunks); err != nil {
		return err
	}
	for index, chunk := range chunks {
		role := current.request.Targets[index].Role
		if current.isPayloadOnly || slices.ContainsFunc(plan.fetches, func(input *fetch) bool {
			return input.isVerified && input.source.Shard.Role == role && &input.buffer[0] == &chunk[0]
		}) {
			continue
		}
		if err := current.verifyChunk(role, chunk); err != nil {
			return err
		}
	}
	for index, chunk := range chunks {
		if current.BlockCount == blockCount {
			current.DetachBuffer(chunk)
			results[index] = chunk
			continue
		}
		if results[index] == nil {
			results[index] = shard.AllocateBuffer(blockCount)
		}
		results[index].CopyBlocks(current.position, chunk)
	}
	return nil
}

// newCoefficients returns terms as a row of columnCount coefficients.
func newCoefficients(terms []erasure.Term, columnCount int) []byte {
	coefficients := make([]byte, columnCount)
	for _, term := range terms {
		coefficients[term.Index] = term.Coefficient
	}
	return coefficients
}
