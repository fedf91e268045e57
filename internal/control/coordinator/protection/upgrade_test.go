package protection

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/roottest"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

func newLevelFixture(t *testing.T, required release.Level, nodes ...cluster.Node) (roottest.Fixture, *cluster.Map) {
	f := roottest.NewWithNodes(t, nodes...)
	return f, f.MustEditMap(func(editor mapstore.Editor) error {
		next := editor.Config
		next.FormatVersion, next.RequiredLevel = release.MaxLevel, required
		editor.PutConfig(next)
		return nil
	})
}

func TestLevelBecomesActiveOnceEveryNodeThatIsUpRequiresIt(t *testing.T) {
	const nextLevel = release.MaxLevel + 1
	f, clusterMap := newLevelFixture(t, nextLevel,
		cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1, Name: "a"}, State: cluster.NodeUp},
		cluster.Node{NodeInfo: cluster.NodeInfo{ID: 2, Name: "b"}, State: cluster.NodeUp},
		cluster.Node{NodeInfo: cluster.NodeInfo{ID: 3, Name: "c"}, State: cluster.NodeDown})
	publisher := NewPublisher(f.Root, nil)
	for index, expected := range []release.Level{release.MaxLevel, nextLevel} {
		id := topology.NodeID(index + 1)
		publisher.receipts.Store(id, newProtectionReceipt(clusterMap, nil, id))
		require.NoError(t, publisher.activateLevel(t.Context(), clusterMap))
		clusterMap = f.GetMap()
		require.Equal(t, release.Levels{Active: expected, Required: nextLevel}, clusterMap.GetLevels())
	}
	require.Len(t, publisher.listPendingNodes(clusterMap), 3, "the nodes must also learn of the activation")
}

func TestRefusalsAreBoundedAndEndWithTheirCause(t *testing.T) {
	node := cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1, Name: "known", Incarnation: 7}}
	f, _ := newLevelFixture(t, release.MaxLevel+1, node)
	addRefusal := func(name string, info release.Info) (mapVersion uint64) {
		return f.MustEditMap(func(editor mapstore.Editor) error {
			return recordRefusal(editor, Refusal{NodeName: name, Release: info})
		}).Version
	}
	listNames := func(age time.Duration) (names []string) {
		clusterMap := f.GetMap()
		refusals, err := tablet.View(t.Context(), f.Leader, func(reader tablet.Reader) ([]Refusal, error) {
			return listRefusals(reader, clusterMap, f.Leader.GetClock().GetTime().Add(age))
		})
		require.NoError(t, err)
		for _, refusal := range refusals {
			names = append(names, refusal.NodeName)
		}
		return names
	}
	mapVersion := addRefusal("compatible", release.Info{MaxLevel: release.MaxLevel + 1})
	for _, name := range []string{"new", "known", "new"} {
		require.Equal(t, mapVersion, addRefusal(name, release.GetInfo()))
	}
	require.Equal(t, []string{"known", "new"}, listNames(0))
	require.Empty(t, listNames(refusalLifetime+time.Minute))

	f.MustEditMap(func(editor mapstore.Editor) error {
		node.Incarnation++
		editor.PutNode(node)
		return nil
	})
	require.Equal(t, []string{"new"}, listNames(0))
	for index := range maxRefusalCount {
		addRefusal(fmt.Sprint("n", index), release.GetInfo())
	}
	require.Len(t, listNames(0), maxRefusalCount)
}

func TestFinalizationIsRefusedBesideARackConflict(t *testing.T) {
	var nodes []cluster.Node
	for index, rack := range []string{"r0", "r1"} {
		nodes = append(nodes, cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
			ID: topology.NodeID(index + 1), Name: "in-" + rack, Host: rack, Rack: rack,
			Roles: []config.Role{config.RoleStorage}, Release: release.GetInfo(),
		}})
	}
	nodes[1].UnconfirmedLabels = &cluster.NodeLabels{Rack: "r0"}
	f := roottest.NewWithNodes(t, nodes...)
	f.MustEditMap(func(editor mapstore.Editor) error {
		next := editor.Config
		next.FormatVersion, next.RequiredLevel = release.Level5-1, release.Level5-1
		editor.PutConfig(next)
		return nil
	})
	finalize := func(editor mapstore.Editor) error { return finalizeUpgrade(editor, metadata.Empty{}) }
	require.ErrorContains(t, f.EditMap(t.Context(), finalize), "node in-r1 would count as down")
	f.MustEditMap(func(editor mapstore.Editor) error {
		nodes[1].Rack, nodes[1].UnconfirmedLabels = "r0", nil
		editor.PutNode(nodes[1])
		return nil
	})
	require.Equal(t, release.MaxLevel, f.MustEditMap(finalize).RequiredLevel)
}

// F1180.
func TestFinalizationIsRefusedBesideAMachineInTwoRacks(t *testing.T) {
	var nodes []cluster.Node
	for index := range 4 {
		nodes = append(nodes, cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
			ID: topology.NodeID(index + 1), Address: fmt.Sprintf("192.0.2.%d:7100", index+1), Rack: fmt.Sprint("r", index),
			Machine: clock.MachineID(max(index, 1)), Roles: []config.Role{config.RoleStorage},
		}})
	}
	current := new(cluster.Map).ApplyDelta(cluster.Delta{
		Config: &cluster.Config{FormatVersion: release.Level5 - 1}, Nodes: nodes,
	})
	require.ErrorContains(t, refuseRackConflicts(current), "would count as down")
}
