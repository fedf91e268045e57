package shard_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

var (
	testVolume = shard.NewVolumeID(3, 9)
	testRanges = shard.Ranges{{Start: 5, Count: 2}, {Start: 300, Count: 1}}
)

func generateDataBuffer(slot int) shard.Buffer {
	buffer := shard.AllocateBuffer(testRanges.CountBlocks())
	_, _ = rand.NewChaCha8([32]byte{byte(slot)}).Read(buffer)
	buffer.SetDataTags(testVolume, erasure.NewDataRole(slot), testRanges)
	return buffer
}

func TestTagBindsPayloadVolumeSlotAndIndex(t *testing.T) {
	buffer, role := generateDataBuffer(1), erasure.NewDataRole(1)
	require.NoError(t, buffer.VerifyDataTags(testVolume, role, testRanges))
	require.ErrorIs(t, buffer.VerifyDataTags(testVolume+1, role, testRanges), errkind.Corrupt)
	require.ErrorIs(t, buffer.VerifyDataTags(testVolume, erasure.NewDataRole(2), testRanges), errkind.Corrupt)
	require.ErrorIs(t, buffer.VerifyDataTags(testVolume, role, shard.NewRanges(5, 3)), errkind.Corrupt)
	require.ErrorIs(t, make(shard.Buffer, len(buffer)).VerifyDataTags(testVolume, role, testRanges), errkind.Corrupt)
	for offset := range buffer {
		buffer[offset] ^= 1
		require.ErrorIs(t, buffer.VerifyDataTags(testVolume, role, testRanges), errkind.Corrupt)
		buffer[offset] ^= 1
	}
}

// Parity 0 is the XOR of the data, so the same matrix encodes and decodes.
func TestDecodedBlockCarriesItsOriginalTag(t *testing.T) {
	matrix := [][]byte{{1, 1}}
	lost, survivor := generateDataBuffer(0), generateDataBuffer(1)
	outputs := shard.AllocateBuffers(2, testRanges.CountBlocks())
	defer shard.ReleaseBuffers(outputs...)
	parity, decoded := outputs[0], outputs[1]
	shard.MultiplyBuffers(matrix, []shard.Buffer{lost, survivor}, []shard.Buffer{parity})
	shard.MultiplyBuffers(matrix, []shard.Buffer{parity, survivor}, []shard.Buffer{decoded})
	require.Equal(t, lost, decoded)

	shard.MultiplyBuffers(matrix, []shard.Buffer{parity, generateDataBuffer(2)}, []shard.Buffer{decoded})
	require.ErrorIs(t, decoded.VerifyDataTags(testVolume, erasure.NewDataRole(0), testRanges), errkind.Corrupt)
}

func TestCopyBlocksMovesPayloadAndTags(t *testing.T) {
	source, destination := generateDataBuffer(0), make(shard.Buffer, shard.GetBufferSize(5))
	destination.CopyBlocks(1, source)
	payloadPadding, tagPadding := make([]byte, shard.BlockSize), make([]byte, shard.TagSize)
	expected := slices.Concat(
		payloadPadding,
		source.GetPayload(),
		payloadPadding,
		tagPadding,
		source[3*shard.BlockSize:],
		tagPadding,
	)
	require.Equal(t, expected, destination)
}

func TestPooledBuffersHaveRequestedSize(t *testing.T) {
	for _, blockCount := range []int64{0, 1, 3, 4, 3, 256, 129, 257} {
		buffer := shard.AllocateBuffer(blockCount)
		require.Len(t, buffer, int(shard.GetBufferSize(blockCount)))
		shard.ReleaseBuffers(buffer, nil)
	}
}

func TestLinearDigestVerifiesEveryCombination(t *testing.T) {
	inputs, parity := []shard.Buffer{
		generateDataBuffer(0),
		generateDataBuffer(1),
	}, shard.AllocateBuffer(
		testRanges.CountBlocks(),
	)
	for coefficient := range 256 {
		shard.MultiplyBuffers([][]byte{{byte(coefficient), 0x53}}, inputs, []shard.Buffer{parity})
		require.NoError(t, parity.VerifyLinearDigests(), "coefficient %d", coefficient)
	}
	payload := parity.GetPayload()
	for offset := range payload {
		payload[offset] ^= 1 << (offset % 7)
		require.ErrorIs(t, parity.VerifyLinearDigests(), errkind.Corrupt)
		// A plain XOR of all words would miss the same bit in a second cache line.
		payload[offset^64] ^= 1 << (offset % 7)
		require.ErrorIs(t, parity.VerifyLinearDigests(), errkind.Corrupt)
		payload[offset] ^= 1 << (offset % 7)
		payload[offset^64] ^= 1 << (offset % 7)
	}
}

func BenchmarkTags(b *testing.B) {
	ranges, role := shard.NewRanges(0, 256), erasure.NewDataRole(0)
	buffer := shard.AllocateBuffer(ranges.CountBlocks())
	for name, run := range map[string]func(){
		"SetDataTags":         func() { buffer.SetDataTags(testVolume, role, ranges) },
		"VerifyLinearDigests": func() { _ = buffer.VerifyLinearDigests() },
	} {
		b.Run(name, func(b *testing.B) {
			buffer.SetDataTags(testVolume, role, ranges)
			b.SetBytes(int64(len(buffer.GetPayload())))
			for b.Loop() {
				run()
			}
		})
	}
}
