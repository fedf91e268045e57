package shard

import (
	"crypto/subtle"
	"encoding/binary"

	"github.com/zeebo/xxh3"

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

// RowDigest ties the bytes of a row to its extent. It is the TagSum of each data chunk, in slot order, followed by the
// row's checksum. The sums add to the nodes' checksums of a partial read. The row's checksum replaces those for a whole
// row.
type RowDigest []byte

// rowChecksumSize equals the size of the checksum that a node stores for a block.
const rowChecksumSize = 8

// GetRowDigestSize returns the length in bytes of the digest of a row with usedSlots data chunks.
func GetRowDigestSize(usedSlots int) int { return usedSlots*TagSumSize + rowChecksumSize }

// computeRowChecksum chains the XXH3-64 hashes of the payloads, padding included. It does not depend on the row's
// address.
func computeRowChecksum(payloads [][]byte) (checksum uint64) {
	for _, payload := range payloads {
		var input [16]byte
		binary.LittleEndian.PutUint64(input[0:], checksum)
		binary.LittleEndian.PutUint64(input[8:], xxh3.Hash(payload))
		checksum = xxh3.Hash(input[:])
	}
	return checksum
}

// MatchesPayloads takes all used data chunks of the row, in slot order, and ignores their tags.
func (digest RowDigest) MatchesPayloads(chunks []Buffer) bool {
	return digest.MatchesBytes(listPayloads(chunks))
}

// MatchesBytes is MatchesPayloads for chunks without their tags.
func (digest RowDigest) MatchesBytes(payloads [][]byte) bool {
	return len(digest) == GetRowDigestSize(len(payloads)) &&
		binary.LittleEndian.Uint64(digest[len(payloads)*TagSumSize:]) == computeRowChecksum(payloads)
}

func listPayloads(chunks []Buffer) [][]byte {
	payloads := make([][]byte, len(chunks))
	for index, chunk := range chunks {
		payloads[index] = chunk.GetPayload()
	}
	return payloads
}

// ComputeRowDigest takes the used data chunks of a row, whose tags must be set.
func ComputeRowDigest(chunks []Buffer) RowDigest {
	digest := make(RowDigest, 0, GetRowDigestSize(len(chunks)))
	for _, chunk := range chunks {
		var sum TagSum
		sum.AddTags(chunk)
		digest = append(digest, sum[:]...)
	}
	return binary.LittleEndian.AppendUint64(digest, computeRowChecksum(listPayloads(chunks)))
}

// GetTagSum returns the sum over the chunk of a used data slot.
func (digest RowDigest) GetTagSum(slot int) TagSum { return TagSum(digest[slot*TagSumSize:]) }
