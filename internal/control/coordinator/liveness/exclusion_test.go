package liveness

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
)

func TestExclusionLeavesEnoughNodesInServiceForAWrite(t *testing.T) {
	clusterMap, nodes := &cluster.Map{
		Config: cluster.Config{Settings: metadata.NewDefaultSettings()},
	}, make([]cluster.Node, 12)
	for index := range nodes {
		nodes[index].Roles = []config.Role{config.RoleStorage}
	}
	require.Equal(t, 3, getExclusionLimit(clusterMap, nodes))
	nodes[0].Intent.IsDraining, nodes[1].Intent.MaintenanceExpiry = true, 1
	require.Equal(t, 1, getExclusionLimit(clusterMap, nodes))
}

func TestExclusionAddsNoFailureToALostRack(t *testing.T) {
	for name, test := range map[string]struct {
		rackSizes                []int
		lostCount, expectedCount int
	}{
		"equal racks":       {[]int{3, 3, 3, 3, 3, 3, 3}, 3, 0},
		"smallest rack":     {[]int{3, 8, 8, 8, 8, 8}, 3, 0},
		"nodes of 3 racks":  {slices.Repeat([]int{1}, 21), 3, 0},
		"two nodes":         {[]int{3, 3, 3, 3, 3, 3, 3}, 2, 1},
		"few of many nodes": {slices.Repeat([]int{40}, 10), 3, 1},
	} {
		delta := cluster.Delta{Version: 1, Config: &cluster.Config{Settings: metadata.NewDefaultSettings()}}
		for rack, size := range test.rackSizes {
			for range size {
				info := cluster.NodeInfo{
					ID: topology.NodeID(len(delta.Nodes) + 1), Rack: strconv.Itoa(rack),
					Roles: []config.Role{config.RoleStorage},
				}
				delta.Nodes = append(delta.Nodes, cluster.Node{NodeInfo: info, State: cluster.NodeUp})
			}
		}
		excluded := planExclusion((&cluster.Map{}).ApplyDelta(delta), delta.Nodes[test.lostCount:],
			[]link{{20, topology.NodeID(len(delta.Nodes))}}, nil)
		require.Len(t, excluded, test.expectedCount, name)
	}
}

func TestNodesWithoutShardsDoNotCountTowardsTheExclusionLimit(t *testing.T) {
	delta := cluster.Delta{Version: 1, Config: &cluster.Config{Settings: metadata.NewDefaultSettings()}}
	for index := range 21 {
		info := cluster.NodeInfo{
			ID: topology.NodeID(index + 1), Rack: strconv.Itoa(index / 3), Roles: []config.Role{config.RoleStorage},
		}
		delta.Nodes = append(delta.Nodes, cluster.Node{NodeInfo: info, State: cluster.NodeUp})
	}
	planBesideLostRack := func(emptyNodes ...topology.NodeID) []topology.NodeID {
		return planExclusion((&cluster.Map{}).ApplyDelta(delta), delta.Nodes[3:], []link{{5, 21}, {9, 21}}, nil,
			emptyNodes...)
	}
	require.Empty(t, planBesideLostRack())
	require.Equal(t, []topology.NodeID{21}, planBesideLostRack(1, 2, 3), "the rack has been repaired")
	require.Equal(t, []topology.NodeID{21}, planBesideLostRack(21), "the node is only a target of the repair")
}

func listLinks(callers, callees []topology.NodeID) (links []link) {
	for _, caller := range callers {
		for _, callee := range callees {
			links = append(links, link{caller, callee})
		}
	}
	return links
}

