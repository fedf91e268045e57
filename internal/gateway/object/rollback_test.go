package object_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/shardstore"
)

// startSingleVoterCluster has one metadata server, node 0, which stores no shards. Nothing can correct its old disk.
func startSingleVoterCluster(t *testing.T) *testCluster {
	roles := [][]config.Role{{config.RoleMetadata}}
	for range nodeCount {
		roles = append(roles, []config.Role{config.RoleStorage})
	}
	return startClusterWithRoles(t, roles)
}

// copyMetadata restarts node 0, and returns a function that restarts it with its directory as it is now.
func (c *testCluster) copyMetadata(t *testing.T) (rollBack func()) {
	return c.copyMetadataWithHook(t, func() {})
}

// copyMetadataWithHook is copyMetadata whose rollBack calls onRestart before it waits for node 0.
func (c *testCluster) copyMetadataWithHook(t *testing.T, onRestart func()) (rollBack func()) {
	directory, copyDirectory := c.nodes[0].Directory, filepath.Join(t.TempDir(), "copy")
	startAndWait := func(onStart func()) {
		c.stopNode[0] = startNode(t, c.nodes[0])
		onStart()
		var names []string
		for _, node := range c.nodes {
			names = append(names, node.Name)
		}
		require.NoError(t, c.admin.WaitUntilReady(c.ctx, names))
	}
	c.stopNode[0]()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	startAndWait(func() {})
	return func() {
		c.stopNode[0]()
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(copyDirectory, directory))
		// The root issues its map versions again, so a client with a cached map would miss changes, such as its own request.
		client, err := admin.NewClient(c.settings)
		require.NoError(t, err)
		t.Cleanup(client.Close)
		c.admin = client
		startAndWait(onRestart)
	}
}

// The only metadata server may not listen yet, so a write can be refused. Each one that succeeds must keep its bytes.
func TestWritesThatRaceWithMetadataRollbackKeepTheirBytes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const roundCount = 20
	c, sizes := startSingleVoterCluster(t), []int{4096, 100, 7 * 4096, 13 * 4096}
	gateways, expected := []*gateway{c.createBucket(t), c.startGateway(t)}, map[string][]byte{}
	rollBack := c.copyMetadataWithHook(t, func() {
		for index := range roundCount * len(gateways) {
			key, data := fmt.Sprint("key-", index), generateBytes(byte(index), sizes[index/2%len(sizes)])
			c.waitUntil(t, "an acknowledged write", func() bool {
				err := gateways[index%len(gateways)].putBytes(key, data)
				if err != nil {
					t.Logf("PUT %s: %v", key, err)
					requireKind(t, errkind.Unavailable, err)
				}
				return err == nil
			})
			expected[key] = data
		}
	})
	// The rollback forgets these rows, and gateways[0] then reserves their blocks.
	for index := range roundCount {
		require.NoError(t, gateways[1].putBytes(fmt.Sprint("forgotten-", index), generateBytes(byte(200+index), sizes[index%len(sizes)])))
	}
	rollBack()
	for key, data := range expected {
		for _, g := range gateways {
			g.requireBytes(key, nil, data)
		}
	}
}

