package storage_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

const (
	dataSlots   = 12
	paritySlots = 3
	slotCount   = dataSlots + paritySlots
	// Node i holds slot i. The nodes from slotCount on are spares.
	nodeCount      = slotCount + 3
	gatewayID      = 1000
	shardDirectory = "shards"
)

var (
	narrowProfile = erasure.Profile{DataCount: 6, ParityCount: paritySlots}
	wideProfile   = erasure.Profile{DataCount: 12, ParityCount: paritySlots}
)

type testNode struct {
	*rpctest.Endpoint
	disk    *memfs.FileSystem
	store   *shardstore.Store
	service *storage.Service
}

type testRow struct {
	blocks shard.Range
	// chunks has one buffer per used slot.
	chunks []shard.Buffer
}

func (row testRow) encodeChunk(role erasure.Role) shard.Buffer {
	chunk := make(shard.Buffer, shard.GetBufferSize(row.blocks.Count))
	erasure.Encode([]erasure.Role{role}, shard.GetByteSlices(row.chunks), [][]byte{chunk})
	return chunk
}

// testVolume is one volume on real storage services, and the rows that it must hold.
type testVolume struct {
	t           *testing.T
	ctx         context.Context
	credentials *rpc.Credentials
	gateway     *rpctest.Endpoint
	client      *storage.Client
	nodes       []*testNode
	code        erasure.Code
	random      *rand.ChaCha8
	// shards is the committed layout.
	shards      []shard.ID
	nodeIndexes map[shard.ID]int
	rows        []testRow
	nextBlock   int64
}

var volumeID = shard.NewVolumeID(1, 1)

func newVolume(t *testing.T, basis erasure.Basis, profile erasure.Profile) *testVolume {
	volume := &testVolume{
		t: t, ctx: qos.WithClass(t.Context(), qos.ClassClient), credentials: rpctest.NewCredentials(t), random: rand.NewChaCha8([32]byte{}),
		code: erasure.Code{DataSlots: dataSlots, ParitySlots: paritySlots, Basis: basis}, nodeIndexes: map[shard.ID]int{},
	}
	volume.gateway = rpctest.StartEndpoint(t, volume.credentials, topology.Peer{ID: gatewayID})
	volume.client = storage.NewClient(volume.gateway.Client)
	for index := range nodeCount {
		volume.nodes = append(volume.nodes, volume.startNode(index, memfs.New()))
	}
	volume.shards, _ = volume.planLayout(profile)
	return volume
}

// runLayouts runs test on an empty volume of each basis and profile.
func runLayouts(t *testing.T, test func(t *testing.T, volume *testVolume, otherProfile erasure.Profile)) {
	for _, basis := range []erasure.Basis{erasure.Nested, erasure.Separate} {
		for profile, otherProfile := range map[erasure.Profile]erasure.Profile{narrowProfile: wideProfile, wideProfile: narrowProfile} {
			t.Run(string(basis)+"/"+profile.String(), func(t *testing.T) {
				t.Parallel()
				test(t, newVolume(t, basis, profile), otherProfile)
			})
		}
	}
}

func openStore(t *testing.T, disk *memfs.FileSystem) *shardstore.Store {
	store, err := shardstore.Open(shardstore.Options{Directory: shardDirectory, FileSystem: disk})
	require.NoError(t, err)
	return store
}

func (volume *testVolume) startNode(index int, disk *memfs.FileSystem) *testNode {
	endpoint := rpctest.StartEndpoint(volume.t, volume.credentials, topology.Peer{ID: topology.NodeID(index + 1)})
	node := &testNode{Endpoint: endpoint, disk: disk, store: openStore(volume.t, disk)}
	node.service = storage.RegisterService(endpoint.Server, endpoint.Client, endpoint.Peer.ID, node.store,
		storage.NewLineageGuard(storage.Lineage{}, func(storage.Lineage) error { return nil }))
	return node
}

func (volume *testVolume) restartNode(index int) {
	node := volume.nodes[index]
	node.Close()
	_ = node.store.Close()
	volume.nodes[index] = volume.startNode(index, node.disk)
}

func (volume *testVolume) getNode(id shard.ID) *testNode { return volume.nodes[volume.nodeIndexes[id]] }

