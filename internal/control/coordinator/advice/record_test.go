package advice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/control/coordinator/roottest"
	"restripe/internal/control/durability"
	"restripe/internal/erasure"
)

var (
	observationStart = time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)
	observedProfile  = erasure.Profile{DataCount: 6, ParityCount: 3}
)

func TestOnlyDiskFailuresAreCounted(t *testing.T) {
	up, down := &cluster.Node{State: cluster.NodeUp}, &cluster.Node{
		State: cluster.NodeDown, DownReason: cluster.NoAnswer,
	}
	lost, replaced := &cluster.Node{
		State: cluster.NodeLost, DownReason: cluster.NoAnswer,
	}, &cluster.Node{State: cluster.NodeReplaced}
	failed, unlinked := &cluster.Node{
		State: cluster.NodeLost, DownReason: cluster.DiskFailed,
	}, &cluster.Node{State: cluster.NodeLost, DownReason: cluster.BrokenLink}
	drained := &cluster.Node{
		State: cluster.NodeLost, DownReason: cluster.NoAnswer, Intent: cluster.NodeIntent{IsDraining: true},
	}
	removed := &cluster.Node{State: cluster.NodeReplaced, Intent: cluster.NodeIntent{IsRemoved: true}}
	removedAfterReturn := &cluster.Node{State: cluster.NodeReplaced, Epoch: 1, Intent: removed.Intent}
	// The states are 4 days apart, and nil means that the node has left the map.
	for name, test := range map[string]struct {
		states        []*cluster.Node
		expectedCount int
	}{
		"restart":                {[]*cluster.Node{up, down, up}, 0},
		"short outage":           {[]*cluster.Node{up, lost, lost}, 0},
		"long outage":            {[]*cluster.Node{up, lost, lost, lost, lost}, 1},
		"long outage that ends":  {[]*cluster.Node{up, lost, lost, lost, up}, 0},
		"broken link":            {[]*cluster.Node{up, unlinked, unlinked, unlinked}, 0},
		"failed disk":            {[]*cluster.Node{up, failed}, 1},
		"failed, then replaced":  {[]*cluster.Node{up, failed, replaced, replaced}, 1},
		"empty directory":        {[]*cluster.Node{up, replaced}, 1},
		"drained, then removed":  {[]*cluster.Node{up, drained, drained, drained, removed, nil}, 0},
		"lost, then removed":     {[]*cluster.Node{up, lost, removed, nil, nil}, 1},
		"unobserved return":      {[]*cluster.Node{up, lost, removedAfterReturn, nil}, 0},
		"removed while it is up": {[]*cluster.Node{up, removed, nil}, 0},
	} {
		var record cohortRecord
		for index, state := range test.states {
			var nodes []cluster.Node
			if state != nil {
				nodes = append(nodes, *state)
			}
			record.observeCohort(nodes, observedProfile, observationStart.AddDate(0, 0, 4*index))
		}
		require.Equal(t, test.expectedCount, record.getHistory().SumSamples().FailureCount, name)
	}
}

// F802.
func TestEmptyDiskOfANodeThatKeepsItsIDCountsOnce(t *testing.T) {
	newUpNode := func(diskID uint64) cluster.Node {
		return cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{ShardDiskID: diskID}}
	}
	failed, drained := cluster.Node{State: cluster.NodeLost, DownReason: cluster.DiskFailed}, newUpNode(7)
	drained.Intent.IsDraining = true
	for name, test := range map[string]struct {
		states        []cluster.Node
		expectedCount int
	}{
		"lost, then replaced":       {[]cluster.Node{newUpNode(0), failed, newUpNode(7), newUpNode(7)}, 1},
		"lost, then back":           {[]cluster.Node{newUpNode(0), failed, newUpNode(0)}, 0},
		"replaced twice at once":    {[]cluster.Node{newUpNode(0), newUpNode(7), newUpNode(8)}, 2},
		"from another cohort":       {[]cluster.Node{newUpNode(7), newUpNode(7)}, 0},
		"new identity file":         {[]cluster.Node{newUpNode(7), newUpNode(0), newUpNode(7)}, 0},
		"drained, then replaced":    {[]cluster.Node{newUpNode(0), drained}, 0},
		"failed, drained, replaced": {[]cluster.Node{newUpNode(0), failed, drained}, 1},
	} {
		var record cohortRecord
		for index, state := range test.states {
			nodes, outages, now := []cluster.Node{state}, record.Outages, observationStart.AddDate(0, 0, index)
			record.observeCohort(nodes, observedProfile, now)
			record.countReplacedDisks(nodes, outages, now)
		}
		require.Equal(t, test.expectedCount, record.getHistory().SumSamples().FailureCount, name)
	}
}

