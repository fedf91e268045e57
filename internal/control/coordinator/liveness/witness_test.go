package liveness

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/tablettest"
)

const witnessServerCount = 8

// listDownNodes returns the nodes that any round of runDetectorRounds has marked down.
func listDownNodes(t *testing.T, nodeCount int, canReach func(prober, node topology.NodeID) bool) []topology.NodeID {
	_, _, down := runDetectorRounds(t, nodeCount, canReach)
	return down
}

// runDetectorRounds runs rounds of the detector on node 1, in which every probe ends at once. The first nodes are the
// metadata servers.
func runDetectorRounds(
	t *testing.T, nodeCount int, canReach func(prober, node topology.NodeID) bool,
) (m *Monitor, clusterMap *cluster.Map, down []topology.NodeID) {
	clusterMap = &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{}}
	clusterMap.Settings.Code.ParitySlots = 3
	for index := range nodeCount {
		info := cluster.NodeInfo{
			ID: topology.NodeID(index + 1), Address: fmt.Sprintf("host-%d:1", index), Rack: fmt.Sprint(index % 16),
			Roles: []config.Role{config.RoleStorage},
		}
		if index < witnessServerCount {
			info.Roles = []config.Role{config.RoleMetadata}
		}
		clusterMap.Nodes[info.ID] = cluster.Node{NodeInfo: info, State: cluster.NodeUp}
	}
	endpoint := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 1})
	root := mapstore.Root{Leader: tablettest.StartLeader(t), Client: mapclient.New(endpoint.Client, nil)}
	m = NewMonitor(t.Context(), root, nil)
	getMachine := newMachineLookup(clusterMap)
	require.EqualValues(t, 1, root.Leader.GetNodeID())
	// An answer clears the earlier failures, so the failures come last.
	probeGroups := func(groups map[topology.Peer]groupRequest) {
		for _, isAnswered := range []bool{true, false} {
			for peer, group := range groups {
				prober := max(peer.ID, 1)
				for _, target := range append(group.Awaited, group.Unawaited...) {
					result := probeResult{Node: target.ID, Failure: unreachableFailure}
					if isAnswered {
						result = probeResult{Node: target.ID, Reply: &ProbeReply{}}
					}
					if canReach(1, prober) && canReach(prober, target.ID) == isAnswered {
						m.addResults(getMachine(prober), time.Now(), result)
					}
				}
			}
		}
	}
	for range 2 * secondaryRoundInterval {
		startedAt, delegates := time.Now(), m.ListDelegates(clusterMap)
		probeGroups(m.assignGroups(delegates, clusterMap.ListNodes(IsMonitored)))
		m.markLateNodes(clusterMap, startedAt)
		probeGroups(m.assignWitnesses(clusterMap, delegates))
		for id, node := range clusterMap.Nodes {
			if m.observations[id].isDown && node.State == cluster.NodeUp {
				node.State, down = cluster.NodeDown, append(down, id)
				clusterMap.Nodes[id] = node
			}
		}
	}
	return m, clusterMap, down
}

// F535: the witness was fixed, so two broken links kept a node down.
func TestNodeThatOneServerReachesDoesNotStayDown(t *testing.T) {
	const nodeCount, node = 40, 20
	for reaching := topology.NodeID(2); reaching <= witnessServerCount; reaching++ {
		m, _, _ := runDetectorRounds(t, nodeCount, func(prober, probed topology.NodeID) bool {
			return probed != node || prober == reaching
		})
		require.False(t, m.observations[node].isDown, "only server %d reaches the node", reaching)
	}
}

// L17, F245.
func TestStatusAndSweepsFindTheOnlyServerThatReachesANode(t *testing.T) {
	const nodeCount, node = 80, 20
	for reaching := topology.NodeID(2); reaching <= witnessServerCount; reaching++ {
		m, clusterMap, _ := runDetectorRounds(t, nodeCount, func(prober, probed topology.NodeID) bool {
			return probed != node || prober == reaching
		})
		record, expected := clusterMap.Nodes[node], clusterMap.Nodes[reaching].GetPeer()
		if primary, _ := m.ListDelegates(clusterMap).SelectDelegates(record); primary == expected {
			require.Zero(t, m.NewAnsweredServerLookup(clusterMap)(node, primary))
			continue
		}
		require.Equal(t, map[topology.Peer]groupRequest{expected: {Awaited: []topology.Peer{record.GetPeer()}}},
			m.assignSecondaries(clusterMap, []cluster.Node{record}))
	}
}

