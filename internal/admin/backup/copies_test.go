package backup

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/pack"
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/shardservice"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

const (
	testChunkSize  = 16 << 10
	shardDirectory = "shards"
)

var (
	narrowProfile = erasure.Profile{DataCount: 6, ParityCount: 3}
	wideProfile   = erasure.Profile{DataCount: 12, ParityCount: 3}
	packedVolume  = shard.NewVolumeID(1, 1).SetPackedFlag()
)

// testVolume is packedVolume on real storage services. Node i+1 has slot i.
type testVolume struct {
	t         *testing.T
	ctx       context.Context
	code      erasure.Code
	client    *rpc.Client
	nodes     nodeSet
	disks     []*memfs.FileSystem
	stores    []*shardstore.Store
	shards    []storage.Location
	random    *rand.ChaCha8
	nextBlock int64
	keyCount  int
	scratch   *scratchDatabase
}

func newTestVolume(t *testing.T, basis erasure.Basis, profile erasure.Profile) *testVolume {
	credentials := rpctest.NewCredentials(t)
	volume := &testVolume{
		t: t, ctx: qos.WithClass(t.Context(), qos.ClassClient),
		code:   erasure.Code{DataSlots: 12, ParitySlots: 3, Basis: basis},
		client: rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1000}).Client, nodes: nodeSet{},
		random:  rand.NewChaCha8([32]byte{}),
		scratch: newTestScratchDatabase(t),
	}
	for slot := range 15 {
		endpoint, disk := rpctest.StartEndpoint(t, credentials,
			topology.Peer{ID: topology.NodeID(slot + 1)}), memfs.New()
		store, err := shardstore.Open(shardstore.Options{Directory: shardDirectory, FileSystem: disk})
		require.NoError(t, err)
		t.Cleanup(func() { _ = store.Close() })
		shardservice.Register(endpoint.Server, endpoint.Client, endpoint.Peer.ID, store,
			shardservice.NewLineageGuard(storage.Lineage{}, nil))
		info := cluster.NodeInfo{
			ID: endpoint.Peer.ID, Address: endpoint.Peer.Address, Roles: []config.Role{config.RoleStorage},
		}
		volume.nodes[info.ID], volume.disks, volume.stores = membership.RestoreState{Info: info}, append(volume.disks,
			disk), append(volume.stores, store)
	}
	for number, role := range volume.code.ListRoles(profile) {
		peer := volume.nodes[topology.NodeID(volume.code.GetSlot(role)+1)].Info.GetPeer()
		volume.shards = append(volume.shards,
			storage.Location{Shard: shard.ID{Volume: packedVolume, Number: uint32(number), Role: role}, Peer: peer})
	}
	return volume
}

// testMember is an extent's key and bytes.
type testMember struct {
	key     string
	content []byte
}

func (volume *testVolume) newMembers(memberCount int, length int64) (members []testMember) {
	for range memberCount {
		volume.keyCount++
		member := testMember{fmt.Sprintf("%040d", volume.keyCount), make([]byte, length)}
		_, _ = volume.random.Read(member.content)
		members = append(members, member)
	}
	return members
}

// encodeRow returns the index of a row at block, and its bytes without the padding.
func (volume *testVolume) encodeRow(members []testMember, block int64) (shard.RowIndex, []byte) {
	var entries []shard.Member
	var contents []byte
	for _, member := range members {
		entries = append(entries, shard.Member{
			Key: []byte(member.key), Length: int64(len(member.content)),
			Checksum: shard.ComputeMemberChecksum(member.content),
		})
		contents = append(contents, member.content...)
	}
	index, err := shard.PlanMovedRow(entries, volume.code.DataSlots, testChunkSize)
	require.NoError(volume.t, err)
	return index, append(index.Encode(packedVolume, block), contents...)
}

// appendRow returns the extents of members.
func (volume *testVolume) appendRow(members []testMember) []shard.Extent {
	return volume.appendBytes(volume.encodeRow(members, volume.nextBlock))
}

