package membership

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/roottest"
	"restripe/internal/control/coordinator/wave"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

var (
	wideHostProfile   = erasure.Profile{DataCount: 12, ParityCount: 3}
	narrowHostProfile = erasure.Profile{DataCount: 6, ParityCount: 3}
)

// hostFixture has one rack, whose nodes all answer. Their IDs count from 1, host by host.
type hostFixture struct {
	roottest.Fixture
	initialMap *cluster.Map
}

func getHostAddress(hostIndex int, id topology.NodeID) string {
	return fmt.Sprintf("127.0.1.%d:%d", 1+hostIndex, 7000+uint64(id))
}

func newHostFixture(t *testing.T, profile erasure.Profile, hostSizes ...int) hostFixture {
	f := hostFixture{Fixture: roottest.New(t, cluster.Node{})}
	f.initialMap = f.MustEditMap(func(editor mapstore.Editor) error {
		var id topology.NodeID
		for hostIndex, nodeCount := range hostSizes {
			for range nodeCount {
				id++
				info := cluster.NodeInfo{
					ID: id, Name: fmt.Sprint("n", id), Address: getHostAddress(hostIndex, id), Rack: "r0", Cohort: "c0",
					Roles: []config.Role{config.RoleStorage},
				}
				editor.PutNode(cluster.Node{State: cluster.NodeUp, NodeInfo: info, Epoch: 1})
			}
		}
		next := editor.Config
		next.Settings.DefaultProfile = profile
		editor.PutConfig(next)
		return nil
	})
	return f
}

func (f hostFixture) stopNodes(ids ...topology.NodeID) *cluster.Map {
	return f.setNodeStates(cluster.NodeDown, ids...)
}

func (f hostFixture) setNodeStates(state cluster.NodeState, ids ...topology.NodeID) *cluster.Map {
	return f.MustEditMap(func(editor mapstore.Editor) error {
		for _, id := range ids {
			if node := editor.Nodes[id]; node.State != cluster.NodeReplaced {
				node.State = state
				editor.PutNode(node)
			}
		}
		return nil
	})
}

// declareHosts names each host after its initial address. Afterwards, moveNode changes only a node's address.
func (f *hostFixture) declareHosts() {
	f.initialMap = f.MustEditMap(func(editor mapstore.Editor) error {
		for _, node := range editor.Nodes {
			node.Host = node.GetHost()
			editor.PutNode(node)
		}
		return nil
	})
}

func startWave(f roottest.Fixture, profile erasure.Profile) *cluster.Map {
	return f.MustEditMap(func(editor mapstore.Editor) error {
		next, err := reconfig.PlanWave(editor.Map, cluster.WaveRequest{Profile: profile}, time.Now())
		editor.PutConfig(next)
		return err
	})
}

func getFittedProfile(clusterMap *cluster.Map, cohort string) erasure.Profile {
	return clusterMap.FitProfile(clusterMap.GetPolicy(cohort).Profile)
}

func requireHostTolerantWrites(t *testing.T, clusterMap *cluster.Map) {
	t.Helper()
	require.Equal(t, placement.HostDomain, clusterMap.FailureDomain)
	nodes := clusterMap.ListNodes(cluster.Node.IsRemainingStorage)
	require.Equal(t, placement.HostDomain, cluster.GetAttainableDomain(nodes, getFittedProfile(clusterMap, "c0")))
}

func requirePolicyFits(t *testing.T, clusterMap *cluster.Map, messageAndArguments ...any) {
	t.Helper()
	require.Equal(t, clusterMap.Settings.DefaultProfile, getFittedProfile(clusterMap, "c0"), messageAndArguments...)
}

// restartNodes lets the nodes answer at their initial addresses, each in its own edit.
func (f hostFixture) restartNodes(ids ...topology.NodeID) (current *cluster.Map) {
	for _, id := range ids {
		current = f.setNodeStates(cluster.NodeUp, id)
	}
	return current
}

// moveNode registers the name of the node id on another host, with the disk of nextID.
func (f hostFixture) moveNode(id, nextID topology.NodeID, hostIndex int) *cluster.Map {
	info := f.initialMap.Nodes[id].NodeInfo
	info.ID, info.Address, info.Incarnation = nextID, getHostAddress(hostIndex, id), 1
	f.stopNodes(id)
	return f.registerNode(info)
}

