package pack

import (
	"io"
	"net"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
)

// memberCopy is a member and its verified bytes.
type memberCopy struct {
	Member
	parts [][]byte
}

// assembleRow returns the data chunks of the row at block of volume, without tags. The caller releases them.
func assembleRow(
	copies []memberCopy,
	dataSlots int,
	chunkSize int64,
	volume shard.VolumeID,
	block int64,
) (shard.RowIndex, []shard.Buffer, error) {
	members := make([]Member, len(copies))
	for position, copied := range copies {
		members[position] = copied.Member
	}
	index, err := PlanRow(members, dataSlots, chunkSize)
	if err != nil {
		return index, nil, err
	}
	var parts [][]byte
	for position, copied := range copies {
		index.Members[position].Checksum = shard.ComputeMemberChecksum(copied.parts...)
		parts = append(parts, copied.parts...)
	}
	chunks := fillChunks(index.Shape, slices.Insert(parts, 0, index.Encode(volume, block)))
	if err := requireNoFalseIndex(chunks[0], volume, block); err != nil {
		shard.ReleaseBuffers(chunks...)
		return index, nil, err
	}
	return index, chunks, nil
}

// fillChunks returns pooled chunks of shape, whose payloads are the concatenation of parts followed by zeros.
func fillChunks(shape shard.RowShape, parts [][]byte) []shard.Buffer {
	source := net.Buffers(slices.Clone(parts))
	chunks := shard.AllocateBuffers(shape.UsedSlots, shape.ChunkBlocks)
	for _, chunk := range chunks {
		// The only error is the end of the parts.
		byteCount, _ := io.ReadFull(&source, chunk.GetPayload())
		clear(chunk.GetPayload()[byteCount:])
	}
	return chunks
}

// requireNoFalseIndex keeps the invariant on which a restore relies: in data slot 0 of a packed volume, a block that
// starts like an index of its own address is the first of a row. Without it, an interrupted write or punch could expose
// an index that a client has put into its object. Such bytes match one address, so another attempt at other blocks
// succeeds.
func requireNoFalseIndex(firstChunk shard.Buffer, volume shard.VolumeID, block int64) error {
	for position := 1; position < firstChunk.CountBlocks(); position++ {
		if shard.HasRowIndexPrefix(firstChunk.GetBlock(position), volume, block+int64(position)) {
			return errkind.Conflict.Errorf("a member would put an index at block %d of volume %s", block+int64(position), volume)
		}
	}
	return nil
}