func TestSelectVertexCover(t *testing.T) {
	type nodes = []topology.NodeID
	for name, testCase := range map[string]struct {
		links                        []link
		previousCover, expectedCover nodes
	}{
		"healed link":                  {nil, nodes{1}, nil},
		"one direction":                {[]link{{2, 1}}, nil, nodes{2}},
		"tie keeps the previous cover": {[]link{{1, 2}}, nodes{2}, nodes{2}},
		"one callee of three callers":  {listLinks(nodes{1, 2, 3}, nodes{4}), nodes{1}, nodes{4}},
		"three nodes that cannot dial": {listLinks(nodes{5, 6, 7}, nodes{1, 2, 3, 4}), nil, nodes{5, 6, 7}},
		"two racks": {
			append(listLinks(nodes{1, 3, 5}, nodes{2, 4, 6}), listLinks(nodes{2, 4, 6}, nodes{1, 3, 5})...), nil,
			nodes{1, 3, 5},
		},
	} {
		require.ElementsMatch(t, testCase.expectedCover,
			selectVertexCover(testCase.links, testCase.previousCover, len(testCase.links)), name)
	}
}

func listNodeIDs(first, last, step int) (ids []topology.NodeID) {
	for id := first; id <= last; id += step {
		ids = append(ids, topology.NodeID(id))
	}
	return ids
}

func TestExclusionIsBounded(t *testing.T) {
	type nodes = []topology.NodeID
	// Node i is in rack i modulo the rack count.
	firstRack, secondRack := listNodeIDs(1, 3993, 33), listNodeIDs(2, 3993, 33)
	// The greedy cover takes node 2 and then the whole first rack.
	partialRackCut := listLinks(nodes{2}, firstRack)
	for index, id := range firstRack {
		partialRackCut = append(partialRackCut, link{id, topology.NodeID(3 + 33*index)})
	}
	for name, testCase := range map[string]struct {
		nodeCount, rackCount, downCount int
		links                           []link
		previous, expected              nodes
	}{
		"all links of 18 nodes": {18, 6, 0, listLinks(listNodeIDs(1, 9, 1), listNodeIDs(10, 18, 1)), nil, nil},
		"earlier exclusions stay": {
			18, 6, 0, listLinks(listNodeIDs(2, 9, 1), listNodeIDs(10, 18, 1)), nodes{1, 12}, nodes{12},
		},
		"three nodes that cannot dial": {
			18, 6, 0, []link{{1, 4}, {2, 4}, {3, 4}, {1, 5}, {2, 6}, {3, 7}}, nil, nodes{1, 2, 3},
		},
		"9 nodes have none to spare":    {9, 3, 0, []link{{1, 2}}, nil, nil},
		"nor have 9 of 18":              {18, 6, 9, []link{{1, 2}}, nodes{1}, nil},
		"10 nodes have one to spare":    {10, 5, 0, []link{{1, 2}}, nil, nodes{1}},
		"8 failed nodes leave none":     {18, 6, 8, []link{{1, 2}}, nil, nil},
		"two racks of 33":               {3993, 33, 0, listLinks(firstRack, secondRack), nil, firstRack},
		"a rack that is partly cut off": {3993, 33, 0, partialRackCut, nil, firstRack},
		"200 nodes in all racks": {
			3993, 33, 0, listLinks(listNodeIDs(1, 200, 1), listNodeIDs(201, 400, 1)), nil, nil,
		},
	} {
		clusterMap := &cluster.Map{
			Config: cluster.Config{Settings: metadata.NewDefaultSettings()}, Nodes: map[topology.NodeID]cluster.Node{},
		}
		m := NewMonitor(t.Context(), mapstore.Root{Client: mapclient.New(nil, nil)}, nil)
		for index, id := range listNodeIDs(1, testCase.nodeCount, 1) {
			info := cluster.NodeInfo{
				ID: id, Rack: fmt.Sprint(index % testCase.rackCount), Roles: []config.Role{config.RoleStorage},
			}
			clusterMap.Nodes[id] = cluster.Node{NodeInfo: info, State: cluster.NodeUp}
			m.observations[id] = &observation{
				reply: &ProbeReply{}, isDown: index >= testCase.nodeCount-testCase.downCount,
			}
		}
		for _, broken := range testCase.links {
			m.links[broken] = &linkObservation{failureCount: brokenLinkFailureCount}
		}
		m.excludedAt = map[topology.NodeID]time.Time{}
		for _, id := range testCase.previous {
			m.excludedAt[id] = time.Now()
		}
		m.updateExcludedNodes(clusterMap)
		require.ElementsMatch(t, testCase.expected, slices.Collect(maps.Keys(m.excludedAt)), name)
	}
}