// F768: only the root's leader, or one delegate, probed a node that asked for its registration.
func TestApplicantGetsAWitnessAfterAFailedProbe(t *testing.T) {
	m, clusterMap, _ := runDetectorRounds(t, 40, func(_, _ topology.NodeID) bool { return true })
	applicants := []cluster.Node{{NodeInfo: cluster.NodeInfo{ID: 100, Address: "new:1"}, State: cluster.NodeUp}}
	require.Len(t, m.assignApplicants(clusterMap, applicants), 1)
	m.addResults("leader", time.Now(), probeResult{Node: 100, Failure: unreachableFailure})
	probers := map[topology.Peer]bool{}
	for range 1000 {
		for peer, group := range m.assignApplicants(clusterMap, applicants) {
			require.Equal(t, []topology.Peer{applicants[0].GetPeer()}, group.Awaited)
			probers[peer] = true
		}
	}
	require.Len(t, probers, witnessServerCount)
}

func TestBrokenLinksOfThreeServersMarkNoStorageNodeDown(t *testing.T) {
	for _, nodeCount := range []int{40, 200} {
		for firstBroken := topology.NodeID(1); firstBroken <= 2; firstBroken++ {
			t.Run(fmt.Sprintf("%dNodes/FromServer%d", nodeCount, firstBroken), func(t *testing.T) {
				require.Empty(t, listDownNodes(t, nodeCount, func(prober, node topology.NodeID) bool {
					return node <= witnessServerCount || prober < firstBroken || prober >= firstBroken+3
				}))
			})
		}
	}
}

func TestDeadNodesOfManyRacksAreMarkedDown(t *testing.T) {
	for _, nodeCount := range []int{40, 200} {
		down := listDownNodes(t, nodeCount, func(_, node topology.NodeID) bool { return node <= 5 })
		require.Len(t, down, nodeCount-5)
	}
}

func TestSweepRetriesUseExcludedServersLast(t *testing.T) {
	client := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 2}).Client
	root := mapstore.Root{Leader: tablettest.StartLeader(t), Client: mapclient.New(client, nil)}
	m := NewMonitor(t.Context(), root, nil)
	newServer := func(id topology.NodeID, state cluster.NodeState, reason cluster.DownReason) cluster.Node {
		return cluster.Node{
			NodeInfo: cluster.NodeInfo{ID: id, Roles: []config.Role{config.RoleMetadata}}, State: state,
			DownReason: reason,
		}
	}
	clusterMap := new(cluster.Map).ApplyDelta(cluster.Delta{Nodes: []cluster.Node{
		newServer(root.Leader.GetNodeID(), cluster.NodeDown, cluster.BrokenLink),
		newServer(11, cluster.NodeDown, cluster.BrokenLink),
		newServer(12, cluster.NodeDown, cluster.NoAnswer), newServer(13, cluster.NodeReplaced, cluster.BrokenLink),
	}})
	require.Equal(t, []topology.Peer{{ID: 11}}, m.ListOtherServers(clusterMap))
	clusterMap = clusterMap.ApplyDelta(cluster.Delta{
		Version: 1, Nodes: []cluster.Node{newServer(14, cluster.NodeUp, 0)},
	})
	require.Equal(t, []topology.Peer{{ID: 14}, {ID: 11}}, m.ListOtherServers(clusterMap))
}

func TestNodesThatShareALinkGetTheFirstUpNodeOfTheirHostAsBroker(t *testing.T) {
	clusterMap, group := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{}}, groupRequest{}
	for id, address := range map[topology.NodeID]string{1: "a:1", 2: "a:2", 3: "a:3", 4: "b:1", 5: "b:2"} {
		info := cluster.NodeInfo{ID: id, Address: address, SharesLink: id != 4}
		clusterMap.Nodes[id] = cluster.Node{NodeInfo: info, State: cluster.NodeUp}
		group = group.addNode(clusterMap.Nodes[id], id%2 == 0)
	}
	var brokers linkBrokers
	requireBrokers := func(expected ...topology.NodeID) {
		group.LinkBrokers = brokers.listBrokers(clusterMap, group)
		for index, brokerID := range expected {
			require.Equal(t, clusterMap.Nodes[brokerID].GetPeer(), group.getProbe(topology.NodeID(index+1)).LinkBroker)
		}
	}
	requireBrokers(1, 1, 1, 0, 5)
	first := clusterMap.Nodes[1]
	first.State = cluster.NodeDown
	clusterMap.Nodes[1], clusterMap.Version = first, 1
	requireBrokers(2, 2, 2, 0, 5)
}