func (volume *testVolume) appendBytes(index shard.RowIndex, data []byte) []shard.Extent {
	chunks, ranges := shard.AllocateBuffers(index.Shape.UsedSlots, index.Shape.ChunkBlocks), shard.NewRanges(
		volume.nextBlock, index.Shape.ChunkBlocks)
	for _, chunk := range chunks {
		clear(chunk)
		data = data[copy(chunk.GetPayload(), data):]
	}
	writes, _ := storage.EncodeRow(volume.shards, ranges, chunks)
	for peer, write := range writes {
		require.NoError(volume.t,
			shardclient.New(volume.client).WriteShards(volume.ctx, peer, write.Shards, ranges, write.Buffers))
	}
	volume.nextBlock += index.Shape.ChunkBlocks
	return index.GetExtents(packedVolume, ranges[0].Start, shard.ComputeRowDigest(chunks))
}

// punchBlock punches one block from all shards of slots.
func (volume *testVolume) punchBlock(block int64, slots ...int) {
	for _, location := range volume.shards {
		if slot := volume.code.GetSlot(location.Shard.Role); slices.Contains(slots, slot) {
			require.NoError(volume.t, volume.stores[slot].Punch(volume.ctx, location.Shard, shard.NewRanges(block, 1)))
		}
	}
}

// searchCopies seeks members as extents of records format 1, which have no digest, unless adjust changes them.
func (volume *testVolume) searchCopies(
	members []testMember, adjust func(*soughtExtent), missingSlots ...int,
) (copies []shard.Extent, err error) {
	nodes := nodeSet{}
	for id, node := range volume.nodes {
		if !slices.Contains(missingSlots, int(id)-1) {
			nodes[id] = node
		}
	}
	found, err := newSurvey(volume.ctx, volume.client, nodes)
	require.NoError(volume.t, err)
	search := &copySearch{
		survey: found, dataSlots: volume.code.DataSlots, sought: newScratchTable[*soughtExtent](volume.scratch),
	}
	for _, member := range members {
		sought := &soughtExtent{extent: shard.Extent{Length: int64(len(member.content))}, tolerance: -1}
		if adjust != nil {
			adjust(sought)
		}
		require.NoError(volume.t, search.sought.putEntry([]byte(member.key), sought))
	}
	err = search.searchVolumes(volume.ctx, map[shard.VolumeID]shard.Ranges{packedVolume: nil})
	for _, member := range members {
		sought, _, err := search.sought.getEntry([]byte(member.key))
		require.NoError(volume.t, err)
		copies = append(copies, sought.copyExtent)
	}
	return copies, err
}

// requireCopies expects the zero extent for a member without a copy.
func (volume *testVolume) requireCopies(members []testMember, expected []shard.Extent, missingSlots ...int) {
	volume.t.Helper()
	copies, err := volume.searchCopies(members, nil, missingSlots...)
	require.NoError(volume.t, err)
	require.Equal(volume.t, expected, copies, "without slots %v", missingSlots)
}

func TestCopiesAreFoundWithoutAnyThreeNodes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, basis := range []erasure.Basis{erasure.Nested, erasure.Separate} {
		for _, profile := range []erasure.Profile{narrowProfile, wideProfile} {
			t.Run(string(basis)+"/"+profile.String(), func(t *testing.T) {
				t.Parallel()
				volume := newTestVolume(t, basis, profile)
				// The rows use 1 to 12 data slots. The last but one has an index of several chunks, and the last a
				// large member.
				var rows [][]testMember
				for memberCount := 1; memberCount <= 13; memberCount++ {
					rows = append(rows, volume.newMembers(memberCount, testChunkSize-100))
				}
				rows = append(rows, volume.newMembers(300, 10), volume.newMembers(1, 12*testChunkSize))
				var extents []shard.Extent
				for _, members := range rows {
					extents = append(extents, volume.appendRow(members)...)
				}
				for _, missingSlots := range [][]int{
					nil, {0}, {0, 1, 2}, {0, 12, 13}, {0, 6, 14}, {0, 10, 11}, {12, 13, 14},
				} {
					volume.requireCopies(slices.Concat(rows...), extents, missingSlots...)
				}
			})
		}
	}
}

