package shardstore

import (
	"encoding/binary"
	"iter"

	"github.com/zeebo/xxh3"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
)

// A shard file is a sequence of segments. A segment is one checksum page followed by its blocks.
const (
	entrySize        = shard.TagSize + 8
	checksumPageSize = shard.BlockSize
	blocksPerSegment = checksumPageSize / entrySize
	segmentSize      = checksumPageSize + blocksPerSegment*shard.BlockSize
	// maxBlockCount keeps every file offset far below the int64 limit.
	maxBlockCount = 1 << 48
	// maxVectorCount is IOV_MAX.
	maxVectorCount = 1024
)

func getSegmentOffset(blockIndex int64) int64 { return blockIndex / blocksPerSegment * segmentSize }

func getEntryOffset(blockIndex int64) int64 {
	return getSegmentOffset(blockIndex) + blockIndex%blocksPerSegment*entrySize
}

// GetBlockOffset returns the file offset of the payload of the block at blockIndex.
func GetBlockOffset(blockIndex int64) int64 {
	return getSegmentOffset(blockIndex) + checksumPageSize + blockIndex%blocksPerSegment*shard.BlockSize
}

// countBlocksBefore returns the number of blocks whose payload starts before the file offset.
func countBlocksBefore(offset int64) int64 {
	payloadBytes := max(0, offset%segmentSize-checksumPageSize)
	return offset/segmentSize*blocksPerSegment + shard.CountCoveringBlocks(payloadBytes)
}

// getBlockLimit returns the index of the first block whose entry and payload both lie in a segment beyond a file's end.
func getBlockLimit(sizeBytes int64) int64 {
	return (sizeBytes + segmentSize - 1) / segmentSize * blocksPerSegment
}

// splitAtSegments yields the parts of ranges that lie within one segment, each with the position of its first block.
func splitAtSegments(ranges shard.Ranges) iter.Seq2[int64, shard.Range] {
	return func(yield func(int64, shard.Range) bool) {
		var position int64
		for _, blockRange := range ranges {
			for start := blockRange.Start; start < blockRange.GetEnd(); {
				count := min(blockRange.GetEnd()-start, blocksPerSegment-start%blocksPerSegment)
				if !yield(position, shard.Range{Start: start, Count: count}) {
					return
				}
				start, position = start+count, position+count
			}
		}
	}
}

// countSegments returns the number of distinct segments that ranges touch.
func countSegments(ranges shard.Ranges) int64 {
	segmentCount, lastOffset := int64(0), int64(-1)
	for _, part := range splitAtSegments(ranges) {
		if offset := getSegmentOffset(part.Start); offset != lastOffset {
			segmentCount, lastOffset = segmentCount+1, offset
		}
	}
	return segmentCount
}

func computeChecksum(seed uint64, blockIndex int64, payloadHash uint64, tag []byte) uint64 {
	var input [16 + shard.TagSize]byte
	binary.LittleEndian.PutUint64(input[0:], payloadHash)
	binary.LittleEndian.PutUint64(input[8:], uint64(blockIndex))
	copy(input[16:], tag)
	return xxh3.HashSeed(input[:], seed)
}

// transfer is one vectored read or write of consecutive file bytes.
type transfer struct {
	offset, length int64
	vectors        [][]byte
}

// appendVector extends the last transfer if it ends at offset, and otherwise starts a new one.
func appendVector(transfers []transfer, offset int64, vector []byte) []transfer {
	last := len(transfers) - 1
	if last < 0 || transfers[last].offset+transfers[last].length != offset ||
		len(transfers[last].vectors) == maxVectorCount {
		transfers, last = append(transfers, transfer{offset: offset}), last+1
	}
	transfers[last].length += int64(len(vector))
	transfers[last].vectors = append(transfers[last].vectors, vector)
	return transfers
}

// validateRequest checks the arguments of a read or write, which come from the network.
func validateRequest(id shard.ID, ranges shard.Ranges, buffer shard.Buffer) error {
	if err := validateRanges(id, ranges); err != nil {
		return err
	}
	if expectedSize := shard.GetBufferSize(ranges.CountBlocks()); int64(len(buffer)) != expectedSize {
		return errkind.Invalid.Errorf(
			"shard %s: buffer has %d bytes, expected %d for %d blocks",
			id,
			len(buffer),
			expectedSize,
			ranges.CountBlocks(),
		)
	}
	return nil
}

func validateRanges(id shard.ID, ranges shard.Ranges) error {
	var previousEnd int64
	for _, blockRange := range ranges {
		if blockRange.Start < previousEnd || blockRange.Count < 0 || blockRange.Count > maxBlockCount-blockRange.Start {
			return errkind.Invalid.Errorf("shard %s: range of %d blocks at index %d is outside [%d,%d)",
				id, blockRange.Count, blockRange.Start, previousEnd, int64(maxBlockCount))
		}
		previousEnd = blockRange.GetEnd()
	}
	return id.Role.Validate()
}
