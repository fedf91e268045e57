package shardclient

import (
	"context"
	"log/slog"
	"slices"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// memberMemoryBytes bounds the packed extents that are fetched whole for a read of less than half of their bytes.
const memberMemoryBytes = 64 << 20

// ExtentRequest reads the bytes [Start, End) of an extent.
type ExtentRequest struct {
	Extent     shard.Extent
	Start, End int64
	DataSlots  int
	// The other fields are those of DataRequest.
	Sources       []storage.Location
	ReportCorrupt func(shard.ID)
}

// ExtentData is verified bytes of an extent. The zero value is empty.
type ExtentData struct {
	// Parts holds the bytes in order. They are valid until ReleaseBuffers.
	Parts   [][]byte
	buffers []shard.Buffer
}

// CopyIfShared returns the same bytes in memory that the caller may modify. The result replaces data.
func (data ExtentData) CopyIfShared() ExtentData {
	if len(data.buffers) > 0 {
		return data
	}
	// Only a packed extent has no buffers. It has one part, which may belong to the cache.
	buffer := shard.AllocateBuffer(shard.CountCoveringBlocks(int64(len(data.Parts[0]))))
	return ExtentData{Parts: [][]byte{buffer[:copy(buffer, data.Parts[0])]}, buffers: []shard.Buffer{buffer}}
}

// ReleaseBuffers must be called at most once.
func (data ExtentData) ReleaseBuffers() { shard.ReleaseBuffers(data.buffers...) }

// ReadExtent fetches only the blocks that hold the requested bytes, or those of the whole extent if it is packed.
// A whole extent takes one disk read per chunk that it touches.
func (client *Client) ReadExtent(ctx context.Context, request ExtentRequest) (ExtentData, error) {
	extent := request.Extent
	if request.Start < 0 || request.Start >= request.End || request.End > extent.Length {
		return ExtentData{}, errkind.Invalid.Errorf(
			"bytes [%d, %d) are not a range of an extent of %d bytes",
			request.Start,
			request.End,
			extent.Length,
		)
	}
	if !extent.IsPacked() {
		return readChunkRanges(ctx, request, client.ReadData)
	}
	length := request.End - request.Start
	if 2*length >= extent.Length {
		data, err := client.readPackedExtent(ctx, request)
		data.Parts = selectBytes(data.Parts, request.Start, length)
		return data, err
	}
	// The caller has budgeted memory only for its range, so the rest does not outlive this call.
	grant, err := client.memberMemory.AcquireBytes(ctx, extent.Length)
	if err != nil {
		return ExtentData{}, errkind.Unavailable.Errorf("wait for memory to read volume %s: %w", extent.Volume, err)
	}
	defer grant.ReleaseBytes()
	data, err := client.readPackedExtent(ctx, request)
	defer data.ReleaseBuffers()
	return ExtentData{Parts: [][]byte{slices.Concat(selectBytes(data.Parts, request.Start, length)...)}}, err
}

// readPackedExtent returns the whole extent, once it matches its checksum. After a mismatch it has the nodes verify
// their blocks, which finds a damaged shard. After another it decodes without the extent's own chunks, which may be
// another row's.
func (client *Client) readPackedExtent(ctx context.Context, request ExtentRequest) (ExtentData, error) {
	extent := request.Extent
	request.Start, request.End = 0, extent.Length
	readAndVerify := func(checks verification) (data ExtentData, isMismatch bool, err error) {
		data, err = readChunkRanges(ctx, request, func(ctx context.Context, request DataRequest) ([]shard.Buffer, error) {
			if err := request.validate(); err != nil {
				return nil, err
			}
			return client.readSlots(ctx, request, checks)
		})
		if err == nil && shard.ComputeMemberChecksum(data.Parts...) != extent.Checksum {
			data.ReleaseBuffers()
			return ExtentData{}, true, errkind.Corrupt.Errorf(
				"the %d bytes at offset %d of the row at block %d of volume %s do not match the checksum in their extent",
				extent.Length,
				extent.Offset,
				extent.Block,
				extent.Volume,
			)
		}
		return data, false, err
	}
	if client.builder == nil {
		cached, isAdmitted := client.cache.getBytes(extent)
		if cached != nil {
			return ExtentData{Parts: [][]byte{cached}}, nil
		}
		data, isMismatch, err := readAndVerify(verification{isPayloadOnly: true})
		if err == nil && isAdmitted {
			client.cache.addBytes(extent, data.Parts)
		}
		if !isMismatch {
			return data, err
		}
	}
	data, isMismatch, mismatchErr := readAndVerify(verification{})
	if mismatchErr != nil && !isMismatch && client.builder != nil {
		// The damage of an undecodable block may lie in the bytes of another member.
		if data, _, err := readAndVerify(verification{isPayloadOnly: true}); err == nil {
			return data, nil
		}
	}
	if !isMismatch {
		return data, mismatchErr
	}
	chunkSize := extent.Shape.GetChunkSize()
	first, last := erasure.NewDataRole(
		int(extent.Offset/chunkSize),
	), erasure.NewDataRole(
		int((extent.Offset+extent.Length-1)/chunkSize),
	)
	allSources, isOwnChunk := request.Sources, func(source storage.Location) bool { return source.Shard.Role == first || source.Shard.Role == last }
	request.Sources = slices.DeleteFunc(slices.Clone(allSources), isOwnChunk)
	data, _, err := readAndVerify(verification{})
	if err != nil {
		return ExtentData{}, mismatchErr
	}
	slog.Warn(
		"decoded around shards that do not match the checksum in their extent",
		"volume",
		extent.Volume,
		"block",
		extent.Block,
	)
	for _, source := range allSources {
		if isOwnChunk(source) {
			request.ReportCorrupt(source.Shard)
		}
	}
	return data, nil
}

// divideRequest returns at most three reads: a partial first chunk, whole chunks, and a partial last chunk. If one of
// the whole chunks has to be decoded, the others serve as inputs. The requested bytes start in the first block.
func divideRequest(request ExtentRequest) (reads []DataRequest) {
	extent, shape := request.Extent, request.Extent.GetShape(request.DataSlots)
	firstBlock, endBlock := (extent.Offset+request.Start)/shard.BlockSize, shard.CountCoveringBlocks(
		extent.Offset+request.End,
	)
	// The last chunk of a row counts as whole up to its padding.
	endsRow := request.End == extent.Length && !extent.IsPacked()
	for slot := firstBlock / shape.ChunkBlocks; slot*shape.ChunkBlocks < endBlock; slot++ {
		start, end := max(firstBlock-slot*shape.ChunkBlocks, 0), min(endBlock-slot*shape.ChunkBlocks, shape.ChunkBlocks)
		if last := len(
			reads,
		) - 1; last >= 0 && reads[last].Blocks == reads[last].Chunk &&
			(end == shape.ChunkBlocks || endsRow) {
			reads[last].Slots = append(reads[last].Slots, int(slot))
			continue
		}
		reads = append(reads, DataRequest{
			Sources:       request.Sources,
			Slots:         []int{int(slot)},
			UsedSlots:     shape.UsedSlots,
			Blocks:        shard.Range{Start: extent.Block + start, Count: end - start},
			Digest:        extent.Digest,
			Chunk:         shard.Range{Start: extent.Block, Count: shape.ChunkBlocks},
			ReportCorrupt: request.ReportCorrupt,
		})
	}
	return reads
}

// readChunkRanges runs the reads of request concurrently.
func readChunkRanges(
	ctx context.Context,
	request ExtentRequest,
	readData func(context.Context, DataRequest) ([]shard.Buffer, error),
) (data ExtentData, err error) {
	reads := divideRequest(request)
	if len(reads) == 1 {
		data.buffers, err = readData(ctx, reads[0])
	} else {
		results := make([][]shard.Buffer, len(reads))
		group, groupCtx := errgroup.WithContext(ctx)
		for index, read := range reads {
			group.Go(func() (err error) {
				results[index], err = readData(groupCtx, read)
				return err
			})
		}
		err = group.Wait()
		data.buffers = slices.Concat(results...)
	}
	if err != nil {
		data.ReleaseBuffers()
		return ExtentData{}, err
	}
	payloads := make([][]byte, len(data.buffers))
	for index, buffer := range data.buffers {
		payloads[index] = buffer.GetPayload()
	}
	data.Parts = selectBytes(payloads, (request.Extent.Offset+request.Start)%shard.BlockSize, request.End-request.Start)
	return data, nil
}

// selectBytes returns up to length bytes from offset on of the concatenation of parts, without copying them.
func selectBytes(parts [][]byte, offset, length int64) (selected [][]byte) {
	for _, part := range parts {
		start := min(offset, int64(len(part)))
		end := min(start+length, int64(len(part)))
		if start < end {
			selected = append(selected, part[start:end])
		}
		offset, length = offset-start, length-(end-start)
	}
	return selected
}