func (f hostFixture) registerNode(info cluster.NodeInfo) *cluster.Map {
	return f.MustEditMap(func(editor mapstore.Editor) error {
		return ClaimName(editor, mapstore.IndexNameHolders(editor.Map), info)
	})
}

// replaceLeader simulates a failover, after which only the committed records remain.
func (f *hostFixture) replaceLeader() { f.Store = mapstore.New() }

// addNode registers a storage node with a new name.
func (f hostFixture) addNode(id topology.NodeID, hostIndex int) {
	info := f.initialMap.Nodes[1].NodeInfo
	info.ID, info.Name, info.Address = id, fmt.Sprint("n", id), getHostAddress(hostIndex, id)
	f.registerNode(info)
}

func TestChangeOfHostKeepsTheHostToleranceOfWrites(t *testing.T) {
	for name, nextID := range map[string]topology.NodeID{"same disk": 4, "empty disk": 99} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
			current := f.moveNode(4, nextID, 0)
			requireHostTolerantWrites(t, current)
			require.Equal(t, narrowHostProfile, getFittedProfile(current, "c0"))
		})
	}
}

func TestChangeOfHostBesideADownNodeKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
	f.stopNodes(5, 7)
	requireHostTolerantWrites(t, f.moveNode(4, 4, 0))
}

func TestChangeOfHostFromAStoppedHostKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
	f.stopNodes(5, 6)
	requireHostTolerantWrites(t, f.moveNode(4, 4, 0))
}

func TestDistributionOfAStoppedHostKeepsTheHostToleranceOfWrites(t *testing.T) {
	for name, hostIndexes := range map[string][]int{"new host first": {5, 0, 2, 3}, "existing hosts": {0, 0, 0, 0}} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(t, wideHostProfile, 3, 4, 3, 3, 3)
			f.stopNodes(4, 5, 6, 7)
			for index, hostIndex := range hostIndexes {
				id := topology.NodeID(4 + index)
				requireHostTolerantWrites(t, f.moveNode(id, id, hostIndex))
			}
		})
	}
}

func TestChangeOfHostBesideAStoppedHostKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
	f.stopNodes(7, 8, 9)
	requireHostTolerantWrites(t, f.moveNode(4, 4, 0))
}

func TestChangeOfHostToADownNodeKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
	f.stopNodes(1)
	requireHostTolerantWrites(t, f.moveNode(4, 4, 0))
}

func TestReturnOfADestinationNodeRestoresTheHostToleranceOfWrites(t *testing.T) {
	for _, stoppedIDs := range [][]topology.NodeID{{1}, {1, 2, 3}, {1, 2, 3, 5, 6}} {
		f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
		f.stopNodes(stoppedIDs...)
		f.moveNode(4, 4, 0)
		requireHostTolerantWrites(t, f.restartNodes(stoppedIDs...))
	}
}

func TestSwapBetweenStoppedHostsKeepsThePolicy(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
	f.stopNodes(1, 2, 3, 4, 5, 6)
	f.moveNode(4, 4, 0)
	f.restartNodes(2, 3)
	f.moveNode(1, 1, 1)
	requirePolicyFits(t, f.restartNodes(5, 6))
}

func TestChangeOfHostNarrowsTheTargetOfAWaveAndKeepsItsState(t *testing.T) {
	for _, state := range []cluster.WaveState{cluster.WaveRunning, cluster.WavePaused} {
		for _, nextID := range []topology.NodeID{4, 99} {
			f := newHostFixture(t, narrowHostProfile, 3, 3, 3, 3, 3)
			startWave(f.Fixture, wideHostProfile)
			f.MustEditMap(func(editor mapstore.Editor) error {
				return wave.ApplyState(editor, wave.StateRequest{State: state})
			})
			current := f.moveNode(4, nextID, 0)
			requireHostTolerantWrites(t, current)
			require.Equal(t, state, current.Wave.State)
			require.Equal(t, state == cluster.WavePaused, current.IsCohortPaused("c0"))

			info := current.Nodes[nextID].NodeInfo
			info.Address, info.Incarnation = getHostAddress(5, 4), 2
			require.Equal(t, wideHostProfile, getFittedProfile(f.registerNode(info), "c0"))
		}
	}
}

