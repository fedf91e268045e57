package pack

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
)

// readConcurrency lets the chunks of a row arrive together.
const readConcurrency = 16

// segment is the blocks of one chunk that a member needs.
type segment struct {
	slot   int
	blocks shard.Range
	// payload is nil until the blocks have been read. It is a part of the buffer of their batch.
	payload []byte
	// suspectCopy, if not nil, is a parity shard that was corrupt somewhere in the batch of the segment.
	suspectCopy *storage.Location
}

// memberRead fetches and verifies the bytes of one extent.
type memberRead struct {
	extent  shard.Extent
	shape   shard.RowShape
	sources []storage.Location
	// segments cover a packed member, or else the whole row, which is what a digest verifies. They are in slot order.
	segments []segment
	// decoded replaces the segments if they have failed.
	decoded shardclient.ExtentData
	// The other fields are set once readMembers has returned. parts holds the verified bytes, unless err is set.
	parts          [][]byte
	err            error
	corruptSources []shard.ID
}

func newMemberRead(extent shard.Extent, dataSlots int, sources []storage.Location) *memberRead {
	read := &memberRead{extent: extent, shape: extent.GetShape(dataSlots), sources: sources}
	chunkSize := read.shape.GetChunkSize()
	start, end := int64(0), read.shape.GetCapacity()
	if extent.IsPacked() {
		start, end = extent.Offset, extent.Offset+extent.Length
	}
	for slot := start / chunkSize; slot*chunkSize < end; slot++ {
		firstBlock := max(start-slot*chunkSize, 0) / shard.BlockSize
		endBlock := shard.CountCoveringBlocks(min(end-slot*chunkSize, chunkSize))
		read.segments = append(
			read.segments,
			segment{slot: int(slot), blocks: shard.Range{Start: extent.Block + firstBlock, Count: endBlock - firstBlock}},
		)
	}
	return read
}

func (read *memberRead) countBufferBytes() (byteCount int64) {
	for _, part := range read.segments {
		byteCount += shard.GetBufferSize(part.blocks.Count)
	}
	return byteCount
}

func (read *memberRead) listPayloads() (payloads [][]byte) {
	for _, part := range read.segments {
		payloads = append(payloads, part.payload)
	}
	return payloads
}

// listParts returns the extent's bytes within the buffers.
func (read *memberRead) listParts() (parts [][]byte) {
	for _, part := range read.segments {
		rowOffset := int64(part.slot)*read.shape.GetChunkSize() + (part.blocks.Start-read.extent.Block)*shard.BlockSize
		start := max(read.extent.Offset-rowOffset, 0)
		end := min(read.extent.Offset+read.extent.Length-rowOffset, int64(len(part.payload)))
		if start < end {
			parts = append(parts, part.payload[start:end])
		}
	}
	return parts
}

// isVerified accepts an extent of records format 1 by the tags, which every read has checked.
func (read *memberRead) isVerified() bool {
	switch {
	case slices.ContainsFunc(read.segments, func(part segment) bool { return part.payload == nil }):
		return false
	case read.extent.IsPacked():
		return shard.ComputeMemberChecksum(read.listParts()...) == read.extent.Checksum
	default:
		return len(read.extent.Digest) == 0 || read.extent.Digest.MatchesBytes(read.listPayloads())
	}
}

// readMembers first reads each shard's segments together. Only a member that this leaves unverified is read by itself,
// and decoded. The parts of reads are valid until release is called.
func readMembers(ctx context.Context, client *shardclient.Client, dataSlots int, reads []*memberRead) (release func()) {
	batches := planBatches(reads)
	runConcurrently(batches, func(planned *batch) { planned.readSegments(ctx, client) })
	runConcurrently(reads, func(read *memberRead) {
		if read.isVerified() {
			read.parts = read.listParts()
		} else {
			read.decodeExtent(ctx, client, dataSlots)
		}
	})
	return func() {
		for _, planned := range batches {
			shard.ReleaseBuffers(planned.buffer)
		}
		for _, read := range reads {
			read.decoded.ReleaseBuffers()
		}
	}
}

func runConcurrently[Item any](items []Item, task func(Item)) {
	var tasks errgroup.Group
	tasks.SetLimit(readConcurrency)
	for _, item := range items {
		tasks.Go(func() error {
			task(item)
			return nil
		})
	}
	_ = tasks.Wait() // No task fails.
}

func (read *memberRead) decodeExtent(ctx context.Context, client *shardclient.Client, dataSlots int) {
	read.verifySuspectCopies(ctx, client)
	var mutex sync.Mutex
	read.decoded, read.err = client.ReadExtent(ctx, shardclient.ExtentRequest{
		Extent: read.extent, End: read.extent.Length, DataSlots: dataSlots, Sources: read.sources,
		ReportCorrupt: func(id shard.ID) {
			mutex.Lock()
			defer mutex.Unlock()
			if !slices.Contains(read.corruptSources, id) {
				read.corruptSources = append(read.corruptSources, id)
			}
		},
	})
	read.parts = read.decoded.Parts
}

