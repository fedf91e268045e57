package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

func TestChangeOfHostKeepsTheHostToleranceOfWrites(t *testing.T) {
	profile, fixture := erasure.Profile{DataCount: 12, ParityCount: 3}, newRootFixture(t, cluster.Node{})
	previous := fixture.editMap(func(editor mapEditor) error {
		for index := range 15 {
			editor.putNode(cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
				ID: topology.NodeID(index + 1), Name: fmt.Sprint("n", index), Address: fmt.Sprintf("127.0.1.%d:%d", 1+index/3, 7000+index),
				Rack: "r0", Cohort: "c0", Roles: []config.Role{config.RoleStorage},
			}})
		}
		next := editor.Config
		next.Settings.DefaultProfile = profile
		editor.putConfig(next)
		return nil
	})
	require.Equal(t, placement.HostDomain, previous.GetRequiredDomain(profile))
	info := previous.Nodes[4].NodeInfo
	info.Address = "127.0.1.1:7003"
	current := fixture.editMap(func(editor mapEditor) error { return editor.claimName(editor.indexNameHolders(), info) })
	knownbug.ExpectFailure(t, "F206", current.CheckRequiredDomains(previous))
}
