package nodeadmin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/adminconn"
	"restripe/internal/admin/describe"
	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/config"
	"restripe/internal/control/planner"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// newDrainingMap has a node in each of racks, with 10 bytes free. The first 7 form a tablet, and node 1 is draining.
func newDrainingMap(racks string) *cluster.Map {
	clusterMap := &cluster.Map{
		Config: cluster.Config{Settings: metadata.NewDefaultSettings()}, Nodes: map[topology.NodeID]cluster.Node{},
	}
	var members []topology.Peer
	for index, rack := range racks {
		id := topology.NodeID(index + 1)
		clusterMap.Nodes[id] = cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
			ID: id, Name: fmt.Sprint(index), Rack: string(rack),
			Roles: []config.Role{config.RoleStorage, config.RoleMetadata}, FreeBytes: 10,
		}}
		members = append(members, topology.Peer{ID: id})
	}
	clusterMap.Tablets = map[tablet.ID]cluster.Tablet{1: {ID: 1, Members: members[:7]}}
	return clusterMap.PreviewNodes([]topology.NodeID{1}, cluster.NewDrainChange(false))
}

func TestDrainObstacles(t *testing.T) {
	require.Contains(t, describe.JoinReasons(listReplicaRefusals(newDrainingMap("abbbccc"))), "needs 7 members")
	require.Contains(t, describe.JoinReasons(listReplicaRefusals(newDrainingMap("abbbcccc"))), "loss of a rack")
	require.Empty(t, listReplicaRefusals(newDrainingMap("abbbccca")))

	require.Contains(t, describe.JoinReasons(listWriteRefusals(newDrainingMap("abcdefghi"))),
		"needs 9 storage nodes, and 8")
	require.Empty(t, listWriteRefusals(newDrainingMap("abcdefghij")))

	for storedBytes, expectedCount := range map[int64]int{60: 0, 61: 1} {
		usage := reporting.UsageReport{Nodes: map[topology.NodeID]reporting.NodeUsage{1: {StoredBytes: storedBytes}}}
		require.Len(t, listSpaceRefusals(newDrainingMap("abcdefg"), usage), expectedCount)
	}
}

func TestDrainKeepsRackToleranceOfNewVolumes(t *testing.T) {
	for racks, expectedCount := range map[string]int{"aaabbbbccc": 1, "aaaabbbccc": 0, "aaaaabbbbb": 0} {
		draining := newDrainingMap(racks)
		before := draining.PreviewNodes([]topology.NodeID{1}, func(node *cluster.Node) {
			node.Intent = cluster.NodeIntent{}
		})
		before.Config = reconfig.RaiseFailureDomain(before)
		draining.Config = before.Config
		require.Len(t, listToleranceRefusals(before, draining), expectedCount, racks)
	}
}

// F1671. configured has the rack in each server's file. The last drainCount servers drain.
func TestDrainKeepsToleranceOfUnconfirmedRacks(t *testing.T) {
	const recorded = "aaabbbcccddd"
	for _, testCase := range []struct {
		configured                string
		drainCount, expectedCount int
	}{{"abbbbbcccddd", 3, 1}, {"abbbbbcccddd", 2, 0}, {recorded, 3, 0}, {"zzzzzzzzzzzz", 3, 0}} {
		before := newDrainingMap(recorded)
		before.FormatVersion = release.Level5
		for id, node := range before.Nodes {
			info := node.NodeInfo
			info.Rack = testCase.configured[id-1 : id]
			node.SetInfo(info)
			node.Intent = cluster.NodeIntent{}
			before.Nodes[id] = node
		}
		drainingIDs := []topology.NodeID{12, 11, 10}[:testCase.drainCount]
		draining := before.PreviewNodes(drainingIDs, cluster.NewDrainChange(false))
		require.Len(t, listUnconfirmedRackRefusals(before, draining), testCase.expectedCount, testCase)
	}
}

// selectFirstNode has the cohorts old and new, with a node in each of their racks. It selects the first node of old.
func selectFirstNode(oldRacks, newRacks string) selection {
	clusterMap := newDrainingMap(oldRacks + newRacks)
	for id, node := range clusterMap.Nodes {
		node.Cohort, node.Intent = "old", (cluster.NodeIntent{})
		if int(id) > len(oldRacks) {
			node.Cohort = "new"
		}
		clusterMap.Nodes[id] = node
	}
	return selection{clusterMap, []cluster.Node{clusterMap.Nodes[1]}}
}

