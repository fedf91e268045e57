package crash

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// prepareLateWrite locates a data shard now. The result sends the marker to one of its blocks, as a paused process or a delayed
// TCP segment would.
func (c *testCluster) prepareLateWrite(class qos.Class, volume *metadata.Volume, slot int, block int64) (sendWrite func() error) {
	location, ranges := c.syncMap().LocateShard(volume, volume.Shards[slot]), shard.NewRanges(block, 1)
	chunks := make([]shard.Buffer, slot+1)
	for index := range chunks {
		chunks[index] = make(shard.Buffer, shard.GetBufferSize(1))
		copy(chunks[index].GetPayload(), bytes.Repeat(marker, 2))
	}
	writes, _ := storage.EncodeRow([]storage.Location{location}, ranges, chunks)
	credentials, err := rpc.LoadCredentials(c.storageNodes[0].settings.CredentialsFile)
	require.NoError(c.t, err)
	return func() error {
		client := rpc.NewClient(credentials, &rpc.Meter{})
		defer client.Close()
		return storage.NewClient(client).WriteClientShards(qos.WithClass(c.ctx, class), location.Peer, writes[location.Peer], ranges[0], testTimeout)
	}
}

func (c *testCluster) restartAndCollect(node *testNode) {
	c.stopNodes(node)
	c.startNodes(node)
	require.NoError(c.t, c.admin.WaitUntilHealthy(c.ctx))
	require.NoError(c.t, c.admin.FreeGarbage(c.ctx, true))
}

func TestLateWriteCannotRecreateADeletedShard(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects, volume, block := c.putSealedRow()
	sendWrite := c.prepareLateWrite(qos.ClassPacking, volume, 0, block)
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	c.restartAndCollect(c.listSlotNodes(volume, 0)[0])
	require.ErrorContains(t, sendWrite(), "cannot create a shard file")
	require.Empty(t, c.findMarker())
}

func TestLateDecodeCannotRewriteAFreedRow(t *testing.T) {
	c := startClusterWithSpareNodes(t)
	objects := c.putObjects("objects/", slices.Repeat([]int64{rowSize}, 20))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	volume, block := c.locateFirstRow(objects[0])
	c.loseBlock(volume, block)
	sendWrite := c.prepareLateWrite(qos.ClassRepair, volume, 5, block)
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects[:1]))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	require.ErrorContains(t, sendWrite(), "have been freed")
	c.waitUntilHealthy()
	// Without a repair delay, the restart could replace the shard whose fence is under test.
	c.settings.RepairDelay = time.Hour
	require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
	c.restartAndCollect(c.listSlotNodes(volume, 5)[0])
	require.ErrorContains(t, sendWrite(), "have been freed", "after a restart")
	require.Empty(t, c.findMarker())
}