func TestTornRowHidesNoOtherRow(t *testing.T) {
	volume := newTestVolume(t, erasure.Nested, wideProfile)
	var members []testMember
	var expected []shard.Extent
	// Each torn row lacks one of its blocks in 4 slots, and an intact row follows it.
	for _, slots := range [][]int{{0, 1, 2, 3}, {0, 12, 13, 14}, {6, 7, 8, 9}} {
		for offset := range int64(3) {
			torn, intact := volume.newMembers(12, testChunkSize), volume.newMembers(2, 100)
			volume.punchBlock(volume.appendRow(torn)[0].Block+offset, slots...)
			members = slices.Concat(members, torn, intact)
			expected = slices.Concat(expected, make([]shard.Extent, len(torn)), volume.appendRow(intact))
		}
	}
	volume.requireCopies(members, expected)
}

func TestMostRedundantCopyIsChosen(t *testing.T) {
	volume := newTestVolume(t, erasure.Nested, wideProfile)
	members := volume.newMembers(12, testChunkSize)
	volume.appendRow(members)
	later, latest := volume.appendRow(members), volume.appendRow(members)
	volume.punchBlock(latest[0].Block+1, 5)
	volume.requireCopies(members, later)

	// A row whose blocks are allocated may still be undecodable.
	for slot := 1; slot <= 4; slot++ {
		path := filepath.Join(shardDirectory, shardstore.GetFileName(volume.shards[slot].Shard))
		require.NoError(t, volume.disks[slot].CorruptByte(path, shardstore.GetBlockOffset(later[0].Block+2)))
		require.NoError(t, volume.disks[slot].CorruptByte(path, shardstore.GetBlockOffset(2)))
	}
	volume.requireCopies(members, latest)
	copies, err := volume.searchCopies(members, func(sought *soughtExtent) { sought.tolerance = 2 })
	require.NoError(t, err)
	require.Equal(t, make([]shard.Extent, len(members)), copies, "the copy is no better than the extent's own row")
}

func TestCopyWithOtherBytesIsRefused(t *testing.T) {
	volume := newTestVolume(t, erasure.Nested, wideProfile)
	members := volume.newMembers(3, 1000)
	index, data := volume.encodeRow(members, 0)
	data[index.Members[1].Offset] ^= 1
	extents := volume.appendBytes(index, data)
	volume.requireCopies(members, []shard.Extent{extents[0], {}, extents[2]})

	copies, err := volume.searchCopies(members, func(sought *soughtExtent) { sought.extent = extents[0] })
	require.NoError(t, err)
	require.Equal(t, []shard.Extent{extents[0], {}, {}}, copies,
		"only the first member has the checksum that the backup expects")
}

// A builder keeps a false index out of data slot 0. This one is in slot 1, and the other slots are zeros, so the first
// parity has it too.
func TestIndexWithinAnObjectIsIgnored(t *testing.T) {
	volume := newTestVolume(t, erasure.Nested, wideProfile)
	victim := volume.newMembers(1, 100)
	_, falseRow := volume.encodeRow([]testMember{{victim[0].key, make([]byte, 100)}}, 1)
	carrier := []testMember{{"carrier", make([]byte, 12*testChunkSize)}}
	index, _ := volume.encodeRow(carrier, 0)
	copy(carrier[0].content[index.Shape.GetChunkSize()+shard.BlockSize-index.Members[0].Offset:], falseRow)
	volume.appendRow(carrier)
	allSlots := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}
	volume.punchBlock(0, allSlots...)
	for _, missingSlots := range [][]int{nil, {0}, allSlots[:12], slices.Delete(slices.Clone(allSlots), 12, 13)} {
		volume.requireCopies(victim, []shard.Extent{{}}, missingSlots...)
	}
}

