package shard_test

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
)

const (
	indexVolume shard.VolumeID = 7
	indexBlock  int64          = 12
)

func planSampleRow(t testing.TB) shard.RowIndex {
	index, err := shard.PlanMovedRow(
		[]shard.Member{{Key: []byte("a"), Length: 5000, Checksum: 1}, {Key: []byte("bc"), Length: 4000, Checksum: 2}},
		12,
		8192,
	)
	require.NoError(t, err)
	return index
}

func TestMovedRowHoldsEachSmallMemberInAtMostTwoChunks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		dataSlots, chunkSize := 1+random.IntN(16), int64(1+random.IntN(256))*shard.BlockSize
		members := make([]shard.Member, 1+random.IntN(40))
		for position := range members {
			members[position] = shard.Member{
				Key:      make([]byte, random.IntN(shard.MaxMemberKeySize+1)),
				Length:   1 + random.Int64N(chunkSize),
				Checksum: random.Uint64(),
			}
		}
		index, err := shard.PlanMovedRow(members, dataSlots, chunkSize)
		require.NoError(t, err)
		require.LessOrEqual(t, index.Shape.UsedSlots, dataSlots)
		encoded := index.Encode(indexVolume, indexBlock)
		end := int64(len(encoded))
		for _, extent := range index.GetExtents(indexVolume, indexBlock, shard.RowDigest{1}) {
			require.True(t, extent.IsPacked())
			require.Equal(t, end, extent.Offset)
			end += extent.Length
			require.LessOrEqual(t, (end-1)/index.Shape.GetChunkSize()-extent.Offset/index.Shape.GetChunkSize(), int64(1))
		}
		require.LessOrEqual(t, end, index.Shape.GetCapacity())
		require.Greater(t, end, index.Shape.GetCapacity()-index.Shape.GetChunkSize(), "the last slot is empty")
		parsed, err := shard.ParseRowIndex(encoded, indexVolume, indexBlock)
		require.NoError(t, err)
		require.Equal(t, index, parsed)
	}
}

func TestLargeMemberHasItsOwnRow(t *testing.T) {
	large := shard.Member{Length: 12 << 20}
	index, err := shard.PlanMovedRow([]shard.Member{large}, 12, 1<<20)
	require.NoError(t, err)
	require.Equal(t, shard.RowShape{ChunkBlocks: 257, UsedSlots: 12}, index.Shape)
	extent := index.GetExtents(indexVolume, indexBlock, shard.RowDigest{1})[0]
	require.True(t, extent.IsMoved())
	require.False(t, extent.IsPacked())
	for _, members := range [][]shard.Member{nil, {large, {Length: 1}}, {{}}, {{Length: 1, Key: make([]byte, shard.MaxMemberKeySize+1)}}} {
		_, err := shard.PlanMovedRow(members, 12, 1<<20)
		require.ErrorIs(t, err, errkind.Invalid)
	}
}

func TestMemberChecksumIgnoresTheDivisionIntoParts(t *testing.T) {
	data := bytes.Repeat([]byte("0123456"), 1000)
	for _, length := range []int{2, 200, 1025, len(data)} {
		require.Equal(
			t,
			shard.ComputeMemberChecksum(data[:length]),
			shard.ComputeMemberChecksum(data[:length/3], data[length/3:length]),
		)
	}
}

// A change of this encoding needs a new format number.
func TestRowIndexOfFormatOneIsStable(t *testing.T) {
	require.Equal(
		t,
		"52534d5607000000000000000c00000000000000010000004900000002000000020001008813000001000000000000000161a00f00000200000000000000026263e483e07a70d04047",
		hex.EncodeToString(planSampleRow(t).Encode(indexVolume, indexBlock)),
	)
}

func TestDamagedOrMisplacedRowIndexIsRefused(t *testing.T) {
	encoded := planSampleRow(t).Encode(indexVolume, indexBlock)
	for position := range encoded {
		damaged := slices.Clone(encoded)
		damaged[position] ^= 1
		_, err := shard.ParseRowIndex(damaged, indexVolume, indexBlock)
		if isFormatNumber := position/4 == 5; isFormatNumber {
			require.ErrorIs(t, err, errkind.Invalid)
		} else {
			require.ErrorIs(t, err, errkind.Corrupt, "byte %d", position)
		}
		_, err = shard.ParseRowIndex(encoded[:position], indexVolume, indexBlock)
		require.ErrorIs(t, err, errkind.Corrupt, "length %d", position)
	}
	_, err := shard.ParseRowIndex(encoded, indexVolume+1, indexBlock)
	require.ErrorIs(t, err, errkind.Corrupt)
	_, err = shard.ParseRowIndex(encoded, indexVolume, indexBlock+1)
	require.ErrorIs(t, err, errkind.Corrupt)
}

func FuzzRowIndex(f *testing.F) {
	sample := planSampleRow(f).Encode(indexVolume, indexBlock)
	f.Add(sample[:len(sample)-8])
	f.Fuzz(func(t *testing.T, covered []byte) {
		// A valid checksum lets the input reach the entries.
		encoded := binary.LittleEndian.AppendUint64(slices.Clone(covered), xxh3.Hash(covered))
		if index, err := shard.ParseRowIndex(encoded, indexVolume, indexBlock); err == nil {
			require.True(t, bytes.HasPrefix(encoded, index.Encode(indexVolume, indexBlock)))
			last := index.Members[len(index.Members)-1]
			require.LessOrEqual(t, last.Offset+last.Length, index.Shape.GetCapacity())
		}
	})
}
