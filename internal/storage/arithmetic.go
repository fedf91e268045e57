package storage

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

// yieldBlocks is how many blocks background work computes before client reads get a turn on its processor.
const yieldBlocks = 256

// arena owns the buffers of one piece of work. It is not safe for concurrent use.
type arena struct {
	blockCount int64
	buffers    []shard.Buffer
}

// allocateBuffer returns a buffer of blockCount blocks, whose content is undefined.
func (owner *arena) allocateBuffer() shard.Buffer {
	buffer := shard.AllocateBuffer(owner.blockCount)
	owner.adoptBuffer(buffer)
	return buffer
}

// adoptBuffer takes the ownership of buffer.
func (owner *arena) adoptBuffer(buffer shard.Buffer) { owner.buffers = append(owner.buffers, buffer) }

// detachBuffer passes the ownership of buffer to the caller.
func (owner *arena) detachBuffer(buffer shard.Buffer) {
	owner.buffers = slices.DeleteFunc(owner.buffers, func(owned shard.Buffer) bool { return &owned[0] == &buffer[0] })
}

// releaseBuffers returns all buffers of the arena to the pool.
func (owner *arena) releaseBuffers() {
	shard.ReleaseBuffers(owner.buffers...)
	owner.buffers = nil
}

// multiplyBuffers returns the product of matrix and inputs. A row that only selects an input returns that
// input itself, so plain reads and writes copy nothing.
func (owner *arena) multiplyBuffers(matrix [][]byte, inputs []shard.Buffer) []shard.Buffer {
	products := make([]shard.Buffer, len(matrix))
	var computedRows [][]byte
	var computed []shard.Buffer
	for index, row := range matrix {
		if selected := bytes.IndexByte(row, 1); selected >= 0 && bytes.Count(row, []byte{0}) == len(row)-1 {
			products[index] = inputs[selected]
			continue
		}
		products[index] = owner.allocateBuffer()
		computedRows, computed = append(computedRows, row), append(computed, products[index])
	}
	if len(computed) > 0 {
		shard.MultiplyBuffers(computedRows, inputs, computed)
	}
	return products
}

// addSignature adds a pseudo-random multiple of each block of buffer to signature, a one-block buffer.
// Signatures are linear over GF(256), so those of a stripe's shards satisfy its parity equations.
func addSignature(signature, buffer shard.Buffer, ranges shard.Ranges, seed uint64) {
	for position, blockIndex := range ranges.IterateBlocks {
		if position%yieldBlocks == yieldBlocks-1 {
			runtime.Gosched()
		}
		coefficient := byte(rand.NewPCG(seed, uint64(blockIndex)).Uint64()%255 + 1)
		erasure.MultiplyAdd(coefficient, buffer.GetBlock(position), signature.GetBlock(0))
		erasure.MultiplyAdd(coefficient, buffer.GetTag(position), signature.GetTag(0))
	}
}

// newSignature returns the signature of no blocks.
func newSignature() shard.Buffer { return make(shard.Buffer, shard.GetBufferSize(1)) }

// verifyProducts detects a memory or processor fault in multiplyBuffers, also where the linear digests cannot:
// in the hashes of the tags, and in a block that is zeroed or misplaced together with its tag.
func verifyProducts(matrix [][]byte, inputs, products []shard.Buffer, ranges shard.Ranges) error {
	seed := rand.Uint64()
	signBuffers := func(buffers []shard.Buffer) []shard.Buffer {
		signatures := make([]shard.Buffer, len(buffers))
		for index, buffer := range buffers {
			signatures[index] = newSignature()
			addSignature(signatures[index], buffer, ranges, seed)
		}
		return signatures
	}
	owner := arena{blockCount: 1}
	defer owner.releaseBuffers()
	expected := owner.multiplyBuffers(matrix, signBuffers(inputs))
	if !slices.EqualFunc(expected, signBuffers(products), slices.Equal) {
		return errkind.Unavailable.Errorf("computed blocks from block %d on do not match the signatures of their inputs", ranges[0].Start)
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
