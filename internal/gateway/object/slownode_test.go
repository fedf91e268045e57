package object_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/rpc/health"
)

// A 12+3 row needs all 15 nodes. Without one it would be stored as 6+3, which takes a fifth more space.
func TestShortDelayDoesNotMakeARowNarrowerThanItsPolicy(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t)
	c.convertTo(t, 12)
	g, data := c.createBucket(t), generateBytes(1, rowSize)
	clusterMap, err := g.cluster.SyncMap(g.ctx)
	require.NoError(t, err)
	g.cluster.RPC.Health.AvoidPeer(clusterMap.ListNodes(cluster.Node.IsUpStorage)[0].GetPeer(), health.UnreachableTimeout/2)
	require.NoError(t, g.putBytes("key", data))
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(t, err)
	require.Equal(t, map[string]int64{"12+3": rowSize}, status.LogicalBytesByProfile)
	g.requireBytes("key", nil, data)
}
