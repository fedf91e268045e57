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
)

func TestNarrowingOfANewCohortIsMinimalAndConvertsNoVolume(t *testing.T) {
	wide, narrow := erasure.Profile{DataCount: 12, ParityCount: 3}, erasure.Profile{DataCount: 6, ParityCount: 3}
	narrowest, weak := erasure.Profile{DataCount: 3, ParityCount: 3}, erasure.Profile{DataCount: 6, ParityCount: 2}
	for name, test := range map[string]struct{ former, other, expectedTarget erasure.Profile }{
		"volume has the default profile":       {wide, narrow, wide},
		"volume is below the default":          {weak, narrow, narrow},
		"other cohort is narrower than needed": {narrow, narrowest, narrow},
	} {
		t.Run(name, func(t *testing.T) {
			labels := cluster.NodeLabels{Rack: "r0", Cohort: "new"}
			f := newRootFixture(t, cluster.Node{})
			f.editMap(func(editor mapEditor) error {
				for index := range 32 {
					info := cluster.NodeInfo{
						ID: topology.NodeID(index + 1), Rack: fmt.Sprint("r", index%4), Cohort: []string{"former", "another"}[index/16], Roles: []config.Role{config.RoleStorage},
					}
					editor.putNode(cluster.Node{NodeInfo: info, State: cluster.NodeUp, UnconfirmedLabels: &labels})
				}
				next := editor.Config
				next.Settings.DefaultProfile, next.Policies = wide, map[string]cluster.Policy{"former": {Profile: test.former}, "another": {Profile: test.other}}
				editor.putConfig(next)
				return nil
			})
			clusterMap := f.editMap(func(editor mapEditor) error {
				return confirmLabels(editor, map[topology.NodeID]cluster.NodeLabels{1: labels})
			})
			require.Equal(t, narrow, clusterMap.GetPolicy("new").Profile)
			volume := metadata.Volume{Profile: test.former, Shards: []metadata.Shard{{Node: 1}, {Node: 2}}}
			require.Equal(t, test.expectedTarget, clusterMap.GetTargetProfile(&volume))
		})
	}
}
