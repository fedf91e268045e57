// Package storagetest runs one volume on real storage services with disks in memory, for the tests of client and
// service.
package storagetest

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
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/shardservice"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

const (
	DataSlots   = 12
	ParitySlots = 3
	SlotCount   = DataSlots + ParitySlots
	// Node i holds slot i. The nodes from SlotCount on are spares.
	nodeCount      = SlotCount + 3
	GatewayID      = 1000
	ShardDirectory = "shards"
)

var (
	NarrowProfile = erasure.Profile{DataCount: 6, ParityCount: ParitySlots}
	WideProfile   = erasure.Profile{DataCount: 12, ParityCount: ParitySlots}
)

type Node struct {
	*rpctest.Endpoint
	Disk    *memfs.FileSystem
	Store   *shardstore.Store
	Service *shardservice.Service
}

type Row struct {
	Blocks shard.Range
	// Chunks has one buffer per used slot.
	Chunks []shard.Buffer
}

func (row Row) EncodeChunk(role erasure.Role) shard.Buffer {
	chunk := make(shard.Buffer, shard.GetBufferSize(row.Blocks.Count))
	erasure.Encode([]erasure.Role{role}, shard.GetByteSlices(row.Chunks), [][]byte{chunk})
	return chunk
}

// Volume is one volume on real storage services, and the rows that it must hold.
type Volume struct {
	T           *testing.T
	Context     context.Context
	Credentials *rpc.Credentials
	Gateway     *rpctest.Endpoint
	Client      *shardclient.Client
	Nodes       []*Node
	Code        erasure.Code
	Random      *rand.ChaCha8
	// Shards is the committed layout.
	Shards      []shard.ID
	NodeIndexes map[shard.ID]int
	Rows        []Row
	NextBlock   int64
}

var VolumeID = shard.NewVolumeID(1, 1)

func NewVolume(t *testing.T, basis erasure.Basis, profile erasure.Profile) *Volume {
	volume := &Volume{
		T:           t,
		Context:     qos.WithClass(t.Context(), qos.ClassClient),
		Credentials: rpctest.NewCredentials(t),
		Random:      rand.NewChaCha8([32]byte{}),
		Code:        erasure.Code{DataSlots: DataSlots, ParitySlots: ParitySlots, Basis: basis},
		NodeIndexes: map[shard.ID]int{},
	}
	volume.Gateway = rpctest.StartEndpoint(t, volume.Credentials, topology.Peer{ID: GatewayID})
	volume.Client = shardclient.New(volume.Gateway.Client)
	for index := range nodeCount {
		volume.Nodes = append(volume.Nodes, volume.startNode(index, memfs.New()))
	}
	volume.Shards, _ = volume.PlanLayout(profile)
	return volume
}

// RunLayouts runs test on an empty volume of each basis and profile.
func RunLayouts(t *testing.T, test func(t *testing.T, volume *Volume, otherProfile erasure.Profile)) {
	for _, basis := range []erasure.Basis{erasure.Nested, erasure.Separate} {
		for profile, otherProfile := range map[erasure.Profile]erasure.Profile{NarrowProfile: WideProfile, WideProfile: NarrowProfile} {
			t.Run(string(basis)+"/"+profile.String(), func(t *testing.T) {
				t.Parallel()
				test(t, NewVolume(t, basis, profile), otherProfile)
			})
		}
	}
}

func openStore(t *testing.T, disk *memfs.FileSystem) *shardstore.Store {
	store, err := shardstore.Open(shardstore.Options{Directory: ShardDirectory, FileSystem: disk})
	require.NoError(t, err)
	return store
}

func (volume *Volume) startNode(index int, disk *memfs.FileSystem) *Node {
	endpoint := rpctest.StartEndpoint(volume.T, volume.Credentials, topology.Peer{ID: topology.NodeID(index + 1)})
	node := &Node{Endpoint: endpoint, Disk: disk, Store: openStore(volume.T, disk)}
	node.Service = shardservice.Register(endpoint.Server, endpoint.Client, endpoint.Peer.ID, node.Store,
		shardservice.NewLineageGuard(storage.Lineage{}, func(storage.Lineage) error { return nil }))
	return node
}

func (volume *Volume) RestartNode(index int) {
	node := volume.Nodes[index]
	node.Close()
	_ = node.Store.Close()
	volume.Nodes[index] = volume.startNode(index, node.Disk)
}

func (volume *Volume) GetNode(id shard.ID) *Node { return volume.Nodes[volume.NodeIndexes[id]] }

func (volume *Volume) AllocateShard(role erasure.Role, nodeIndex int) shard.ID {
	id := shard.ID{Volume: VolumeID, Number: uint32(len(volume.NodeIndexes)), Role: role}
	volume.NodeIndexes[id] = nodeIndex
	return id
}

