package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// newMachineFixture is newHostFixture at level. The hosts have nodesPerHost nodes each, and machine IDs from 1.
func newMachineFixture(
	t *testing.T, level release.Level, profile erasure.Profile, hostCount, nodesPerHost int,
) hostFixture {
	hostSizes := make([]int, hostCount)
	for index := range hostSizes {
		hostSizes[index] = nodesPerHost
	}
	f := newHostFixture(t, profile, hostSizes...)
	f.initialMap = f.MustEditMap(func(editor mapstore.Editor) error {
		next := editor.Config
		next.FormatVersion = level
		editor.PutConfig(next)
		for id, node := range editor.Nodes {
			if id != 0 {
				node.Machine = clock.MachineID(1 + (int(id)-1)/nodesPerHost)
				editor.PutNode(node)
			}
		}
		return nil
	})
	return f
}

// restartNode registers the node id with the disk of nextID, after change has been applied to its initial description.
func (f hostFixture) restartNode(id, nextID topology.NodeID, change func(*cluster.NodeInfo)) *cluster.Map {
	info := f.initialMap.Nodes[id].NodeInfo
	info.ID, info.Incarnation = nextID, f.stopNodes(id).Version
	change(&info)
	return f.registerNode(info)
}

func setHostIndex(hostIndex int) func(*cluster.NodeInfo) {
	return func(info *cluster.NodeInfo) { info.Address = getHostAddress(hostIndex, info.ID) }
}

func countPlacementHosts(clusterMap *cluster.Map) int {
	hosts := map[string]bool{}
	for _, node := range clusterMap.ListNodes(cluster.Node.IsPermanentStorage) {
		hosts[node.GetPlacementNode().Host] = true
	}
	return len(hosts)
}

func TestPartlyRenumberedHostCountsOnce(t *testing.T) {
	type restart struct {
		id, nextID topology.NodeID
		hostIndex  int
	}
	for name, restarts := range map[string][]restart{
		"one new address":     {{1, 1, 10}, {2, 2, 10}, {3, 3, 10}, {4, 4, 10}},
		"new disks":           {{1, 91, 10}, {2, 2, 10}, {3, 93, 10}},
		"replaced first disk": {{1, 1, 10}, {1, 91, 10}},
		"two new addresses":   {{1, 1, 10}, {2, 2, 11}, {3, 3, 11}},
		"corrected address":   {{1, 1, 10}, {1, 1, 11}},
		"reversal":            {{1, 1, 10}, {2, 2, 10}, {3, 3, 10}, {4, 4, 10}, {1, 1, 0}, {2, 2, 0}},
		"second renumbering":  {{1, 1, 10}, {2, 2, 10}, {3, 3, 10}, {4, 4, 10}, {1, 1, 11}, {2, 2, 11}, {1, 1, 10}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
			for index, restart := range restarts {
				current := f.restartNode(restart.id, restart.nextID, setHostIndex(restart.hostIndex))
				require.Equal(t, 5, countPlacementHosts(current), "restart %d", index)
				selected, err := current.SelectNodes(
					cluster.NodeSelector{Hosts: []string{current.Nodes[restart.nextID].GetHost()}})
				require.NoError(t, err)
				require.Len(t, selected, 4, "restart %d", index)
			}
			require.Equal(t, 5, countPlacementHosts(f.stopNodes(2)))
			f.replaceLeader()
			require.Equal(t, 5, countPlacementHosts(f.GetMap()))
		})
	}
}

func TestHostThatBootsWithTwoAddressesCountsOnce(t *testing.T) {
	const machineAfterBoot = 77
	f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
	for id, hostIndex := range []int{10, 10, 0, 0} {
		f.restartNode(topology.NodeID(id+1), topology.NodeID(id+1), func(info *cluster.NodeInfo) {
			info.Address, info.Machine = getHostAddress(hostIndex, info.ID), machineAfterBoot
		})
	}
	require.Equal(t, 5, countPlacementHosts(f.GetMap()))
}

func TestNodeOnAnotherMachineLeavesItsHost(t *testing.T) {
	f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
	current := f.restartNode(1, 1, func(info *cluster.NodeInfo) { info.Address, info.Machine = getHostAddress(10, 1), 77 })
	require.Equal(t, 6, countPlacementHosts(current))

	current = f.restartNode(2, 2, func(info *cluster.NodeInfo) { info.Address, info.Machine = getHostAddress(1, 2), 2 })
	require.Equal(t, 6, countPlacementHosts(current))

	// The node fails with the machine of its boot ID, and with the host of its address.
	require.Equal(t, 5, countPlacementHosts(f.restartNode(2, 2, setHostIndex(1))))
}

func TestDeclaringAHostKeepsTheFailureDomain(t *testing.T) {
	f := newMachineFixture(t, release.Level5, narrowHostProfile, 2, 8)
	for id := topology.NodeID(1); id <= 16; id++ {
		current := f.restartNode(id, id, func(info *cluster.NodeInfo) { info.Host = fmt.Sprint("host", info.Machine) })
		require.Equal(t, placement.NodeDomain, current.FailureDomain, "node %s", id)
		requirePolicyFits(t, current, "node %s", id)
	}
}