func TestSwapOfStoppedNodesKeepsThePolicy(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
	f.stopNodes(1, 4)
	f.moveNode(4, 4, 0)
	requirePolicyFits(t, f.moveNode(1, 1, 1))
}

func TestNewAddressesOfAllHostsKeepThePolicy(t *testing.T) {
	for profile, hostSizes := range map[erasure.Profile][]int{
		narrowHostProfile: {8, 8}, wideHostProfile: {4, 3, 3, 3, 2},
	} {
		f := newHostFixture(t, profile, hostSizes...)
		for id := range f.initialMap.Nodes {
			f.stopNodes(id)
		}
		id := topology.NodeID(len(f.initialMap.Nodes) - 1)
		for hostIndex := len(hostSizes) - 1; hostIndex >= 0; hostIndex-- {
			for range hostSizes[hostIndex] {
				requirePolicyFits(t, f.moveNode(id, id, 10+hostIndex), "node %s at %s", id, profile)
				id--
			}
		}
	}
}

func TestSwapOfHostAddressesKeepsThePolicy(t *testing.T) {
	for _, hasDeclaredHosts := range []bool{false, true} {
		f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
		if hasDeclaredHosts {
			f.declareHosts()
		}
		current := f.stopNodes(1, 2, 3, 4, 5, 6)
		for _, id := range []topology.NodeID{1, 4, 5, 2, 3, 6} {
			current = f.moveNode(id, id, 1-int(id-1)/3)
			requireHostTolerantWrites(t, current)
			if hasDeclaredHosts {
				requirePolicyFits(t, current, "node %s", id)
			}
		}
		requirePolicyFits(t, current)
	}
}

func TestNewAddressOfAHostRefusesNoNodeAndKeepsThePolicy(t *testing.T) {
	for name, scenario := range map[string]struct {
		addedBeforeStop, addedAfterStop []topology.NodeID
		// The leader changes before the move of failoverID, and its probes of the host fail before that of detectionID.
		failoverID, detectionID topology.NodeID
	}{
		"new disk":                 {addedAfterStop: []topology.NodeID{91}},
		"three new disks":          {addedAfterStop: []topology.NodeID{91, 92, 93}},
		"new disk before the stop": {addedBeforeStop: []topology.NodeID{91}},
		"failover":                 {failoverID: 4},
		"late detection":           {detectionID: 4},
	} {
		for profile, hostSizes := range map[erasure.Profile][]int{
			narrowHostProfile: {8, 8}, wideHostProfile: {8, 4, 4, 4},
		} {
			t.Run(fmt.Sprint(name, " at ", profile), func(t *testing.T) {
				f := newHostFixture(t, profile, hostSizes...)
				if scenario.detectionID != 0 {
					// Nodes that are up at two addresses are on two hosts, unless they declare one.
					f.declareHosts()
				}
				ids := []topology.NodeID{1, 2, 3, 4, 5, 6, 7, 8}
				for _, id := range scenario.addedBeforeStop {
					f.addNode(id, 10)
				}
				f.restartNodes(ids...)
				if scenario.detectionID == 0 {
					f.stopNodes(ids...)
				}
				for _, id := range scenario.addedAfterStop {
					f.addNode(id, 10)
				}
				for index, id := range ids {
					switch id {
					case scenario.failoverID:
						f.replaceLeader()
					case scenario.detectionID:
						f.stopNodes(ids[index:]...)
					}
					requirePolicyFits(t, f.moveNode(id, id, 10), "node %s", id)
				}
			})
		}
	}
}

func TestChangeOfHostFromAHostThatStoppedBeforeAFailoverKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
	f.stopNodes(4, 5, 6)
	f.replaceLeader()
	requireHostTolerantWrites(t, f.moveNode(4, 4, 0))
}

func TestChangeOfHostAfterAFailoverKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
	f.stopNodes(4, 7, 8, 9)
	f.replaceLeader()
	requireHostTolerantWrites(t, f.moveNode(4, 4, 0))
}