func TestWritesAfterMetadataRollbackKeepTheirBytes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const roundCount = 40
	sizes := []int{4096, 100, 7 * 4096, 13 * 4096}
	// Without earlier rows the volume numbers roll back, and otherwise the cursors of the open volumes.
	for name, scenario := range map[string]struct {
		earlierRoundCount int
		isSealLost        bool
	}{"VolumeNumber": {}, "Cursor": {earlierRoundCount: roundCount}, "Seal": {earlierRoundCount: roundCount, isSealLost: true}} {
		t.Run(name, func(t *testing.T) {
			c := startSingleVoterCluster(t)
			expected, objectCount := map[string][]byte{}, 0
			putObjects := func(roundCount int, gateways ...*gateway) (keys []string) {
				for range roundCount {
					for _, g := range gateways {
						objectCount++
						key := fmt.Sprint("key-", objectCount)
						expected[key] = generateBytes(byte(objectCount), sizes[objectCount/2%len(sizes)])
						require.NoError(t, g.putBytes(key, expected[key]))
						keys = append(keys, key)
					}
				}
				return keys
			}
			earlierKeys := putObjects(scenario.earlierRoundCount, c.createBucket(t))
			rollBack := c.copyMetadata(t)
			holder := c.startGateway(t)
			putObjects(roundCount/2, holder)
			if scenario.isSealLost {
				require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
			}
			rollBack()
			// The new gateway reserves the blocks that holder has used, and those that it still holds.
			later := c.startGateway(t)
			laterKeys := append(putObjects(roundCount, later), putObjects(roundCount, holder, later)...)
			for _, key := range append(earlierKeys, laterKeys...) {
				holder.requireBytes(key, nil, expected[key])
				later.requireBytes(key, nil, expected[key])
			}
		})
	}
}

// replaceRow stores another valid row at the blocks of the last row of key, in the shards of the selected roles.
func (c *testCluster) replaceRow(g *gateway, key string, isSelected func(erasure.Role) bool) {
	tabletID, extent := g.getLastExtent(key)
	volume, err := callTablet(g, volumemeta.GetVolume, tabletID, extent.Volume)
	require.NoError(g.t, err)
	shape := extent.GetShape(volume.Code.DataSlots)
	ranges, chunks := shard.NewRanges(extent.Block, shape.ChunkBlocks), make([][]byte, shape.UsedSlots)
	for slot := range chunks {
		chunks[slot] = generateBytes(byte(100+slot), int(shard.GetBufferSize(shape.ChunkBlocks)))
		shard.Buffer(chunks[slot]).SetDataTags(volume.ID, erasure.NewDataRole(slot), ranges)
	}
	for _, location := range g.cluster.GetMap().LocateSources(&volume.Volume) {
		id := location.Shard
		if !id.Role.IsStored(shape.UsedSlots) || !isSelected(id.Role) {
			continue
		}
		// A node replaces only a damaged block.
		paths, err := filepath.Glob(filepath.Join(filepath.Dir(c.nodes[0].Directory), "*", "*", shardstore.GetFileName(id)))
		require.NoError(g.t, err)
		require.Len(g.t, paths, 1)
		file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
		require.NoError(g.t, err)
		for _, blockIndex := range ranges.IterateBlocks {
			_, err = file.WriteAt([]byte("damaged"), shardstore.GetBlockOffset(blockIndex))
			require.NoError(g.t, err)
		}
		require.NoError(g.t, file.Close())
		chunk := make(shard.Buffer, shard.GetBufferSize(shape.ChunkBlocks))
		erasure.Encode([]erasure.Role{id.Role}, chunks, [][]byte{chunk})
		client := shardclient.New(g.cluster.RPC)
		require.NoError(g.t, client.WriteShards(qos.WithClass(g.ctx, qos.ClassRepair), location.Peer, []shard.ID{id}, ranges, []shard.Buffer{chunk}))
	}
}

func (g *gateway) copyObject(sourceKey, key string) error {
	download, err := g.GetObject(g.ctx, object.GetRequest{Bucket: g.bucket, Key: sourceKey})
	if err != nil {
		return err
	}
	defer download.Body.Close()
	return download.StreamBody(func(body object.Body) error {
		_, err := g.putBody(key, body, metadata.WriteCondition{})
		return err
	})
}

