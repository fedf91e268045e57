package shard

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/zeebo/xxh3"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
)

const (
	// BlockSize is the unit of allocation, checksumming and hole punching, in bytes.
	BlockSize = 4096
	// TagSize is the size of a block's tag, in bytes.
	TagSize = 8
)

// Buffer holds n blocks of payload followed by their n tags.
//
// The tag of a data block is a checksum of its payload, volume, slot and block index. Erasure coding
// runs over the whole buffer, so the tag of a parity block is the parity of the data tags. A decoded
// data block therefore arrives with its original checksum, even when its own shard is lost.
type Buffer []byte

// GetBufferSize returns the length in bytes of a Buffer of blockCount blocks.
func GetBufferSize(blockCount int64) int64 { return blockCount * (BlockSize + TagSize) }

// bufferPools[i] holds buffers with room for 2^i blocks. A pool of power-of-two byte sizes would double
// every full chunk, because of its tags.
var bufferPools [64]sync.Pool

func getPoolIndex(blockCount int64) int { return bits.Len64(uint64(max(blockCount, 1) - 1)) }

// AllocateBuffer returns a pooled buffer with undefined contents.
func AllocateBuffer(blockCount int64) Buffer {
	index := getPoolIndex(blockCount)
	if pooled, isPooled := bufferPools[index].Get().(*Buffer); isPooled {
		return (*pooled)[:GetBufferSize(blockCount)]
	}
	return make(Buffer, GetBufferSize(blockCount), GetBufferSize(1<<index))
}

// AllocateBuffers returns bufferCount pooled buffers of blockCount blocks each.
func AllocateBuffers(bufferCount int, blockCount int64) []Buffer {
	buffers := make([]Buffer, bufferCount)
	for index := range buffers {
		buffers[index] = AllocateBuffer(blockCount)
	}
	return buffers
}

// ReleaseBuffers returns buffers to the pool. Nil buffers are ignored.
func ReleaseBuffers(buffers ...Buffer) {
	for _, buffer := range buffers {
		if index := getPoolIndex(int64(buffer.CountBlocks())); int64(cap(buffer)) == GetBufferSize(1<<index) {
			bufferPools[index].Put(&buffer)
		}
	}
}

// CountBlocks returns the number of blocks in the buffer.
func (buffer Buffer) CountBlocks() int { return len(buffer) / (BlockSize + TagSize) }

// GetPayload returns the payload of all blocks.
func (buffer Buffer) GetPayload() []byte { return buffer[:buffer.CountBlocks()*BlockSize] }

// GetBlock returns the payload of the block at position.
func (buffer Buffer) GetBlock(position int) []byte {
	return buffer[position*BlockSize:][:BlockSize]
}

// GetTag returns the tag of the block at position.
func (buffer Buffer) GetTag(position int) []byte {
	return buffer[buffer.CountBlocks()*BlockSize+position*TagSize:][:TagSize]
}

// CopyBlocks copies all blocks of source, with their tags, into the buffer starting at position.
func (buffer Buffer) CopyBlocks(position int, source Buffer) {
	payloadSize := copy(buffer.GetPayload()[position*BlockSize:], source.GetPayload())
	copy(buffer[len(buffer.GetPayload())+position*TagSize:], source[payloadSize:])
}

// SetDataTags computes the tags of a buffer that holds the given ranges of a data shard.
func (buffer Buffer) SetDataTags(volume VolumeID, role erasure.Role, ranges Ranges) {
	seed := ComputeSeed(volume, role)
	for position, blockIndex := range ranges.IterateBlocks {
		block := buffer.GetBlock(position)
		tag := ComputeDataTag(seed, blockIndex, block, xxh3.Hash(block))
		binary.LittleEndian.PutUint64(buffer.GetTag(position), tag)
	}
}

// VerifyDataTags returns an errkind.Corrupt error unless the buffer holds exactly the bytes that were
// written to the given ranges of a data shard.
func (buffer Buffer) VerifyDataTags(volume VolumeID, role erasure.Role, ranges Ranges) error {
	seed := ComputeSeed(volume, role)
	for position, blockIndex := range ranges.IterateBlocks {
		block := buffer.GetBlock(position)
		tag := ComputeDataTag(seed, blockIndex, block, xxh3.Hash(block))
		if tag != binary.LittleEndian.Uint64(buffer.GetTag(position)) {
			return errkind.Corrupt.Errorf("block %d of %s in volume %s does not match its tag", blockIndex, role, volume)
		}
	}
	return nil
}

// ComputeSeed returns the value that binds a checksum to a volume, slot and parity range.
func ComputeSeed(volume VolumeID, role erasure.Role) uint64 {
	return xxh3.HashStringSeed(role.String(), uint64(volume))
}

// ComputeDataTag returns the tag of a data block, given its payload and the XXH3-64 hash of that. The low half
// is a hash that binds the block's address, and the high half is the payload's linear digest.
func ComputeDataTag(seed uint64, blockIndex int64, payload []byte, payloadHash uint64) uint64 {
	var input [16]byte
	binary.LittleEndian.PutUint64(input[0:], payloadHash)
	binary.LittleEndian.PutUint64(input[8:], uint64(blockIndex))
	return uint64(uint32(xxh3.HashSeed(input[:], seed))) | uint64(computeLinearDigest(payload))<<32
}

// MultiplyBuffers sets outputs to the product of matrix and inputs over GF(256), tags included.
func MultiplyBuffers(matrix [][]byte, inputs, outputs []Buffer) {
	erasure.Multiply(matrix, GetByteSlices(inputs), GetByteSlices(outputs))
}

// GetByteSlices converts buffers without copying their contents.
func GetByteSlices(buffers []Buffer) [][]byte {
	slices := make([][]byte, len(buffers))
	for index, buffer := range buffers {
		slices[index] = buffer
	}
	return slices
}