func TestChangeOfHostBesideAFailedDiskKeepsTheHostToleranceOfWrites(t *testing.T) {
	for name, prepareCluster := range map[string]func(hostFixture){
		"beside a new disk":   func(f hostFixture) { f.stopNodes(18); f.addNode(99, 4) },
		"beside a moved disk": func(f hostFixture) { f.stopNodes(18); f.moveNode(14, 14, 4) },
		"on the destination":  func(f hostFixture) { f.stopNodes(4) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(t, wideHostProfile, 4, 3, 3, 4, 4)
			prepareCluster(f)
			f.stopNodes(1, 2, 3)
			requireHostTolerantWrites(t, f.moveNode(5, 5, 0))
			requireHostTolerantWrites(t, f.restartNodes(1, 2, 3))
		})
	}
}

func TestChangeOfHostToANewAddressOfAnotherHostKeepsTheHostToleranceOfWrites(t *testing.T) {
	// Nodes 1 to 3 are the host with the new address. Node 4 comes from the other stopped host.
	for _, ids := range [][]topology.NodeID{{1, 2, 3, 4}, {1, 2, 4, 3}, {1, 4, 2, 3}, {4, 1, 2, 3}} {
		for _, hasFailover := range []bool{false, true} {
			t.Run(fmt.Sprint("node 4 at index ", slices.Index(ids, 4), ", failover ", hasFailover), func(t *testing.T) {
				f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
				f.stopNodes(1, 2, 3, 4, 5, 6)
				if hasFailover {
					f.replaceLeader()
				}
				for _, id := range ids {
					requireHostTolerantWrites(t, f.moveNode(id, id, 10))
				}
			})
		}
	}
}

func TestChangeOfHostToTheNewAddressOfAStoppedHostKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
	f.stopNodes(1, 2, 3)
	for _, id := range []topology.NodeID{4, 1, 2, 3} {
		requireHostTolerantWrites(t, f.moveNode(id, id, 10))
	}
}

func TestChangeOfHostWhileAThirdHostHasTwoAddressesKeepsTheHostToleranceOfWrites(t *testing.T) {
	for name, stoppedIDs := range map[string][]topology.NodeID{
		"running destination": nil, "stopped destination": {1, 2, 3},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(t, wideHostProfile, 3, 3, 4, 3, 3)
			f.stopNodes(append(stoppedIDs, 7, 8, 9, 10)...)
			f.moveNode(7, 7, 10)
			f.moveNode(4, 4, 0)
			f.restartNodes(stoppedIDs...)
			f.moveNode(8, 8, 10)
			f.moveNode(9, 9, 10)
			requireHostTolerantWrites(t, f.moveNode(10, 10, 10))
		})
	}
}

func TestChangeOfHostToAHostAddedAfterTheStopKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3)
	f.stopNodes(4, 5, 6)
	for _, id := range []topology.NodeID{91, 92, 93} {
		f.addNode(id, 10)
	}
	// Without declared hosts, the added nodes may be new disks of the stopped host at its new address.
	require.Equal(t, placement.NodeDomain, f.GetMap().FailureDomain)
	f.restartNodes(4, 5, 6)
	f.stopNodes(4, 5, 6)
	requireHostTolerantWrites(t, f.moveNode(4, 4, 10))
}

func TestSwapThatStartsTheMovedNodesFirstKeepsThePolicy(t *testing.T) {
	for _, hostSizes := range [][]int{{3, 4, 3, 3, 3}, {2, 4, 3, 3, 3}, {3, 3, 3, 3, 3}} {
		for firstHostIndex := range 2 {
			f := newHostFixture(t, wideHostProfile, hostSizes...)
			var otherIDs []topology.NodeID
			movedIDs := []topology.NodeID{1, topology.NodeID(hostSizes[0] + hostSizes[1])}
			for id := movedIDs[0] + 1; id < movedIDs[1]; id++ {
				otherIDs = append(otherIDs, id)
			}
			f.stopNodes(append(otherIDs, movedIDs...)...)
			for _, hostIndex := range []int{firstHostIndex, 1 - firstHostIndex} {
				f.moveNode(movedIDs[hostIndex], movedIDs[hostIndex], 1-hostIndex)
			}
			requirePolicyFits(t, f.restartNodes(otherIDs...), "hosts %v, first move from host %d", hostSizes,
				firstHostIndex)
		}
	}
}