func TestExclusionAddsNoFailureToAVolumeWithScatteredLosses(t *testing.T) {
	const nodeCount, rackCount, lostCount = 400, 10, 3
	delta := cluster.Delta{Version: 1, Config: &cluster.Config{Settings: metadata.NewDefaultSettings()}}
	for index := range nodeCount {
		node := cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
			ID: topology.NodeID(index + 1), Rack: strconv.Itoa(index % rackCount),
			Roles: []config.Role{config.RoleStorage}, RepairFreeBytes: 1 << 40,
		}}
		if index < lostCount {
			node.State = cluster.NodeLost
		}
		delta.Nodes = append(delta.Nodes, node)
	}
	for _, id := range planExclusion((&cluster.Map{}).ApplyDelta(delta), delta.Nodes[lostCount:], []link{{4, 5}}, nil) {
		delta.Nodes[id-1].State, delta.Nodes[id-1].DownReason = cluster.NodeLost, cluster.BrokenLink
	}
	state := volumemeta.VolumeState{
		Usage: volumemeta.Usage{LogicalBytes: 12 << 20, BlocksByUsedSlots: map[int]int64{12: 256}},
	}
	state.Volume = volumemeta.Volume{
		Code: delta.Config.Settings.Code, Profile: erasure.Profile{DataCount: 12, ParityCount: 3}, IsSealed: true,
	}
	for slot, role := range state.Code.ListRoles(state.Profile) {
		state.Shards = append(state.Shards,
			volumemeta.Shard{Number: state.ShardCount, Role: role, Node: topology.NodeID(slot + 1), IsTrimmed: true})
		state.ShardCount++
	}
	step := planner.Decide(state, planner.Environment{Map: (&cluster.Map{}).ApplyDelta(delta)})
	require.Equal(t, planner.Begin, step.Action, step.Err)
	require.Len(t, step.Next.Operation.Pending, lostCount+1)
}

// F535. Nodes 1 to 15 store shards, 16 to 20 are metadata servers, and 20 is a gateway too.
func TestFewBrokenLinksOfMetadataServersExcludeNoNode(t *testing.T) {
	type nodes = []topology.NodeID
	for name, test := range map[string]struct{ first, second, expected nodes }{
		"one server":                {nodes{1}, nodes{16}, nil},
		"two servers":               {nodes{1}, nodes{16, 17}, nil},
		"four servers":              {nodes{1}, nodes{16, 17, 18, 19}, nodes{1}},
		"four storage nodes":        {nodes{16}, nodes{1, 2, 3, 4}, nodes{16}},
		"a server with a gateway":   {nodes{1}, nodes{20}, nodes{1}},
		"two storage nodes as well": {nodes{1}, nodes{2, 3, 16}, nodes{1}},
		"between servers":           {nodes{16}, nodes{17, 18}, nodes{16}},
	} {
		delta := cluster.Delta{Config: &cluster.Config{Settings: metadata.NewDefaultSettings()}}
		m := NewMonitor(t.Context(), mapstore.Root{Client: mapclient.New(nil, nil)}, nil)
		for index, id := range listNodeIDs(1, 20, 1) {
			info := cluster.NodeInfo{ID: id, Rack: fmt.Sprint(index % 5), Roles: []config.Role{config.RoleStorage}}
			if id > 15 {
				info.Roles = []config.Role{config.RoleMetadata}
			}
			if id == 20 {
				info.Roles = append(info.Roles, config.RoleGateway)
			}
			delta.Nodes = append(delta.Nodes, cluster.Node{NodeInfo: info, State: cluster.NodeUp})
			m.observations[id] = &observation{reply: &ProbeReply{}}
		}
		for _, broken := range append(listLinks(test.first, test.second), listLinks(test.second, test.first)...) {
			m.links[broken] = &linkObservation{failureCount: brokenLinkFailureCount}
		}
		m.updateExcludedNodes(new(cluster.Map).ApplyDelta(delta))
		require.ElementsMatch(t, test.expected, slices.Collect(maps.Keys(m.excludedAt)), name)
	}
}
