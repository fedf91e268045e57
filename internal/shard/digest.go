package shard

import (
	"encoding/binary"

	"restripe/internal/base/errkind"
)

const digestLineSize = 64

// computeLinearDigest maps a block to 4 bytes, linearly over GF(256): the digest of a combination of blocks
// is the same combination of their digests. It is the sum of 2^(63-i) times the 4-byte words of line i.
func computeLinearDigest(block []byte) uint32 {
	var sum uint64
	for ; len(block) >= digestLineSize; block = block[digestLineSize:] {
		line, order := (*[digestLineSize]byte)(block), binary.LittleEndian
		sum = doubleElements(
			sum,
		) ^ (order.Uint64(line[0:]) ^ order.Uint64(line[8:]) ^ order.Uint64(line[16:]) ^ order.Uint64(line[24:]) ^
			order.Uint64(line[32:]) ^ order.Uint64(line[40:]) ^ order.Uint64(line[48:]) ^ order.Uint64(line[56:]))
	}
	return uint32(sum) ^ uint32(sum>>32)
}

// doubleElements multiplies each of 8 bytes by 2 in the field of package erasure, whose polynomial is 0x11d.
func doubleElements(elements uint64) uint64 {
	carries := elements & 0x8080808080808080
	return (elements^carries)<<1 ^ (carries>>7)*0x1d
}

// VerifyLinearDigests returns an errkind.Corrupt error unless the second half of each tag is the linear digest
// of its block. That holds for data and for every correctly computed combination of data, so a node can verify
// parity without the data.
func (buffer Buffer) VerifyLinearDigests() error {
	for position := range buffer.CountBlocks() {
		if computeLinearDigest(buffer.GetBlock(position)) != binary.LittleEndian.Uint32(buffer.GetTag(position)[TagSize/2:]) {
			return errkind.Corrupt.Errorf("the block at position %d does not match the linear digest in its tag", position)
		}
	}
	return nil
}