func TestSwapWithALateNodeKeepsThePolicy(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 4, 3, 3, 3)
	f.stopNodes(1, 2, 3, 4, 5, 6, 7)
	f.moveNode(1, 1, 1)
	f.restartNodes(5, 6, 7, 2, 3)
	requirePolicyFits(t, f.moveNode(4, 4, 0))
}

func TestAddedDiskOnAStoppedDestinationKeepsTheHostToleranceOfWrites(t *testing.T) {
	const addedID, movedID = 91, 4
	for addedIndex := range 7 {
		ids := slices.Insert([]topology.NodeID{movedID, 1, 2, 3, 5, 6}, addedIndex, addedID)
		t.Run(fmt.Sprint("added disk at index ", addedIndex), func(t *testing.T) {
			f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
			f.stopNodes(1, 2, 3, 4, 5, 6)
			for _, id := range ids {
				switch id {
				case addedID:
					f.addNode(id, 0)
				case movedID:
					f.moveNode(id, id, 0)
				default:
					f.restartNodes(id)
				}
			}
			requireHostTolerantWrites(t, f.GetMap())
		})
	}
}

var hostMoveSeedCount = flag.Int("seeds", 400, "number of seeds of TestHostMoveProperties")

// TestHostMoveProperties stops hosts, moves disks, changes addresses and the leader, and registers the nodes in a
// random order. The nodes of odd seeds declare no host.
func TestHostMoveProperties(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	seedCount := *hostMoveSeedCount
	lostCount, needlessCount := 0, 0
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 3))
			sizes := [][]int{
				{3, 3, 3, 3, 3}, {3, 4, 3, 3, 3}, {4, 4, 4, 4}, {5, 5, 5}, {3, 3, 3, 3, 2, 2},
			}[random.IntN(5)]
			f, hostIndexes := newHostFixture(t, wideHostProfile, sizes...), map[topology.NodeID]int{}
			for hostIndex, size := range sizes {
				for range size {
					hostIndexes[topology.NodeID(len(hostIndexes)+1)] = hostIndex
				}
			}
			canPlaceStripe := func() bool {
				nodeCounts, chunkCount := map[int]int{}, 0
				for _, hostIndex := range hostIndexes {
					if nodeCounts[hostIndex]++; nodeCounts[hostIndex] <= wideHostProfile.ParityCount {
						chunkCount++
					}
				}
				return chunkCount >= wideHostProfile.GetWidth()
			}
			wasTolerant, stoppedHosts := canPlaceStripe(), random.Perm(len(sizes))[:2]
			stopped := slices.DeleteFunc(slices.Sorted(maps.Keys(hostIndexes)), func(id topology.NodeID) bool {
				return !slices.Contains(stoppedHosts, hostIndexes[id])
			})
			f.stopNodes(stopped...)
			for range random.IntN(4) {
				hostIndexes[stopped[random.IntN(len(stopped))]] = stoppedHosts[random.IntN(2)]
			}
			addressIndexes := map[int]int{}
			for _, hostIndex := range stoppedHosts {
				addressIndexes[hostIndex] = hostIndex + 10*random.IntN(2)
			}
			failoverIndex := random.IntN(3 * len(stopped))
			for index, stoppedIndex := range random.Perm(len(stopped)) {
				if index == failoverIndex {
					f.replaceLeader()
				}
				id := stopped[stoppedIndex]
				info := f.initialMap.Nodes[id].NodeInfo
				info.Address, info.Incarnation = getHostAddress(addressIndexes[hostIndexes[id]], id), 1
				if seed%2 == 0 {
					info.Host = fmt.Sprint("127.0.1.", 1+hostIndexes[id])
				}
				f.registerNode(info)
			}
			current := f.GetMap()
			profile := getFittedProfile(current, "c0")
			nodes := current.ListNodes(cluster.Node.IsRemainingStorage)
			domain := min(current.FailureDomain, cluster.GetAttainableDomain(nodes, profile))
			if wasTolerant && domain < placement.HostDomain {
				lostCount++
			}
			if profile != wideHostProfile && (canPlaceStripe() || !wasTolerant) {
				needlessCount++
			}
		})
	}
	if lostCount+needlessCount > 0 {
		t.Errorf("of %d seeds, %d lose the host tolerance of writes, and %d narrow them needlessly", seedCount,
			lostCount, needlessCount)
	}
}
