package crash

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// The test makes the calls of both restores itself, because it cannot suspend a restore between two of them.
func TestServersOfALaterRestoreRefuseEveryWriteOfAnEarlierOne(t *testing.T) {
	const earlierEpoch, laterEpoch = 1, 2
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	clusterMap := c.syncMap()
	members := clusterMap.Tablets[metadata.RootTablet].Members
	c.wipeMetadata()
	c.startMetadataServers()
	for _, member := range members {
		_, err := coordinator.BeginRestore.Call(c.ctx, c.client.RPC, member, laterEpoch)
		require.NoError(t, err)
	}
	assert.ErrorIs(t, tablet.BootstrapInEpoch(c.ctx, c.client.RPC, metadata.RootTablet, members, earlierEpoch), tablet.ErrOtherRestoreEpoch)
	require.NoError(t, tablet.BootstrapInEpoch(c.ctx, c.client.RPC, metadata.RootTablet, members, laterEpoch))

	router := tablet.NewRouter(c.client.RPC, func(tablet.ID) []topology.Peer { return members })
	router.SetOutageTimeout(testTimeout)
	_, err := metadata.RestoreRecords.Call(c.ctx, router, metadata.RootTablet, metadata.RestoreBatch{Epoch: earlierEpoch})
	assert.ErrorIs(t, err, tablet.ErrOtherRestoreEpoch)
	config := clusterMap.Config
	config.Restore.Epoch = earlierEpoch
	_, err = coordinator.FinishRestore.Call(c.ctx, router, metadata.RootTablet, coordinator.RestoredMap{Map: cluster.Delta{Config: &config}})
	assert.ErrorIs(t, err, tablet.ErrOtherRestoreEpoch)
	_, err = metadata.RestoreRecords.Call(c.ctx, router, metadata.RootTablet, metadata.RestoreBatch{Epoch: laterEpoch})
	require.NoError(t, err)
}