func TestIndexOfUnknownFormatFailsTheSearch(t *testing.T) {
	volume := newTestVolume(t, erasure.Nested, wideProfile)
	members := volume.newMembers(1, 100)
	index, data := volume.encodeRow(members, 0)
	const formatOffset = 20
	data[formatOffset]++
	volume.appendBytes(index, data)
	_, err := volume.searchCopies(members, nil)
	require.ErrorIs(t, err, errkind.Invalid)
	require.ErrorContains(t, err, "format 2")
}

func TestProfileIsInferredFromFiles(t *testing.T) {
	for _, basis := range []erasure.Basis{erasure.Nested, erasure.Separate} {
		code := erasure.Code{DataSlots: 12, ParitySlots: 3, Basis: basis}
		listFiles := func(profiles ...erasure.Profile) (files []shardFile) {
			for _, profile := range profiles {
				for _, role := range code.ListRoles(profile) {
					files = append(files, shardFile{role: role})
				}
			}
			return files
		}
		lowProfile := erasure.Profile{DataCount: 12, ParityCount: 2}
		require.Equal(t, wideProfile, inferProfile(code, listFiles(wideProfile), wideProfile, 15))
		require.Equal(t, narrowProfile, inferProfile(code, listFiles(wideProfile), narrowProfile, 15))
		require.Equal(t, narrowProfile, inferProfile(code, listFiles(narrowProfile, wideProfile), wideProfile, 15))
		require.Equal(t, wideProfile, inferProfile(code, listFiles(lowProfile), wideProfile, 15),
			"the node of the third parity may be missing")
		require.Equal(t, wideProfile, inferProfile(code, listFiles(wideProfile), lowProfile, 15))
		require.Equal(t, narrowProfile, inferProfile(code, listFiles(wideProfile)[:1], wideProfile, 14))
	}
}

func TestShardsAreInferredFromFiles(t *testing.T) {
	const placeholder = 99
	settings := metadata.NewDefaultSettings()
	volume := volumemeta.NewRecoveredVolume(packedVolume, settings.Code, 1)
	volume.Profile = narrowProfile
	firstNumber := volume.ShardCount
	data, whole, half := erasure.NewDataRole, erasure.NewParityRole(0, 0, 12), erasure.NewParityRole(0, 6, 12)
	// Slot 0 has been repaired, the repair of slot 1 is unfinished, and the two shards of a parity slot are on
	// different nodes.
	files := []shardFile{
		{1, 0, data(0)}, {21, 20, data(0)}, {2, 1, data(1)}, {22, 21, data(1)}, {13, 13, half}, {23, 22, whole},
	}
	inferShards(&volume, files, []*foundRow{{holders: []bool{true, true, true, false, true, true}}}, placeholder)
	require.Equal(t, []topology.NodeID{21, 2, 99, 99, 99, 99, 99, 99, 99, 99, 99, 99, 23, 99, 99},
		volume.ListSlotNodes())
	numbers := map[uint32]bool{}
	for _, entry := range volume.ListAllShards() {
		numbers[entry.Number] = true
		require.Less(t, entry.Number, volume.ShardCount)
		require.Equal(t, entry.Number < firstNumber,
			slices.Contains(files, shardFile{entry.Node, entry.Number, entry.Role}))
	}
	require.Len(t, numbers, 18+3)
	require.Len(t, volume.Retiring, 3)
}

func TestNarrowCopyWithoutFirstChunkReplacesLessRedundantRow(t *testing.T) {
	volume := newTestVolume(t, erasure.Nested, wideProfile)
	members := volume.newMembers(1, 100)
	expected := volume.appendRow(members)
	copies, err := volume.searchCopies(members, func(sought *soughtExtent) { sought.tolerance = 0 }, 0)
	require.NoError(t, err)
	require.Equal(t, expected, copies)
}