func (volume *testVolume) allocateShard(role erasure.Role, nodeIndex int) shard.ID {
	id := shard.ID{Volume: volumeID, Number: uint32(len(volume.nodeIndexes)), Role: role}
	volume.nodeIndexes[id] = nodeIndex
	return id
}

// planLayout returns the shards of profile, and those among them that are not in the committed layout.
func (volume *testVolume) planLayout(profile erasure.Profile) (layout, pending []shard.ID) {
	for _, role := range volume.code.ListRoles(profile) {
		if index := slices.IndexFunc(volume.shards, func(id shard.ID) bool { return id.Role == role }); index >= 0 {
			layout = append(layout, volume.shards[index])
			continue
		}
		id := volume.allocateShard(role, volume.code.GetSlot(role))
		layout, pending = append(layout, id), append(pending, id)
	}
	return layout, pending
}

func (volume *testVolume) listShardsOn(nodeIndexes ...int) []shard.ID {
	return slices.DeleteFunc(slices.Clone(volume.shards), func(id shard.ID) bool { return !slices.Contains(nodeIndexes, volume.nodeIndexes[id]) })
}

func (volume *testVolume) locateShard(id shard.ID) storage.Location {
	return storage.Location{Shard: id, Peer: volume.getNode(id).Peer}
}

// locateShards gives failedNodes the address of the gateway, which refuses calls for another node ID.
func (volume *testVolume) locateShards(ids []shard.ID, failedNodes ...int) (locations []storage.Location) {
	for _, id := range ids {
		location := volume.locateShard(id)
		if slices.Contains(failedNodes, volume.nodeIndexes[id]) {
			location.Peer.Address = volume.gateway.Peer.Address
		}
		locations = append(locations, location)
	}
	return locations
}

// appendRow writes a row of length random bytes to the committed layout.
func (volume *testVolume) appendRow(length int64) testRow {
	shape := shard.GetRowShape(length, dataSlots)
	row := testRow{blocks: shard.Range{Start: volume.nextBlock, Count: shape.ChunkBlocks}}
	for slot := range shape.UsedSlots {
		chunk := make(shard.Buffer, shard.GetBufferSize(shape.ChunkBlocks))
		byteCount, _ := volume.random.Read(chunk[:min(length, shape.ChunkBlocks*shard.BlockSize)])
		chunk.SetDataTags(volumeID, erasure.NewDataRole(slot), shard.Ranges{row.blocks})
		row.chunks, length = append(row.chunks, chunk), length-int64(byteCount)
	}
	var writes errgroup.Group
	for index, node := range volume.nodes {
		ids := slices.DeleteFunc(volume.listShardsOn(index), func(id shard.ID) bool { return !id.Role.IsStored(shape.UsedSlots) })
		var buffers []shard.Buffer
		for _, id := range ids {
			buffers = append(buffers, row.encodeChunk(id.Role))
		}
		if len(ids) > 0 {
			writes.Go(func() error {
				return volume.client.WriteShards(volume.ctx, node.Peer, ids, shard.Ranges{row.blocks}, buffers)
			})
		}
	}
	require.NoError(volume.t, writes.Wait())
	volume.rows, volume.nextBlock = append(volume.rows, row), row.blocks.GetEnd()
	return row
}

func (volume *testVolume) appendFullRow(chunkBlocks int64) testRow {
	return volume.appendRow(dataSlots * chunkBlocks * shard.BlockSize)
}

func (volume *testVolume) newBuildRequest(targets []shard.ID, failedNodes ...int) storage.BuildRequest {
	request := storage.BuildRequest{
		Class: qos.ClassConversion, Sources: volume.locateShards(volume.shards, failedNodes...), Targets: volume.locateShards(targets),
		Rows: map[int]shard.Ranges{},
	}
	for _, row := range volume.rows {
		request.Rows[len(row.chunks)] = request.Rows[len(row.chunks)].AppendRange(row.blocks)
	}
	return request
}

func (volume *testVolume) buildShards(targets []shard.ID, failedNodes ...int) (storage.BuildReport, error) {
	return storage.BuildShards(volume.t.Context(), volume.client, volume.newBuildRequest(targets, failedNodes...))
}

// commitLayout replaces the committed layout and deletes the shards that it no longer lists.
func (volume *testVolume) commitLayout(layout []shard.ID) {
	for _, id := range volume.shards {
		if !slices.Contains(layout, id) {
			require.NoError(volume.t, volume.client.DeleteShard(volume.ctx, volume.locateShard(id)))
		}
	}
	volume.shards = layout
}

