package object_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/datakey"
	"restripe/internal/cluster"
	"restripe/internal/metadata/bucketmeta"
)

// F1372. No eviction reaches the gateways of this test, which are not in the map. A storage node's record stands for one.
func TestGatewayEvictsBucketsAfterItsOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const selfIndex = nodeCount - 1
	c := startCluster(t)
	g, other := c.createBucket(t), c.startGateway(t)
	clusterMap, err := g.cluster.SyncMap(g.ctx)
	require.NoError(t, err)
	nodes := clusterMap.ListNodes(func(node cluster.Node) bool { return node.Name == c.nodes[selfIndex].Name })
	require.Len(t, nodes, 1)
	var running sync.WaitGroup
	running.Go(func() { g.EvictAfterOutages(t.Context(), nodes[0].ID) })
	t.Cleanup(running.Wait)
	getMode := func() datakey.Mode {
		policy, err := g.GetDefaultEncryption(g.ctx, g.bucket)
		require.NoError(t, err)
		return policy.Mode
	}
	require.Equal(t, datakey.Unencrypted, getMode())

	c.stopNode[selfIndex]()
	require.NoError(t, other.ChangeConfiguration(g.ctx, g.bucket, bucketmeta.ConfigurationChange{
		Field: bucketmeta.EncryptionField, Values: bucketmeta.Configuration{Encryption: datakey.Policy{Mode: datakey.ModeS3}},
	}))
	require.Equal(t, datakey.Unencrypted, getMode())
	startNode(t, c.nodes[selfIndex])
	require.Eventually(t, func() bool {
		policy, err := g.GetDefaultEncryption(g.ctx, g.bucket)
		return err == nil && policy.Mode == datakey.ModeS3
	}, rangeTimeout, 20*time.Millisecond)
}
