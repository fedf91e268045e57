package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

// Node 13 gets both ranges of a parity. It needs 12 transfers to build them, and a source 13.
func TestOnlyARepairPaysATransferForMoreBuilders(t *testing.T) {
	locateRole := func(role erasure.Role, node int) Location {
		return Location{Shard: shard.ID{Role: role}, Peer: topology.Peer{ID: topology.NodeID(node)}}
	}
	layout := BuildLayout{
		Targets: []Location{locateRole(erasure.NewParityRole(0, 0, 12), 13), locateRole(erasure.NewParityRole(0, 6, 12), 13)},
	}
	for slot := range 12 {
		layout.Sources = append(layout.Sources, locateRole(erasure.NewDataRole(slot), slot+1))
	}
	for isConversion, expectedCount := range map[bool]int{true: 1, false: 13} {
		layout.WaitsForSources = isConversion
		builders, err := layout.ListBuilders(shard.RowSet{12: {{Count: 100}}})
		require.NoError(t, err)
		require.Len(t, builders, expectedCount, "conversion: %v", isConversion)
	}
}
