package shard

import (
	"math/rand/v2"
	"runtime"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
)

// yieldBlocks is how many blocks background work computes before client reads get a turn on its processor.
const yieldBlocks = 256

// AddSignature adds a pseudo-random multiple of each block of buffer to signature, a one-block buffer.
// Signatures are linear over GF(256), so those of a stripe's shards satisfy its parity equations.
func AddSignature(signature, buffer Buffer, ranges Ranges, seed uint64) {
	for position, blockIndex := range ranges.IterateBlocks {
		if position%yieldBlocks == yieldBlocks-1 {
			runtime.Gosched()
		}
		coefficient := byte(rand.NewPCG(seed, uint64(blockIndex)).Uint64()%255 + 1)
		erasure.MultiplyAdd(coefficient, buffer.GetBlock(position), signature.GetBlock(0))
		erasure.MultiplyAdd(coefficient, buffer.GetTag(position), signature.GetTag(0))
	}
}

// NewSignature returns the signature of no blocks.
func NewSignature() Buffer { return make(Buffer, GetBufferSize(1)) }

// VerifyProducts detects a memory or processor fault in MultiplyBuffers, also where the linear digests cannot:
// in the hashes of the tags, and in a block that is zeroed or misplaced together with its tag.
func VerifyProducts(matrix [][]byte, inputs, products []Buffer, ranges Ranges) error {
	seed := rand.Uint64()
	signBuffers := func(buffers []Buffer) []Buffer {
		signatures := make([]Buffer, len(buffers))
		for index, buffer := range buffers {
			signatures[index] = NewSignature()
			AddSignature(signatures[index], buffer, ranges, seed)
		}
		return signatures
	}
	owner := Arena{BlockCount: 1}
	defer owner.ReleaseBuffers()
	expected := owner.MultiplyBuffers(matrix, signBuffers(inputs))
	if !slices.EqualFunc(expected, signBuffers(products), slices.Equal) {
		return errkind.Unavailable.Errorf(
			"computed blocks from block %d on do not match the signatures of their inputs",
			ranges[0].Start,
		)
	}
	return nil
}
