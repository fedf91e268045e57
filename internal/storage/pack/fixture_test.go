package pack_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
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
	dataSlots      = 12
	slotCount      = 15
	chunkSize      = 64 << 10
	shardDirectory = "shards"
	capacityBytes  = 256 << 20
	reservedBytes  = 16 << 20
)

var (
	code          = erasure.Code{DataSlots: dataSlots, ParitySlots: 3, Basis: erasure.Nested}
	narrowProfile = erasure.Profile{DataCount: 6, ParityCount: 3}
	sourceVolume  = shard.NewVolumeID(1, 1)
)

type testNode struct {
	*rpctest.Endpoint
	disk  *memfs.FileSystem
	store *shardstore.Store
}

// testCluster has slot i of every volume on node i. The last node is the builder, and has no shard.
type testCluster struct {
	t      *testing.T
	ctx    context.Context
	nodes  []*testNode
	caller *rpctest.Endpoint
	client *shardclient.Client
	random *rand.ChaCha8
	// contents has the bytes of each member by its key.
	contents    map[string][]byte
	nextBlock   int64
	volumeCount uint32
	// readCount counts the read calls of the packing class.
	readCount atomic.Int64
}

func startCluster(t *testing.T) *testCluster {
	t.Parallel()
	credentials := rpctest.NewCredentials(t)
	c := &testCluster{
		t:           t,
		ctx:         qos.WithClass(t.Context(), qos.ClassClient),
		caller:      rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1000}),
		random:      rand.NewChaCha8([32]byte{}),
		contents:    map[string][]byte{},
		volumeCount: 1,
	}
	c.client = shardclient.New(c.caller.Client)
	for index := range slotCount + 1 {
		node := &testNode{
			Endpoint: rpctest.StartEndpoint(t, credentials, topology.Peer{ID: topology.NodeID(index + 1)}),
			disk:     memfs.New(),
		}
		node.Server.Authorize = func(ctx context.Context, method string) error {
			if method == "storage.Read" && qos.GetClass(ctx) == qos.ClassPacking {
				c.readCount.Add(1)
			}
			return nil
		}
		node.store = openStore(t, node.disk)
		service := shardservice.Register(
			node.Server,
			node.Client,
			node.Peer.ID,
			node.store,
			shardservice.NewLineageGuard(storage.Lineage{}, func(storage.Lineage) error { return nil }),
		)
		pack.RegisterBuilder(node.Server, shardclient.NewThrottled(node.Client, service, node.Peer))
		c.nodes = append(c.nodes, node)
	}
	return c
}

