package crash

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/control/controller"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// The split has more volumes than workers, and needs about a minute at its cap of 100 KB/s.
func TestRequestedScrubDoesNotWaitForAWave(t *testing.T) {
	const rowCount = 256
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.linkBandwidth, options.settings.ConversionCap, options.settings.VolumeSize = 1e9, 1e-4, 4*rowSize
	c := startCluster(t, options)
	objects := c.putObjects("objects/", slices.Repeat([]int64{4 * rowSize}, rowCount/4))
	c.startConversion(narrowProfile)
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	require.Greater(t, c.getStatus().LogicalBytesByProfile["12+3"], int64(rowCount*rowSize/4))
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestScrubReadsTheParityOfAnUncommittedSplit(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects, volume, block := c.putSealedRow()
	blocker, writeStarted := c.newCallBlocker(), make(chan struct{})
	signalWrite := sync.OnceFunc(func() { close(writeStarted) })
	c.setShardInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && strings.HasPrefix(filepath.Base(path), volume.ID.String()+"-") {
			signalWrite()
			blocker.blockCall(true)
		}
		return nil
	})
	c.startConversion(narrowProfile)
	select {
	case <-writeStarted:
	case <-c.ctx.Done():
		t.Fatal("the split has written no parity")
	}
	pauseResult := make(chan error, 1)
	go func() { pauseResult <- c.admin.PauseConversion(c.ctx) }()
	c.waitUntil("the tablet has the pause", func() string {
		clusterMap := c.syncMap()
		if _, err := controller.CollectSummaries(c.ctx, c.client, clusterMap, nil); err != nil || !clusterMap.IsVolumePaused(volume) {
			return fmt.Sprint("a running wave, error ", err)
		}
		return ""
	})
	blocker.releaseCalls()
	require.NoError(t, <-pauseResult)
	operation := c.getVolume(volume.ID).Operation
	require.True(t, operation.IsBuilt)

	require.NoError(t, c.admin.Scrub(c.ctx, true))
	require.True(t, c.hasIntactShard(volume, operation.Pending[0]))
	c.corruptShardBlock(volume, operation.Pending[0], block)
	require.NoError(t, c.admin.Scrub(c.ctx, true))
	require.False(t, c.hasIntactShard(volume, operation.Pending[0]))

	require.NoError(t, c.admin.ResumeConversion(c.ctx))
	c.waitUntilConversionFinished()
	c.verifyWithLossOfAnyNodes(objects)
}

func (c *testCluster) hasIntactShard(volume *metadata.Volume, expected metadata.Shard) bool {
	return c.getVolume(volume.ID).ContainsShard(func(entry metadata.Shard) bool {
		return entry.Number == expected.Number && entry.Damage == metadata.Intact
	})
}

// corruptShardBlock takes any shard of volume, also one outside its current layout.
func (c *testCluster) corruptShardBlock(volume *metadata.Volume, entry metadata.Shard, block int64) {
	name := c.syncMap().Nodes[entry.Node].Name
	node := c.storageNodes[slices.IndexFunc(c.storageNodes, func(node *testNode) bool { return node.settings.Name == name })]
	require.NoError(c.t, node.shardDisk.CorruptByte(getShardFilePath(node, volume, entry), shardstore.GetBlockOffset(block)))
}