// PlanLayout returns the shards of profile, and those among them that are not in the committed layout.
func (volume *Volume) PlanLayout(profile erasure.Profile) (layout, pending []shard.ID) {
	for _, role := range volume.Code.ListRoles(profile) {
		if index := slices.IndexFunc(volume.Shards, func(id shard.ID) bool { return id.Role == role }); index >= 0 {
			layout = append(layout, volume.Shards[index])
			continue
		}
		id := volume.AllocateShard(role, volume.Code.GetSlot(role))
		layout, pending = append(layout, id), append(pending, id)
	}
	return layout, pending
}

func (volume *Volume) ListShardsOn(nodeIndexes ...int) []shard.ID {
	return slices.DeleteFunc(
		slices.Clone(volume.Shards),
		func(id shard.ID) bool { return !slices.Contains(nodeIndexes, volume.NodeIndexes[id]) },
	)
}

func (volume *Volume) LocateShard(id shard.ID) storage.Location {
	return storage.Location{Shard: id, Peer: volume.GetNode(id).Peer}
}

// LocateShards gives failedNodes the address of the gateway, which refuses calls for another node ID.
func (volume *Volume) LocateShards(ids []shard.ID, failedNodes ...int) (locations []storage.Location) {
	for _, id := range ids {
		location := volume.LocateShard(id)
		if slices.Contains(failedNodes, volume.NodeIndexes[id]) {
			location.Peer.Address = volume.Gateway.Peer.Address
		}
		locations = append(locations, location)
	}
	return locations
}

// AppendRow writes a row of length random bytes to the committed layout.
func (volume *Volume) AppendRow(length int64) Row {
	shape := shard.GetRowShape(length, DataSlots)
	row := Row{Blocks: shard.Range{Start: volume.NextBlock, Count: shape.ChunkBlocks}}
	for slot := range shape.UsedSlots {
		chunk := make(shard.Buffer, shard.GetBufferSize(shape.ChunkBlocks))
		byteCount, _ := volume.Random.Read(chunk[:min(length, shape.ChunkBlocks*shard.BlockSize)])
		chunk.SetDataTags(VolumeID, erasure.NewDataRole(slot), shard.Ranges{row.Blocks})
		row.Chunks, length = append(row.Chunks, chunk), length-int64(byteCount)
	}
	var writes errgroup.Group
	for index, node := range volume.Nodes {
		ids := slices.DeleteFunc(
			volume.ListShardsOn(index),
			func(id shard.ID) bool { return !id.Role.IsStored(shape.UsedSlots) },
		)
		var buffers []shard.Buffer
		for _, id := range ids {
			buffers = append(buffers, row.EncodeChunk(id.Role))
		}
		if len(ids) > 0 {
			writes.Go(func() error {
				return volume.Client.WriteShards(volume.Context, node.Peer, ids, shard.Ranges{row.Blocks}, buffers)
			})
		}
	}
	require.NoError(volume.T, writes.Wait())
	volume.Rows, volume.NextBlock = append(volume.Rows, row), row.Blocks.GetEnd()
	return row
}

func (volume *Volume) AppendFullRow(chunkBlocks int64) Row {
	return volume.AppendRow(DataSlots * chunkBlocks * shard.BlockSize)
}

func (volume *Volume) NewBuildRequest(targets []shard.ID, failedNodes ...int) BuildRequest {
	request := BuildRequest{
		Class:   qos.ClassConversion,
		Sources: volume.LocateShards(volume.Shards, failedNodes...),
		Targets: volume.LocateShards(targets),
		Rows:    map[int]shard.Ranges{},
	}
	for _, row := range volume.Rows {
		request.Rows[len(row.Chunks)] = request.Rows[len(row.Chunks)].AppendRange(row.Blocks)
	}
	return request
}

func (volume *Volume) BuildShards(targets []shard.ID, failedNodes ...int) (BuildReport, error) {
	return BuildShards(volume.T.Context(), volume.Client, volume.NewBuildRequest(targets, failedNodes...))
}

// CommitLayout replaces the committed layout and deletes the shards that it no longer lists.
func (volume *Volume) CommitLayout(layout []shard.ID) {
	for _, id := range volume.Shards {
		if !slices.Contains(layout, id) {
			require.NoError(volume.T, volume.Client.DeleteShard(volume.Context, volume.LocateShard(id)))
		}
	}
	volume.Shards = layout
}

func (volume *Volume) ListStoredRanges(role erasure.Role) (ranges shard.Ranges) {
	for _, row := range volume.Rows {
		if role.IsStored(len(row.Chunks)) {
			ranges = ranges.AppendRange(row.Blocks)
		}
	}
	return ranges
}