func TestCohortObstacles(t *testing.T) {
	const fullRacks = "aaabbbcccdddeee"
	for name, test := range map[string]struct {
		oldRacks, newRacks string
		allowsOtherCohorts bool
		storedBytes        int64
		expectedPattern    string
	}{
		"spare node":        {fullRacks + "a", fullRacks, false, 0, "^$"},
		"single cohort":     {fullRacks, "", false, 0, "^$"},
		"already too small": {"abcdefghi", "abcdefghi", false, 0, "^$"},
		"too few nodes": {
			fullRacks, fullRacks, false, 0,
			`cohort old would keep 14 nodes in 5 racks.* needs 15 .* move to cohort new \(6\+3\)`,
		},
		"too few racks": {
			fullRacks + "b", fullRacks, false, 0, "cohort old would keep 15 nodes .* at most 3 in each rack",
		},
		"no receiver":   {fullRacks, "a", false, 0, "would be shared"},
		"allowed":       {fullRacks, fullRacks, true, 150, "^$"},
		"full receiver": {fullRacks, fullRacks, true, 151, "holds 151 bytes.* 150 free"},
	} {
		usage := reporting.UsageReport{
			Nodes: map[topology.NodeID]reporting.NodeUsage{2: {StoredBytes: test.storedBytes}},
		}
		require.Regexp(t, test.expectedPattern,
			describe.JoinReasons(listCohortRefusals(selectFirstNode(test.oldRacks, test.newRacks), usage,
				test.allowsOtherCohorts)), name)
	}
}

// F1269. A move is blocked from a target's refusal until the map has the free space of that target.
func TestWaitForDrainOutlastsABriefBlockage(t *testing.T) {
	clusterMap := newDrainingMap("abcdefg")
	selected := selection{Map: clusterMap, nodes: []cluster.Node{clusterMap.Nodes[1]}}
	var blockage adminconn.BlockageTimer
	startedAt := time.Now()
	observeDrain := func(elapsed time.Duration, isBlocked bool) error {
		var backlog reporting.Backlog
		backlog.AddVolume(0, planner.Step{IsBlocked: isBlocked, Err: errkind.NoSpace.Errorf("the target is full")})
		_, err := describeDrain(selected, reporting.UsageReport{
			Nodes: map[topology.NodeID]reporting.NodeUsage{1: {ShardCount: 1, StoredBytes: 1}},
			Drain: backlog,
		}, &blockage, startedAt.Add(elapsed))
		return err
	}
	require.NoError(t, observeDrain(0, true))
	require.NoError(t, observeDrain(time.Second, false))
	require.NoError(t, observeDrain(time.Minute, true))
	require.ErrorContains(t, observeDrain(2*time.Minute, true), "the drain is blocked")
}

// F1407
func TestWaitForDrainNamesTheNodesThatAreDownOrLost(t *testing.T) {
	for _, state := range []cluster.NodeState{cluster.NodeDown, cluster.NodeLost} {
		clusterMap := newDrainingMap("abcdefg").PreviewNodes([]topology.NodeID{2}, func(node *cluster.Node) {
			node.Name, node.State, node.Roles = "absent", state, []config.Role{config.RoleStorage}
		})
		selected := selection{Map: clusterMap, nodes: []cluster.Node{clusterMap.Nodes[1]}}
		usage := reporting.UsageReport{Nodes: map[topology.NodeID]reporting.NodeUsage{1: {ShardCount: 1}}}
		usage.Drain.AddVolume(0, planner.Step{IsBlocked: true, Err: errkind.NoSpace.Errorf("too few other nodes")})
		var blockage adminconn.BlockageTimer
		pending, err := describeDrain(selected, usage, &blockage, time.Now())
		require.NoError(t, err)
		require.Contains(t, pending, "down or lost: absent")
		_, err = describeDrain(selected, usage, &blockage, time.Now().Add(time.Minute))
		require.ErrorContains(t, err, "down or lost: absent")
	}
}