func TestCopiesAreFoundInFilesThatStoreZerosAsHoles(t *testing.T) {
	volume := newTestVolume(t, erasure.Nested, wideProfile)
	members := []testMember{{"zeros", make([]byte, 12*testChunkSize)}}
	expected := volume.appendRow(members)
	for slot := 1; slot <= 6; slot++ {
		directory, err := volume.disks[slot].OpenDirectory(shardDirectory)
		require.NoError(t, err)
		file, err := directory.OpenFile(shardstore.GetFileName(volume.shards[slot].Shard), shardstore.OpenExisting)
		require.NoError(t, err)
		require.NoError(t, file.PunchHole(shardstore.GetBlockOffset(0), volume.nextBlock*shard.BlockSize))
	}
	volume.requireCopies(members, expected)
	volume.requireCopies(members, expected, 0, 12, 13)
}

func TestOnlyPunchedBlocksAreEvidenceOfALostRow(t *testing.T) {
	// Each key has one character for each of the 4 shards of a row: punched, on a missing node, with a device error, or
	// stored as a hole.
	for states, isExpectedLost := range map[string]bool{
		"....": true, "???.": true, "???e": false, "..?e": true, "ssss": false, ".sss": false,
	} {
		volume := &volumemeta.Volume{
			ID: shard.NewVolumeID(1, 1), Code: metadata.NewDefaultSettings().Code, Profile: wideProfile,
		}
		s := &tabletSurvey{
			survey:  &survey{nodes: nodeSet{}, files: map[shard.VolumeID][]shardFile{}},
			volumes: map[shard.VolumeID]*volumemeta.Volume{volume.ID: volume},
			inspectVolume: func(shard.VolumeID) ([]shard.Ranges, error) {
				return make([]shard.Ranges, len(states)), nil
			},
			verifyBlock: func(file storage.Location, _ int64) (bool, error) {
				return states[file.Shard.Number] == 's', nil
			},
			impairedRows: newScratchTable[impairedRow](newTestScratchDatabase(t)),
		}
		for _, role := range volume.Code.ListRoles(wideProfile) {
			if !role.IsStored(1) {
				continue
			}
			entry := volumemeta.Shard{
				Number: uint32(len(volume.Shards)), Role: role, Node: topology.NodeID(len(volume.Shards) + 1),
			}
			volume.Shards = append(volume.Shards, entry)
			if states[entry.Number] != '?' {
				s.nodes[entry.Node] = membership.RestoreState{}
				s.addFiles(entry.Node, []shard.ID{volume.GetShardID(entry)})
			}
			if states[entry.Number] == 'e' {
				s.unreadableFiles.Store(volume.GetShardID(entry), struct{}{})
			}
		}
		isLost, err := s.IsRowLost(volume.ID, shard.Range{Count: 1}, 1)
		require.NoError(t, err)
		require.Equal(t, isExpectedLost, isLost, states)
		_, isImpaired, err := s.impairedRows.getEntry(encodeRowAddress(volumemeta.RowAddress{Volume: volume.ID}))
		require.NoError(t, err)
		require.True(t, isImpaired, "a moved copy is sought for %s", states)
	}
}

// forgeBlocks returns the contents of data slots 0 to 5 at block. Their XOR, tags included, is a valid block of slot 0
// that starts with prefix. Slots 2 and 3 are equal, as are 4 and 5, so a birthday search over the two pairs matches the
// 32-bit hash.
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

// appendForgery writes a valid 6+3 row of one object, and punches its first block, and its second block in
// punchedSlots. The first parity of that second block then decodes, with a used slot count of 1, to the index of
// members after edit.
func (volume *testVolume) appendForgery(members []testMember, edit func(index []byte), punchedSlots []int) {
	block := volume.nextBlock + 1
	_, forged := volume.encodeRow(members, block)
	edit(forged)
	carrier := []testMember{{"carrier", make([]byte, 12*testChunkSize-1000)}}
	index, _ := volume.encodeRow(carrier, 0)
	for slot, payload := range forgeBlocks(forged, block) {
		copy(carrier[0].content[int64(slot)*index.Shape.GetChunkSize()+shard.BlockSize-index.Members[0].Offset:],
			payload)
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