func (volume *testVolume) listStoredRanges(role erasure.Role) (ranges shard.Ranges) {
	for _, row := range volume.rows {
		if role.IsStored(len(row.chunks)) {
			ranges = ranges.AppendRange(row.blocks)
		}
	}
	return ranges
}

// requireDurable checks that a power loss would leave exactly the directly encoded chunks in each shard.
func (volume *testVolume) requireDurable(ids []shard.ID) {
	volume.t.Helper()
	for _, id := range ids {
		store := openStore(volume.t, volume.getNode(id).disk.Clone())
		allocated, err := store.ListAllocatedRanges(id)
		require.NoError(volume.t, err)
		require.Equal(volume.t, volume.listStoredRanges(id.Role), allocated, "blocks of shard %s", id)
		for _, row := range volume.rows {
			if id.Role.IsStored(len(row.chunks)) {
				stored := make(shard.Buffer, shard.GetBufferSize(row.blocks.Count))
				require.NoError(volume.t, store.Read(volume.ctx, id, shard.Ranges{row.blocks}, stored))
				require.True(volume.t, bytes.Equal(row.encodeChunk(id.Role), stored), "shard %s differs in the row at block %d", id, row.blocks.Start)
			}
		}
		require.NoError(volume.t, store.Close())
	}
}

// readRow reads the given slots, or else all used slots, with a client that suspects no node. It fails the
// test if the read succeeds with wrong bytes.
func (volume *testVolume) readRow(row testRow, sources []storage.Location, slots ...int) (corrupt []shard.ID, err error) {
	volume.t.Helper()
	if len(slots) == 0 {
		slots = listIndexes(len(row.chunks))
	}
	buffers, err := storage.NewClient(volume.gateway.Client).ReadData(volume.ctx, storage.DataRequest{
		Sources: sources, Slots: slots, UsedSlots: len(row.chunks), Blocks: row.blocks,
		ReportCorrupt: func(id shard.ID) {
			if !slices.Contains(corrupt, id) {
				corrupt = append(corrupt, id)
			}
		},
	})
	if err != nil {
		return corrupt, err
	}
	defer shard.ReleaseBuffers(buffers...)
	for index, slot := range slots {
		require.True(volume.t, bytes.Equal(row.chunks[slot], buffers[index]), "slot %d differs in the row at block %d", slot, row.blocks.Start)
	}
	return corrupt, nil
}

func (volume *testVolume) requireReadable(sources []storage.Location) {
	volume.t.Helper()
	for _, row := range volume.rows {
		corrupt, err := volume.readRow(row, sources)
		require.NoError(volume.t, err)
		require.Empty(volume.t, corrupt)
	}
}

func (volume *testVolume) corruptBlock(id shard.ID, blockIndex int64) {
	path := filepath.Join(shardDirectory, shardstore.GetFileName(id))
	require.NoError(volume.t, volume.getNode(id).disk.CorruptByte(path, shardstore.GetBlockOffset(blockIndex)+100))
}

// falsifyParity adds an error that leaves the linear digest unchanged, so that only the data can reveal it.
func (volume *testVolume) falsifyParity(nodeIndex int, row testRow, position int) {
	volume.rewriteParity(nodeIndex, row, position, func(block []byte) {
		difference := byte(volume.random.Uint64()%255 + 1)
		block[0] ^= difference
		block[8] ^= difference
	})
}

// rewriteParity changes one block of row in the parity shards of a node, and leaves their checksums valid.
func (volume *testVolume) rewriteParity(nodeIndex int, row testRow, position int, changeBlock func([]byte)) {
	for _, id := range volume.listShardsOn(nodeIndex) {
		ranges, chunk := shard.Ranges{row.blocks}, make(shard.Buffer, shard.GetBufferSize(row.blocks.Count))
		require.NoError(volume.t, volume.getNode(id).store.Read(volume.ctx, id, ranges, chunk))
		changeBlock(chunk.GetBlock(position))
		require.NoError(volume.t, volume.getNode(id).store.Punch(volume.ctx, id, ranges))
		require.NoError(volume.t, volume.getNode(id).store.Write(volume.ctx, id, ranges, chunk))
	}
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}
