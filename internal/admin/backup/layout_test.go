package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
)

func TestInferredSlotsOfAStripeHaveDistinctNodes(t *testing.T) {
	volume := volumemeta.NewRecoveredVolume(packedVolume, metadata.NewDefaultSettings().Code, 1)
	volume.Profile = narrowProfile
	data, parity := erasure.NewDataRole, erasure.NewParityRole(0, 0, 12)
	// Node 1 has files of both stripes, node 2 a copy of one of them, and node 3 data and parity.
	files := []shardFile{{1, 0, data(0)}, {1, 21, data(1)}, {2, 1, data(1)}, {1, 22, data(2)}, {1, 6, data(6)}, {3, 7, data(7)}, {3, 12, parity}}
	inferShards(&volume, files, nil, 99)
	require.Equal(t, []topology.NodeID{1, 2, 99, 99, 99, 99, 1, 3, 99, 99, 99, 99, 99, 99, 99}, volume.ListSlotNodes())
	require.Len(t, volume.Retiring, 3)
}
