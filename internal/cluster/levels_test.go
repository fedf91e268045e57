package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
)

func TestPlanFinalization(t *testing.T) {
	type node struct {
		maxLevel release.Level
		state    NodeState
	}
	for name, test := range map[string]struct {
		nodes            []node
		expectedLevel    release.Level
		expectedLaggards []topology.NodeID
	}{
		"one level":              {[]node{{4, NodeUp}, {4, NodeUp}}, 4, nil},
		"mixed":                  {[]node{{5, NodeUp}, {4, NodeUp}}, 4, []topology.NodeID{2}},
		"all upgraded":           {[]node{{5, NodeUp}, {5, NodeDown}}, 5, nil},
		"down, former release":   {[]node{{5, NodeUp}, {4, NodeDown}}, 4, []topology.NodeID{2}},
		"down, without levels":   {[]node{{5, NodeUp}, {0, NodeDown}}, 4, []topology.NodeID{2}},
		"nothing to finalize":    {[]node{{4, NodeUp}, {0, NodeDown}}, 4, nil},
		"lost and replaced":      {[]node{{5, NodeUp}, {4, NodeLost}, {4, NodeReplaced}}, 5, nil},
		"only a lost node knows": {[]node{{4, NodeUp}, {5, NodeLost}}, 4, nil},
		"two new levels":         {[]node{{6, NodeUp}, {5, NodeUp}}, 5, []topology.NodeID{2}},
	} {
		delta := Delta{Config: &Config{FormatVersion: 4}}
		for index, entry := range test.nodes {
			info := NodeInfo{ID: topology.NodeID(index + 1), Name: fmt.Sprint(index)}
			info.Release.MaxLevel = entry.maxLevel
			delta.Nodes = append(delta.Nodes, Node{NodeInfo: info, State: entry.state})
		}
		level, laggards := new(Map).ApplyDelta(delta).PlanFinalization()
		require.Equal(t, test.expectedLevel, level, name)
		require.ElementsMatch(t, test.expectedLaggards, ListNodeIDs(laggards), name)
	}
}

func TestRestoreOfAnOlderBackupKeepsTheFinalization(t *testing.T) {
	backup := Config{FormatVersion: 4, ProtectionChangeCount: 1}
	finalized := Config{FormatVersion: 5, RequiredLevel: 5, ProtectionChangeCount: 3}
	backup.AdoptProtectionRecords([]ProtectionRecord{finalized.GetProtectionRecord()})
	require.Equal(t, release.Levels{Active: 4, Required: 5}, backup.GetLevels())
}
