package shard

import (
	"crypto/subtle"

	"restripe/internal/erasure"
)

// TagSumSize is the size of the first half of a tag, which for a data block is a hash of its payload and address.
const TagSumSize = TagSize / 2

// TagSum is the sum in GF(256) of the first halves of some tags.
//
// The sum over a chunk is the sum over the blocks that are read plus the sum over the others, so a partial read is
// verified without the other payloads. The sum over a decoded chunk is the same combination of the sums over the
// inputs as its payload is of theirs, so a degraded read is verified in the same way.
type TagSum [TagSumSize]byte

// AddTag adds the tag at the start of encoded.
func (sum *TagSum) AddTag(encoded []byte) { subtle.XORBytes(sum[:], sum[:], encoded[:TagSumSize]) }

// AddTags adds the tags of all blocks of buffer.
func (sum *TagSum) AddTags(buffer Buffer) {
	for position := range buffer.CountBlocks() {
		sum.AddTag(buffer.GetTag(position))
	}
}

// AddMultiple adds the product of coefficient and term.
func (sum *TagSum) AddMultiple(coefficient byte, term TagSum) {
	erasure.MultiplyAdd(coefficient, term[:], sum[:])
}

// RowDigest ties the bytes of a row to its extent. It is the TagSum of each data chunk, in slot order.
type RowDigest []byte

// ComputeRowDigest takes the used data chunks of a row, whose tags must be set.
func ComputeRowDigest(chunks []Buffer) RowDigest {
	digest := make(RowDigest, 0, len(chunks)*TagSumSize)
	for _, chunk := range chunks {
		var sum TagSum
		sum.AddTags(chunk)
		digest = append(digest, sum[:]...)
	}
	return digest
}

// GetTagSum returns the sum over the chunk of a used data slot.
func (digest RowDigest) GetTagSum(slot int) TagSum { return TagSum(digest[slot*TagSumSize:]) }
