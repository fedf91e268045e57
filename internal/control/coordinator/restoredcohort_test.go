package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

func TestRestoreNarrowsACohortThatJoinedAfterTheBackup(t *testing.T) {
	narrow, wide := erasure.Profile{DataCount: 6, ParityCount: 3}, erasure.Profile{DataCount: 12, ParityCount: 3}
	for rackCount, expected := range map[int]erasure.Profile{4: narrow, 5: wide} {
		request := RestoredMap{Map: cluster.Delta{Config: &cluster.Config{
			Settings: metadata.NewDefaultSettings(), Policies: map[string]cluster.Policy{"old": {Profile: narrow}},
		}}}
		request.Map.Config.Settings.DefaultProfile = wide
		for index := range 40 {
			info := cluster.NodeInfo{
				ID: topology.NodeID(index + 1), Name: fmt.Sprint("n", index), Rack: fmt.Sprint("r", index%rackCount), Cohort: "young", Roles: []config.Role{config.RoleStorage},
			}
			if index < 20 {
				info.Cohort = "old"
				request.Map.Nodes = append(request.Map.Nodes, cluster.Node{NodeInfo: info, State: cluster.NodeUp})
			}
			request.ReachedNodes = append(request.ReachedNodes, info)
		}
		leader := tablettest.StartLeader(t)
		_, err := finishRestore(t.Context(), leader, tablet.RequestID{}, request)
		require.NoError(t, err)
		restored, err := NewService(nil).viewMap(t.Context(), leader)
		require.NoError(t, err)
		require.Equal(t, cluster.Policy{Profile: expected}, restored.GetPolicy("young"), "%d racks", rackCount)
		require.Equal(t, cluster.Policy{Profile: narrow}, restored.GetPolicy("old"))
	}
}
