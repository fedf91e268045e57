package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

// F297: a removed seed would get replicas, and then exit.
func TestRemovedSeedIsRefused(t *testing.T) {
	seeds := nodeSet{1: {Info: cluster.NodeInfo{ID: 1, Address: "seed:7100"}}}
	require.NoError(t, seeds.excludeRemovedNodes([]topology.NodeID{2}, seeds))
	require.ErrorContains(t, seeds.excludeRemovedNodes([]topology.NodeID{1}, seeds), "seed seed:7100 was removed")
}