func openStore(t *testing.T, disk *memfs.FileSystem) *shardstore.Store {
	store, err := shardstore.Open(
		shardstore.Options{
			Directory:     shardDirectory,
			FileSystem:    disk,
			CapacityBytes: capacityBytes,
			ReservedBytes: reservedBytes,
		},
	)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func (c *testCluster) locateShards(volume shard.VolumeID) (locations []storage.Location) {
	for number, role := range code.ListRoles(narrowProfile) {
		locations = append(
			locations,
			storage.Location{
				Shard: shard.ID{Volume: volume, Number: uint32(number), Role: role},
				Peer:  c.nodes[code.GetSlot(role)].Peer,
			},
		)
	}
	return locations
}

func (c *testCluster) newContent(length int64) []byte {
	content := make([]byte, length)
	_, _ = c.random.Read(content)
	return content
}

// writeRow stores content in sourceVolume as a gateway does.
func (c *testCluster) writeRow(content []byte, shape shard.RowShape) pack.Member {
	chunks, remaining := shard.AllocateBuffers(shape.UsedSlots, shape.ChunkBlocks), content
	for _, chunk := range chunks {
		clear(chunk)
		remaining = remaining[copy(chunk.GetPayload(), remaining):]
	}
	ranges := shard.NewRanges(c.nextBlock, shape.ChunkBlocks)
	writes, _ := storage.EncodeRow(c.locateShards(sourceVolume), ranges, chunks)
	for peer, write := range writes {
		require.NoError(c.t, c.client.WriteShards(c.ctx, peer, write.Shards, ranges, write.Buffers))
	}
	member := pack.Member{
		Key: fmt.Appendf(nil, "key %d", len(c.contents)),
		Extent: shard.Extent{
			Volume: sourceVolume,
			Block:  c.nextBlock,
			Length: int64(len(content)),
			Shape:  shape,
			Digest: shard.ComputeRowDigest(chunks),
		},
	}
	c.nextBlock += shape.ChunkBlocks
	c.contents[string(member.Key)] = content
	return member
}

// writeRows spreads each row over up to slotCount data slots.
func (c *testCluster) writeRows(slotCount int, lengths ...int64) (members []pack.Member) {
	for _, length := range lengths {
		members = append(members, c.writeRow(c.newContent(length), shard.GetRowShape(length, slotCount)))
	}
	return members
}

// newRequest moves members to block 7 of a new packed volume.
func (c *testCluster) newRequest(members []pack.Member) pack.Request {
	index, err := pack.PlanRow(members, dataSlots, chunkSize)
	require.NoError(c.t, err)
	c.volumeCount++
	request := pack.Request{
		Code:      code,
		ChunkSize: chunkSize,
		Members:   members,
		Sources:   map[shard.VolumeID][]storage.Location{},
		Targets: c.locateShards(
			shard.NewVolumeID(1, c.volumeCount).SetPackedFlag(),
		),
		Blocks: shard.Range{Start: 7, Count: index.Shape.ChunkBlocks},
	}
	for _, member := range members {
		request.Sources[member.Extent.Volume] = c.locateShards(member.Extent.Volume)
	}
	return request
}

func (c *testCluster) buildRow(request pack.Request) (pack.Result, error) {
	return pack.BuildRow(c.t.Context(), c.caller.Client, c.nodes[slotCount].Peer, request)
}

// moveMembers requires that all members move, and returns them at their new positions.
func (c *testCluster) moveMembers(members []pack.Member) (moved []pack.Member) {
	c.t.Helper()
	request := c.newRequest(members)
	result, err := c.buildRow(request)
	require.NoError(c.t, err)
	moved = c.verifyCopies(request, result)
	require.Len(c.t, moved, len(members))
	return moved
}

// verifyCopies reads each copy directly and without the first three data slots, and compares the row's index with the
// result.
func (c *testCluster) verifyCopies(request pack.Request, result pack.Result) (moved []pack.Member) {
	c.t.Helper()
	var extents []shard.Extent
	for index, member := range result.Members {
		require.NotEqual(c.t, member.Extent == nil, member.Failure == nil)
		if member.Extent == nil {
			continue
		}
		key := request.Members[index].Key
		moved, extents = append(moved, pack.Member{Key: key, Extent: *member.Extent}), append(extents, *member.Extent)
		for _, sources := range [][]storage.Location{request.Targets, request.Targets[3:]} {
			data, err := c.client.ReadExtent(c.ctx, shardclient.ExtentRequest{
				Extent: *member.Extent, End: member.Extent.Length, DataSlots: dataSlots, Sources: sources,
				ReportCorrupt: func(id shard.ID) { c.t.Errorf("shard %s is corrupt", id) },
			})
			require.NoError(c.t, err)
			require.True(c.t, bytes.Equal(c.contents[string(key)], slices.Concat(data.Parts...)), "the copy of %s differs", key)
		}
	}
	first := extents[0]
	data, digest, err := pack.StoredRow{
		Sources: request.Targets,
		Block:   first.Block,
		Shape:   first.Shape,
	}.ReadPrefix(
		c.ctx,
		c.client,
		first.Shape.GetCapacity(),
	)
	require.NoError(c.t, err)
	index, err := shard.ParseRowIndex(data, first.Volume, first.Block)
	require.NoError(c.t, err)
	require.Equal(c.t, extents, index.GetExtents(first.Volume, first.Block, digest))
	for position, member := range index.Members {
		require.Equal(c.t, moved[position].Key, member.Key)
	}
	return moved
}

// corruptShards changes a byte of a block in each shard of slots that has that block.
func (c *testCluster) corruptShards(volume shard.VolumeID, block int64, slots ...int) {
	for _, location := range c.locateShards(volume) {
		slot := code.GetSlot(location.Shard.Role)
		allocated, err := c.nodes[slot].store.ListAllocatedRanges(location.Shard)
		require.NoError(c.t, err)
		if slices.Contains(slots, slot) && len(allocated.IntersectRanges(shard.NewRanges(block, 1))) > 0 {
			path := filepath.Join(shardDirectory, shardstore.GetFileName(location.Shard))
			require.NoError(c.t, c.nodes[slot].disk.CorruptByte(path, shardstore.GetBlockOffset(block)))
		}
	}
}