// F1384.
func TestReturningShardDiskWithdrawsItsFailure(t *testing.T) {
	const initial, unknown, failed = cluster.InitialShardDiskID, 0, 99
	for name, test := range map[string]struct {
		diskIDs        []uint64
		expectedCounts []int
	}{
		"initial disk":            {[]uint64{initial, 7, initial, 8}, []int{0, 1, 0, 1}},
		"second disk":             {[]uint64{initial, 7, 8, 7}, []int{0, 1, 2, 1}},
		"before the level":        {[]uint64{unknown, initial, 7, unknown, 8}, []int{0, 0, 1, 1, 2}},
		"exchanged repeatedly":    {[]uint64{initial, 7, initial, 7, initial}, []int{0, 1, 0, 0, 0}},
		"replacement has failed":  {[]uint64{initial, 7, failed, initial}, []int{0, 1, 2, 1}},
		"fails after its return":  {[]uint64{initial, 7, initial, failed, 7}, []int{0, 1, 0, 1, 1}},
		"replaced before a count": {[]uint64{7, initial}, []int{0, 0}},
	} {
		var record cohortRecord
		for index, diskID := range test.diskIDs {
			nodes := []cluster.Node{{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{ShardDiskID: diskID}}}
			if diskID == failed {
				nodes[0].State, nodes[0].DownReason, nodes[0].ShardDiskID = cluster.NodeLost, cluster.DiskFailed, unknown
			}
			outages, now := record.Outages, observationStart.AddDate(0, 0, index)
			record.observeCohort(nodes, observedProfile, now)
			record.countReplacedDisks(nodes, outages, now)
			require.Equal(t, test.expectedCounts[index], record.getHistory().SumSamples().FailureCount,
				"%s, observation %d", name, index)
		}
		now := record.ObservedAt.AddDate(0, 0, durability.RetainedDayCount)
		record.observeCohort(nil, observedProfile, now)
		record.countReplacedDisks(nil, nil, now)
		require.Empty(t, record.FormerDisks, name)
	}
}

func TestDiskDaysAreCountedInBoundedSpace(t *testing.T) {
	nodes := []cluster.Node{{State: cluster.NodeUp}, {State: cluster.NodeUp}, {State: cluster.NodeDown}}
	var record cohortRecord
	for elapsed := time.Duration(0); elapsed <= 24*time.Hour; elapsed += exposureInterval {
		require.True(t, record.observeCohort(nodes, observedProfile, observationStart.Add(elapsed)))
	}
	require.InDelta(t, 2, record.History.SumSamples().DiskDays, 1e-9)
	require.False(t, record.observeCohort(nodes, observedProfile, record.ObservedAt.Add(time.Second)))
	record.observeCohort(nodes, observedProfile, record.ObservedAt.AddDate(0, 1, 0))
	require.InDelta(t, 2, record.History.SumSamples().DiskDays, 0.03, "a stopped cluster adds no disk-days")
	for range 1000 {
		record.observeCohort(nodes, observedProfile, record.ObservedAt.AddDate(0, 0, 1))
	}
	require.Len(t, record.History, durability.RetainedDayCount)
	require.Less(t, len(codec.Encode(record)), 16<<10)
}

func removeTestNode(f roottest.Fixture, node cluster.Node) cluster.Node {
	request := membership.IntentRequest{
		Expected: map[topology.NodeID]cluster.NodeIntent{node.ID: node.Intent},
		Next:     map[topology.NodeID]cluster.NodeIntent{node.ID: {IsRemoved: true}},
	}
	return f.MustEditMap(func(
		editor mapstore.Editor,
	) error {
		return membership.ApplyIntents(editor, request)
	}).Nodes[node.ID]
}

func TestRemovalBeforeTheRepairDelayCountsDeadNodes(t *testing.T) {
	draining := cluster.NodeIntent{IsDraining: true}
	for name, test := range map[string]struct {
		node          cluster.Node
		expectedCount int
	}{
		"failed disk":           {cluster.Node{DownReason: cluster.DiskFailed}, 1},
		"no answer":             {cluster.Node{DownReason: cluster.NoAnswer}, 1},
		"failed during a drain": {cluster.Node{DownReason: cluster.DiskFailed, Intent: draining}, 1},
		"drained and stopped":   {cluster.Node{DownReason: cluster.NoAnswer, Intent: draining}, 0},
		"drained":               {cluster.Node{State: cluster.NodeUp, Intent: draining}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var record cohortRecord
			for _, node := range []cluster.Node{test.node, removeTestNode(roottest.New(t, test.node), test.node)} {
				record.observeCohort([]cluster.Node{node}, observedProfile, observationStart)
			}
			require.Equal(t, test.expectedCount, record.getHistory().SumSamples().FailureCount)
		})
	}
}