// verifySuspectCopies attributes the failure of a batch to the member, because a decode reads no parity if the data
// shard is intact.
func (read *memberRead) verifySuspectCopies(ctx context.Context, client *shardclient.Client) {
	for _, part := range read.segments {
		if part.suspectCopy == nil {
			continue
		}
		buffer, err := readCopy(ctx, client, *part.suspectCopy, erasure.NewDataRole(part.slot), shard.Ranges{part.blocks})
		shard.ReleaseBuffers(buffer)
		if id := part.suspectCopy.Shard; errors.Is(err, errkind.Corrupt) && !slices.Contains(read.corruptSources, id) {
			read.corruptSources = append(read.corruptSources, id)
		}
	}
}

// readCopy reads the blocks of the data shard role from source. The caller releases the buffer, also after an error.
func readCopy(
	ctx context.Context,
	client *shardclient.Client,
	source storage.Location,
	role erasure.Role,
	ranges shard.Ranges,
) (shard.Buffer, error) {
	buffer, err := client.ReadShard(ctx, source, ranges)
	if err == nil {
		err = buffer.VerifyDataTags(source.Shard.Volume, role, ranges)
	}
	return buffer, err
}

// batch is one call that reads segments of one data slot of one volume.
type batch struct {
	sources []storage.Location
	role    erasure.Role
	// maxUsedSlots is that of the widest row.
	maxUsedSlots int
	// ranges is the union of the segments' blocks, and positions has the position of each segment in it.
	ranges     shard.Ranges
	blockCount int64
	segments   []*segment
	positions  []int
	// buffer is nil until readSegments has received it.
	buffer shard.Buffer
}

func planBatches(reads []*memberRead) (batches []*batch) {
	type entry struct {
		*memberRead
		*segment
	}
	var entries []entry
	for _, read := range reads {
		for index := range read.segments {
			entries = append(entries, entry{read, &read.segments[index]})
		}
	}
	slices.SortFunc(entries, func(a, b entry) int {
		return cmp.Or(
			cmp.Compare(a.extent.Volume, b.extent.Volume),
			cmp.Compare(a.slot, b.slot),
			cmp.Compare(a.blocks.Start, b.blocks.Start),
		)
	})
	var current *batch
	for index, next := range entries {
		isSameShard := index > 0 && entries[index-1].extent.Volume == next.extent.Volume && entries[index-1].slot == next.slot
		if !isSameShard || current.blockCount+next.blocks.Count > storage.MaxPieceBlocks {
			current = &batch{sources: next.sources, role: erasure.NewDataRole(next.slot)}
			batches = append(batches, current)
		}
		current.addSegment(next.segment, next.shape.UsedSlots)
	}
	return batches
}

// addSegment takes segments in the order of their first blocks. Those of a packed row may share blocks.
func (planned *batch) addSegment(next *segment, usedSlots int) {
	var overlapBlocks int64
	if len(planned.ranges) > 0 {
		overlapBlocks = max(0, planned.ranges[len(planned.ranges)-1].GetEnd()-next.blocks.Start)
	}
	planned.segments, planned.positions = append(
		planned.segments,
		next,
	), append(
		planned.positions,
		int(planned.blockCount-overlapBlocks),
	)
	planned.ranges = planned.ranges.AppendRange(
		shard.Range{Start: next.blocks.Start + overlapBlocks, Count: next.blocks.Count - overlapBlocks},
	)
	planned.blockCount += max(0, next.blocks.Count-overlapBlocks)
	planned.maxUsedSlots = max(planned.maxUsedSlots, usedSlots)
}

// listCopies returns the shards on nodes that are up whose blocks equal the data slot's. Each parity of a row with one
// used slot is such a copy, so staged rows are read from four nodes instead of one.
func (planned *batch) listCopies() []storage.Location {
	expected := planned.role.GetCoefficients(planned.maxUsedSlots)
	return slices.DeleteFunc(slices.Clone(planned.sources), func(source storage.Location) bool {
		return source.IsDown || !slices.Equal(source.Shard.Role.GetCoefficients(planned.maxUsedSlots), expected)
	})
}

// readSegments leaves the payloads nil after any failure, which decodeExtent then meets again and attributes to a
// member.
func (planned *batch) readSegments(ctx context.Context, client *shardclient.Client) {
	copies := planned.listCopies()
	if len(copies) == 0 {
		return
	}
	source := copies[rand.IntN(len(copies))]
	buffer, err := readCopy(ctx, client, source, planned.role, planned.ranges)
	planned.buffer = buffer
	if errors.Is(err, errkind.Corrupt) && !source.Shard.Role.IsData() {
		for _, part := range planned.segments {
			part.suspectCopy = &source
		}
	}
	if err != nil {
		return
	}
	for index, part := range planned.segments {
		part.payload = buffer.GetPayload()[planned.positions[index]*shard.BlockSize:][:part.blocks.Count*shard.BlockSize]
	}
}
