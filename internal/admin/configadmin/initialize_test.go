package configadmin

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/metadata"
)

func TestTabletCountFollowsDedicatedMetadataServers(t *testing.T) {
	clusterConfig := cluster.Config{Settings: metadata.NewDefaultSettings()}
	dedicated := []cluster.NodeInfo{{Roles: []config.Role{config.RoleMetadata}}}
	shared := []cluster.NodeInfo{{Roles: []config.Role{config.RoleMetadata, config.RoleStorage}}}
	for seedCount, expectedCount := range map[int]int{1: 4, 8: 4, 9: 36, 33: 132, 2000: metadata.MaxTabletCount} {
		require.Equal(t, expectedCount, SelectTabletCount(clusterConfig, slices.Repeat(dedicated, seedCount)),
			"%d dedicated seeds", seedCount)
		require.Equal(t, 4, SelectTabletCount(clusterConfig, slices.Repeat(shared, seedCount)),
			"%d seeds that store shards", seedCount)
	}
}
