package backup

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage/pack"
	"restripe/internal/storage/shardclient"
)

// forgeBlocks returns the contents of data slots 0 to 5 at block. Their XOR, tags included, is a valid block of slot 0 that
// starts with prefix. Slots 2 and 3 are equal, as are 4 and 5, so a birthday search over the two pairs matches the 32-bit hash.
func forgeBlocks(prefix []byte, block int64) [][]byte {
	newBlock := func(counter uint32) []byte {
		return binary.LittleEndian.AppendUint32(make([]byte, 0, shard.BlockSize), counter)[:shard.BlockSize]
	}
	var seeds [6]uint64
	for slot := range seeds {
		seeds[slot] = shard.ComputeSeed(packedVolume, erasure.NewDataRole(slot))
	}
	sumHashes := func(payload []byte, slots ...int) (sum uint32) {
		for _, slot := range slots {
			sum ^= uint32(shard.ComputeDataTag(seeds[slot], block, nil, xxh3.Hash(payload)))
		}
		return sum
	}
	forged := newBlock(0)
	copy(forged, prefix)
	target, firstCounters := sumHashes(forged, 0, 1)^sumHashes(newBlock(0), 0), map[uint32]uint32{}
	for counter := uint32(0); ; counter++ {
		candidate := newBlock(counter)
		firstCounters[sumHashes(candidate, 2, 3)] = counter
		if first, exists := firstCounters[target^sumHashes(candidate, 4, 5)]; exists {
			return [][]byte{newBlock(0), forged, newBlock(first), newBlock(first), candidate, candidate}
		}
	}
}

// appendForgery writes a valid 6+3 row of one object, and punches its first block, and its second block in punchedSlots.
// The first parity of that second block then decodes, with a used slot count of 1, to the index of members after edit.
func (volume *testVolume) appendForgery(members []testMember, edit func(index []byte), punchedSlots []int) {
	block := volume.nextBlock + 1
	_, forged := volume.encodeRow(members, block)
	edit(forged)
	carrier := []testMember{{"carrier", make([]byte, 12*testChunkSize-1000)}}
	index, _ := volume.encodeRow(carrier, 0)
	for slot, payload := range forgeBlocks(forged, block) {
		copy(carrier[0].content[int64(slot)*index.Shape.GetChunkSize()+shard.BlockSize-index.Members[0].Offset:], payload)
	}
	volume.appendRow(carrier)
	volume.punchBlock(block-1, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14)
	volume.punchBlock(block, punchedSlots...)

	row := pack.StoredRow{Sources: volume.shards, Block: block, Shape: shard.RowShape{ChunkBlocks: 1, UsedSlots: 1}}
	decoded, _, err := row.ReadPrefix(volume.ctx, shardclient.New(volume.client), shard.BlockSize)
	require.NoError(volume.t, err)
	require.Equal(volume.t, forged, decoded[:len(forged)])
}

func TestForgedIndexInTornRowHasNoEffect(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const formatOffset, chunkBlocksOffset = 20, 28
	for editName, edit := range map[string]func([]byte){
		"LongRow":       func(index []byte) { binary.LittleEndian.PutUint32(index[chunkBlocksOffset:], 100) },
		"UnknownFormat": func(index []byte) { index[formatOffset]++ },
		"OtherBytes":    func([]byte) {},
	} {
		for punchName, punchedSlots := range map[string][]int{
			"SomeData": {0, 1, 2, 3},
			"AllData":  {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11},
		} {
			t.Run(editName+"/"+punchName, func(t *testing.T) {
				t.Parallel()
				volume := newTestVolume(t, erasure.Separate, narrowProfile)
				earlier, later := volume.newMembers(1, 100), volume.newMembers(2, 100)
				extents := volume.appendRow(earlier)
				// The forged copy of earlier is then the more redundant one.
				volume.punchBlock(extents[0].Block, 12, 13)
				volume.appendForgery([]testMember{{earlier[0].key, make([]byte, 100)}}, edit, punchedSlots)
				volume.requireCopies(slices.Concat(earlier, later), append(extents, volume.appendRow(later)...))
			})
		}
	}
}