// RequireDurable checks that a power loss would leave exactly the directly encoded chunks in each shard.
func (volume *Volume) RequireDurable(ids []shard.ID) {
	volume.T.Helper()
	for _, id := range ids {
		store := openStore(volume.T, volume.GetNode(id).Disk.Clone())
		allocated, err := store.ListAllocatedRanges(id)
		require.NoError(volume.T, err)
		require.Equal(volume.T, volume.ListStoredRanges(id.Role), allocated, "blocks of shard %s", id)
		for _, row := range volume.Rows {
			if id.Role.IsStored(len(row.Chunks)) {
				stored := make(shard.Buffer, shard.GetBufferSize(row.Blocks.Count))
				require.NoError(volume.T, store.Read(volume.Context, id, shard.Ranges{row.Blocks}, stored))
				require.True(
					volume.T,
					bytes.Equal(row.EncodeChunk(id.Role), stored),
					"shard %s differs in the row at block %d",
					id,
					row.Blocks.Start,
				)
			}
		}
		require.NoError(volume.T, store.Close())
	}
}

// ReadRow reads the given slots, or else all used slots, with a client that suspects no node. It fails the
// test if the read succeeds with wrong bytes.
func (volume *Volume) ReadRow(row Row, sources []storage.Location, slots ...int) (corrupt []shard.ID, err error) {
	volume.T.Helper()
	if len(slots) == 0 {
		slots = ListIndexes(len(row.Chunks))
	}
	buffers, err := shardclient.New(volume.Gateway.Client).ReadData(volume.Context, shardclient.DataRequest{
		Sources: sources, Slots: slots, UsedSlots: len(row.Chunks), Blocks: row.Blocks,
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
		require.True(
			volume.T,
			bytes.Equal(row.Chunks[slot], buffers[index]),
			"slot %d differs in the row at block %d",
			slot,
			row.Blocks.Start,
		)
	}
	return corrupt, nil
}

func (volume *Volume) RequireReadable(sources []storage.Location) {
	volume.T.Helper()
	for _, row := range volume.Rows {
		corrupt, err := volume.ReadRow(row, sources)
		require.NoError(volume.T, err)
		require.Empty(volume.T, corrupt)
	}
}

func (volume *Volume) CorruptBlock(id shard.ID, blockIndex int64) {
	path := filepath.Join(ShardDirectory, shardstore.GetFileName(id))
	require.NoError(volume.T, volume.GetNode(id).Disk.CorruptByte(path, shardstore.GetBlockOffset(blockIndex)+100))
}

// FalsifyParity adds an error that leaves the linear digest unchanged, so that only the data can reveal it.
func (volume *Volume) FalsifyParity(nodeIndex int, row Row, position int) {
	volume.RewriteParity(nodeIndex, row, position, func(block []byte) {
		difference := byte(volume.Random.Uint64()%255 + 1)
		block[0] ^= difference
		block[8] ^= difference
	})
}

// RewriteParity changes one block of row in the parity shards of a node, and leaves their checksums valid.
func (volume *Volume) RewriteParity(nodeIndex int, row Row, position int, changeBlock func([]byte)) {
	for _, id := range volume.ListShardsOn(nodeIndex) {
		ranges, chunk := shard.Ranges{row.Blocks}, make(shard.Buffer, shard.GetBufferSize(row.Blocks.Count))
		require.NoError(volume.T, volume.GetNode(id).Store.Read(volume.Context, id, ranges, chunk))
		changeBlock(chunk.GetBlock(position))
		require.NoError(volume.T, volume.GetNode(id).Store.Punch(volume.Context, id, ranges))
		require.NoError(volume.T, volume.GetNode(id).Store.Write(volume.Context, id, ranges, chunk))
	}
}

func ListIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// HangNodes blocks the file system calls of some nodes until the test ends. It returns a channel that
// receives a value when a call blocks.
func (volume *Volume) HangNodes(nodeIndexes ...int) <-chan struct{} {
	blocked := make(chan struct{}, 1)
	for _, index := range nodeIndexes {
		volume.Nodes[index].Disk.SetInjector(func(memfs.Operation, string) error {
			select {
			case blocked <- struct{}{}:
			default:
			}
			<-volume.Context.Done()
			return nil
		})
	}
	return blocked
}

// PlanRepair returns replacements, on the spare nodes, for the shards of failedNodes.
func (volume *Volume) PlanRepair(failedNodes ...int) (targets []shard.ID) {
	for index, nodeIndex := range failedNodes {
		for _, id := range volume.ListShardsOn(nodeIndex) {
			targets = append(targets, volume.AllocateShard(id.Role, SlotCount+index))
		}
	}
	return targets
}
