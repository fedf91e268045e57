package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/placement"
)

func (f hostFixture) editNodes(change func(*cluster.Node), ids ...topology.NodeID) *cluster.Map {
	return f.MustEditMap(func(editor mapstore.Editor) error {
		for _, id := range ids {
			node := editor.Nodes[id]
			change(&node)
			editor.PutNode(node)
		}
		return nil
	})
}

func listConflictIDs(current *cluster.Map) []topology.NodeID {
	return current.SelectNodeIDs(current.GetRackConflicts().HasNode)
}

// F1180.
func TestMachineWithTwoAddressesHasOneRack(t *testing.T) {
	f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
	// A loopback address would exempt the host.
	f.editNodes(func(node *cluster.Node) { node.Address = fmt.Sprint("192.0.2.1:", 7000+uint64(node.ID)) }, 1, 2, 3, 4)
	info := f.initialMap.Nodes[1].NodeInfo
	info.ID, info.Name, info.Address = 91, "n91", "192.0.2.2:7091"
	for rack, expected := range map[string]error{"r0": nil, "r1": ErrHostInTwoRacks} {
		info.Rack = rack
		require.ErrorIs(t, f.EditMap(t.Context(), func(editor mapstore.Editor) error {
			return admitNode(editor, mapstore.IndexNameHolders(editor.Map), nil, &liveness.ProbeReply{Info: info})
		}), expected, rack)
	}

	labels := cluster.NodeLabels{Rack: "r1", Cohort: "c0"}
	f.editNodes(func(node *cluster.Node) { node.Address, node.UnconfirmedLabels = "192.0.2.2:7001", &labels }, 1)
	require.ErrorIs(t, f.EditMap(t.Context(), func(editor mapstore.Editor) error {
		return confirmLabels(editor, map[topology.NodeID]cluster.NodeLabels{1: labels})
	}), ErrHostInTwoRacks)

	current := f.editNodes(func(node *cluster.Node) { node.Rack, node.UnconfirmedLabels = "r1", nil }, 1)
	require.ElementsMatch(t, []topology.NodeID{1, 2, 3, 4}, listConflictIDs(current))
}

// F1184, F1185, F1187.
func TestNewHostCountsInARenamedRack(t *testing.T) {
	labels := cluster.NodeLabels{Rack: "hall1-r0", Cohort: "c0"}
	renameRack := func(f hostFixture) {
		f.editNodes(func(node *cluster.Node) { node.UnconfirmedLabels = &labels }, 1, 2, 3, 4)
	}
	for _, role := range []config.Role{config.RoleStorage, config.RoleMetadata} {
		for _, isRenamedFirst := range []bool{true, false} {
			f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
			if isRenamedFirst {
				renameRack(f)
			}
			f.addDisk(func(info *cluster.NodeInfo) {
				info.Address, info.Machine, info.Rack = getHostAddress(10, 91), 77, labels.Rack
				info.Roles = []config.Role{role}
			})
			renameRack(f)
			current := f.GetMap()
			require.Empty(t, listConflictIDs(current))
			require.Equal(t, cluster.NodeUp, current.Nodes[91].State)
			require.Equal(t, current.Nodes[1].GetPlacementNode().GetDomainName(placement.JoinedRackDomain),
				current.Nodes[91].GetPlacementNode().GetDomainName(placement.JoinedRackDomain))
			require.Equal(t, 2, current.CountLargestRack([]topology.Peer{{ID: 1}, {ID: 91}}))
		}
	}
}

// F1591, F1595.
func TestNewHostInheritsNoRackFromWrongFiles(t *testing.T) {
	for rack, idsByConfiguredRack := range map[string]map[string][]topology.NodeID{
		"r5": {"r5": {1}},
		"r1": {"r1": {1, 2, 3, 4}, "r0": {5, 6, 7, 8}},
	} {
		t.Run(rack, func(t *testing.T) {
			f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
			for configuredRack, ids := range idsByConfiguredRack {
				labels := cluster.NodeLabels{Rack: configuredRack, Cohort: "c0"}
				f.editNodes(func(node *cluster.Node) { node.UnconfirmedLabels = &labels }, ids...)
			}
			current := f.addDisk(func(info *cluster.NodeInfo) {
				info.Address, info.Machine, info.Rack = getHostAddress(10, 91), 77, rack
			})
			require.Equal(t, rack, current.Nodes[91].Rack)
			require.Empty(t, current.ListRenamedRackNodes(current.Nodes[91]))
		})
	}
}

// F1186. The other nodes are still recorded as up, as after a cold start.
func TestRebootKeepsTheHostCount(t *testing.T) {
	f := newMachineFixture(t, release.Level5, narrowHostProfile, 2, 9)
	ids := f.initialMap.SelectNodeIDs(cluster.Node.IsPermanentStorage)
	current := f.editNodes(func(node *cluster.Node) { node.Address = getHostAddress(10+int(node.ID), node.ID) }, ids...)
	for _, id := range []topology.NodeID{1, 10, 2, 11, 3, 12, 4, 13} {
		info := current.Nodes[id].NodeInfo
		info.Incarnation, info.Machine = 1, f.initialMap.Nodes[id].Machine+70
		current = f.registerNode(info)
		require.Equal(t, 2, countPlacementHosts(current), "node %s", id)
		require.Equal(t, placement.NodeDomain, current.FailureDomain, "node %s", id)
	}
}

func TestNodeThatKeepsItsAddressOnAnotherMachineIsNoReboot(t *testing.T) {
	for name, machine := range map[string]clock.MachineID{"new machine": 77, "known machine": 2} {
		f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
		f.restartNode(1, 1, func(info *cluster.NodeInfo) { info.Machine = machine })
		// The other nodes answer the next probe.
		current := f.MustEditMap(func(editor mapstore.Editor) error {
			for id := topology.NodeID(2); id <= 4; id++ {
				editor.UpdateNode(editor.Nodes[id], mapstore.ApplyInfo(editor.Nodes[id], f.initialMap.Nodes[id].NodeInfo, release.Level5))
			}
			return nil
		})
		require.Equal(t, machine, current.Nodes[1].Machine, name)
		for id := topology.NodeID(2); id <= 4; id++ {
			require.Equal(t, f.initialMap.Nodes[id].NodeInfo, current.Nodes[id].NodeInfo, name)
		}
	}
}

// F1183.
func TestOutageOfOneOfTwoMachinesKeepsTheFailureDomain(t *testing.T) {
	f := newMachineFixture(t, release.Level5, narrowHostProfile, 2, 9)
	ids := f.initialMap.SelectNodeIDs(cluster.Node.IsPermanentStorage)
	current := f.editNodes(func(node *cluster.Node) { node.Address = getHostAddress(10+int(node.ID), node.ID) }, ids...)
	require.Equal(t, placement.NodeDomain, current.FailureDomain)
	secondMachineIDs := current.SelectNodeIDs(func(node cluster.Node) bool { return node.Machine == 2 })
	for _, state := range []cluster.NodeState{cluster.NodeDown, cluster.NodeLost, cluster.NodeUp} {
		require.Equal(t, placement.NodeDomain, f.setNodeStates(state, secondMachineIDs...).FailureDomain, state)
	}
}