func TestFormerHostIsNotStoredBeforeLevel5(t *testing.T) {
	f := newMachineFixture(t, release.Level5-1, wideHostProfile, 5, 4)
	require.Empty(t, f.restartNode(1, 1, setHostIndex(10)).Nodes[1].FormerHost)
}

// addDisk registers a new node beside node 1, after change has been applied to its description.
func (f hostFixture) addDisk(change func(*cluster.NodeInfo)) *cluster.Map {
	info := f.initialMap.Nodes[1].NodeInfo
	info.ID, info.Name, info.Address = 91, "n91", getHostAddress(0, 91)
	change(&info)
	return f.registerNode(info)
}

// F1074.
func TestNewDiskThatIsFirstWithANameCountsWithItsMachine(t *testing.T) {
	declareHost := func(info *cluster.NodeInfo) { info.Host = "alpha" }
	t.Run("declared host", func(t *testing.T) {
		f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
		require.Equal(t, 5, countPlacementHosts(f.addDisk(declareHost)))
		for id := topology.NodeID(1); id <= 4; id++ {
			require.Equal(t, 5, countPlacementHosts(f.restartNode(id, id, declareHost)), "node %s", id)
		}
	})
	t.Run("the only file without a host", func(t *testing.T) {
		f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
		for id := topology.NodeID(1); id <= 4; id++ {
			f.restartNode(id, id, declareHost)
		}
		require.Equal(t, 5, countPlacementHosts(f.addDisk(func(*cluster.NodeInfo) {})))
	})
	t.Run("new address", func(t *testing.T) {
		f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
		f.addDisk(setHostIndex(10))
		require.Equal(t, 5, countPlacementHosts(f.restartNode(1, 1, setHostIndex(10))))
	})
	t.Run("before level 5", func(t *testing.T) {
		f := newMachineFixture(t, release.Level5-1, wideHostProfile, 5, 4)
		before := f.addDisk(declareHost)
		next := before.Config
		next.FormatVersion = release.Level5
		require.Equal(t, 5, countPlacementHosts(before.ApplyDelta(cluster.Delta{Config: &next})))
		require.Equal(t, 6, countPlacementHosts(before))
	})
}

func TestNodeMovesBetweenTheHostsOfAClusterOnOneMachine(t *testing.T) {
	f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
	f.initialMap = f.MustEditMap(func(editor mapstore.Editor) error {
		for _, node := range editor.Nodes {
			node.Machine = 1
			editor.PutNode(node)
		}
		return nil
	})
	require.Equal(t, 5, countPlacementHosts(f.restartNode(1, 1, setHostIndex(1))))
}

// F1080.
func TestMachineTakesTheAddressOfALostNode(t *testing.T) {
	f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
	f.setNodeStates(cluster.NodeLost, 1)
	for id := topology.NodeID(2); id <= 4; id++ {
		require.Equal(t, 5, countPlacementHosts(f.restartNode(id, id, setHostIndex(10))), "node %s", id)
	}
	for id := topology.NodeID(5); id <= 8; id++ {
		require.Equal(t, 5, countPlacementHosts(f.restartNode(id, id, setHostIndex(0))), "node %s", id)
	}
}

// F1080.
func TestMachineTakesTheAddressOfANodeThatIsDown(t *testing.T) {
	f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
	f.stopNodes(1)
	for id := topology.NodeID(2); id <= 8; id++ {
		hostIndex := 10
		if id > 4 {
			hostIndex = 0
		}
		require.Equal(t, 5, countPlacementHosts(f.restartNode(id, id, setHostIndex(hostIndex))), "node %s", id)
	}
	current := f.GetMap()
	for id, expectedIDs := range map[topology.NodeID][]topology.NodeID{2: {1, 2, 3, 4}, 5: {5, 6, 7, 8}} {
		selected, err := current.SelectNodes(cluster.NodeSelector{Hosts: []string{current.Nodes[id].GetHost()}})
		require.NoError(t, err)
		require.ElementsMatch(t, expectedIDs, cluster.ListNodeIDs(selected))
	}
}

// L10.
func TestMachineWithTwoAddressesCountsOnce(t *testing.T) {
	f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
	require.Equal(t, 5, countPlacementHosts(f.addDisk(setHostIndex(10))))
	for _, id := range []topology.NodeID{91, 1, 2, 3, 4} {
		require.Equal(t, 5, countPlacementHosts(f.stopNodes(id)), "without node %s", id)
	}
}

func TestDeclaredHostsOfOneMachineStayApart(t *testing.T) {
	f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
	for id := topology.NodeID(1); id <= 4; id++ {
		f.restartNode(id, id, func(info *cluster.NodeInfo) { info.Host = "alpha" })
	}
	require.Equal(t, 6, countPlacementHosts(f.addDisk(func(info *cluster.NodeInfo) { info.Host = "beta" })))
}