func TestReadReturnsBytesOfItsVersionOrFails(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startSingleVoterCluster(t)
	g := c.createBucket(t)
	// The multipart object needs two windows, so its first bytes are sent before its last row is read.
	const lastRowSize, partSize = rowSize / 2, 24 * rowSize
	for key, data := range map[string][]byte{"single": generateBytes(1, lastRowSize), "multipart": generateBytes(2, partSize+lastRowSize)} {
		if key == "single" {
			require.NoError(t, g.putBytes(key, data))
		} else {
			g.putParts(key, data[:partSize], data[partSize:])
		}
		first := int64(len(data) - lastRowSize + 5000)
		byteRange := &metadata.ByteRange{First: first, Last: first + 99}
		tabletID, extent := g.getLastExtent(key)
		original, err := callTablet(g, volumemeta.GetVolume, tabletID, extent.Volume)
		require.NoError(t, err)

		c.replaceRow(g, key, func(role erasure.Role) bool { return role == erasure.NewDataRole(0) || role == erasure.NewDataRole(1) })
		g.requireBytes(key, byteRange, data[first:][:100])
		g.requireBytes(key, nil, data)
		require.NoError(t, g.copyObject(key, "copy"))
		// The reads have the two shards rebuilt, which must not overlap the next replacement.
		for isRebuilt := false; !isRebuilt; {
			g.requireBytes(key, byteRange, data[first:][:100])
			volume, err := callTablet(g, volumemeta.GetVolume, tabletID, extent.Volume)
			require.NoError(t, err)
			isRebuilt = volume.Shards[0].Number >= original.ShardCount && volume.Shards[1].Number >= original.ShardCount && len(volume.Retiring) == 0
		}

		c.replaceRow(g, key, func(erasure.Role) bool { return true })
		_, err = g.getBytes(key, byteRange)
		requireKind(t, errkind.Corrupt, err)
		sent, err := g.getBytes(key, nil)
		requireKind(t, errkind.Corrupt, err)
		require.True(t, bytes.HasPrefix(data, sent), "some of the %d bytes before the error are wrong", len(sent))
		require.Error(t, g.copyObject(key, "copy"))
		g.requireBytes("copy", nil, data)
	}
}

// The nodes accept every block of the row, so no shard counts as damaged, and only the move notices the mismatch.
func TestCollectionReportsRowThatCannotBeMoved(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startSingleVoterCluster(t)
	g, data := c.createBucket(t), generateBytes(1, 1000)
	require.NoError(t, g.putBytes("intact", data))
	require.NoError(t, g.putBytes("replaced", data))
	c.replaceRow(g, "replaced", func(erasure.Role) bool { return true })

	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	_, intact := g.getLastExtent("intact")
	require.True(t, intact.IsPacked())
	_, replaced := g.getLastExtent("replaced")
	require.False(t, replaced.IsMoved())
	failure, err := c.admin.CheckPacking(c.ctx)
	require.NoError(t, err)
	require.Contains(t, failure, fmt.Sprintf("cannot read the row at block %d of volume %s", replaced.Block, replaced.Volume))
}

// The tablet loses the records of a move, and issues the ID and the blocks of its packed volume again.
func TestReadsAfterRollbackOfMoveReturnTheirBytesOrFail(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startSingleVoterCluster(t)
	g, earlier, later := c.createBucket(t), generateBytes(1, 1000), generateBytes(2, 1000)
	require.NoError(t, g.putBytes("key", earlier))
	rollBack := c.copyMetadata(t)
	c.packAndDrop(g, "key")
	rollBack()

	g = c.startGateway(t)
	received, err := g.getBytes("key", nil)
	require.Error(t, err, "the only copy is in a row that the tablet does not list")
	require.Empty(t, received)
	require.NoError(t, g.putBytes("key", later))
	// The root detects the loss in the background. An earlier release would have no effect.
	c.waitUntil(t, "the quarantine", func() bool {
		clusterMap, err := g.cluster.SyncMap(c.ctx)
		return err == nil && clusterMap.Restore.HasLostMoves
	})
	require.NoError(t, c.admin.ForceQuarantineRelease(c.ctx))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	_, extent := g.getLastExtent("key")
	require.True(t, extent.IsPacked())
	g.requireBytes("key", nil, later)
}
