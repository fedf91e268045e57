package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/controller"
	"restripe/internal/control/durability"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

// newModelHistory returns 90 days of 36,500 disks that end ageDays before observationStart.
func newModelHistory(failurePercent, ageDays int) durability.History {
	history := durability.History{}
	for offset := range 90 {
		history[durability.GetDay(observationStart)-durability.Day(ageDays+offset)] = durability.Sample{DiskDays: 36_500, FailureCount: failurePercent}
	}
	return history
}

// newTestAdvisor has a new cohort of 16 nodes with an imported failure rate of 1%. editNode changes its first node.
func newTestAdvisor(profile erasure.Profile, editNode func(*cluster.Node)) advisor {
	a := advisor{Map: &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{}}, name: "c0", imported: ModelHistories{"A": newModelHistory(1, 1)}}
	a.Settings = metadata.NewDefaultSettings()
	a.Settings.DefaultProfile = profile
	for index := range 16 {
		node := cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
			ID: topology.NodeID(index + 1), Name: fmt.Sprint("n", index), Address: fmt.Sprintf("host-%d:1", index), Rack: fmt.Sprint(index % 8), Cohort: a.name,
			Roles: []config.Role{config.RoleStorage}, LinkBandwidth: 1 << 30, CapacityBytes: 1 << 40, FreeBytes: 1 << 39, RepairFreeBytes: 1 << 39,
		}}
		if index == 0 && editNode != nil {
			editNode(&node)
		}
		a.Nodes[node.ID], a.nodes = node, append(a.nodes, node)
	}
	a.record.observeCohort(a.nodes, profile, observationStart)
	return a
}

func TestAdviceKeepsProtectionOfEndangeredCohort(t *testing.T) {
	for name, test := range map[string]struct {
		editNode        func(*cluster.Node)
		editAdvisor     func(*advisor)
		expectedProfile string
	}{
		"Healthy":      {expectedProfile: "12+3"},
		"DrainedSpare": {func(node *cluster.Node) { node.Intent.IsDraining = true }, nil, "6+3"},
		"FullSpare":    {func(node *cluster.Node) { node.FreeBytes, node.RepairFreeBytes = 0, 0 }, nil, "6+3"},
		"UnderRepair":  {nil, func(a *advisor) { a.usage.RepairVolumeCount = 1 }, "6+3"},
		"OwnFailures": {nil, func(a *advisor) {
			a.record.History.AddSample(durability.GetDay(observationStart), durability.Sample{DiskDays: 16, FailureCount: 6})
		}, "6+3"},
		"WorseModelEndsEarlier":  {nil, func(a *advisor) { a.imported["B"] = newModelHistory(14, 93) }, "6+3"},
		"BetterModelEndsEarlier": {nil, func(a *advisor) { a.imported = ModelHistories{"A": newModelHistory(5, 1), "B": newModelHistory(0, 93)} }, "6+3"},
	} {
		t.Run(name, func(t *testing.T) {
			a := newTestAdvisor(observedProfile, test.editNode)
			if test.editAdvisor != nil {
				test.editAdvisor(&a)
			}
			advice := a.describeCohort(observationStart).Advice
			require.Equal(t, test.expectedProfile, advice.Recommended.String(), advice.Reason)
		})
	}
}

func TestAdviceRecommendsOnlySplitsThatFitOnEveryNode(t *testing.T) {
	for fullNode, expectedProfile := range map[string]string{"n3": "12+3", "node of another cohort": "6+3"} {
		a := newTestAdvisor(erasure.Profile{DataCount: 12, ParityCount: 3}, nil)
		a.imported["A"] = newModelHistory(7, 1)
		cohort, err := a.adviseCohort(observationStart, func(cluster.WaveRequest) (WaveProgress, error) {
			return WaveProgress{Shortfalls: []controller.SpaceShortfall{{Node: fullNode}}}, nil
		})
		require.NoError(t, err)
		require.Equal(t, expectedProfile, cohort.Advice.Recommended.String())
	}
}

func TestFailureIsWithdrawnWhenPurgedNodeReturns(t *testing.T) {
	var record cohortRecord
	up, replaced := []cluster.Node{{State: cluster.NodeUp}}, []cluster.Node{{State: cluster.NodeReplaced}}
	for index, nodes := range [][]cluster.Node{up, replaced, nil, up, up} {
		record.observeCohort(nodes, observedProfile, observationStart.AddDate(0, 0, index))
		require.Equal(t, []int{0, 1, 1, 0, 0}[index], record.getHistory().SumSamples().FailureCount, "day %d", index)
	}
}

func TestReplacementOfWorkingDiskIsNoFailure(t *testing.T) {
	draining := cluster.NodeIntent{IsDraining: true}
	// Node 1 has the name first, and each of claimers takes it in turn.
	for name, test := range map[string]struct {
		node          cluster.Node
		claimers      []topology.NodeID
		expectedCount int
	}{
		"empty disk":                {cluster.Node{}, []topology.NodeID{2}, 1},
		"drained first":             {cluster.Node{Intent: draining}, []topology.NodeID{2}, 0},
		"failed during the drain":   {cluster.Node{Intent: draining, DownReason: cluster.DiskFailed}, []topology.NodeID{2}, 1},
		"unmounted once":            {cluster.Node{}, []topology.NodeID{2, 1}, 0},
		"drained, back, then empty": {cluster.Node{Intent: draining}, []topology.NodeID{2, 1, 3}, 1},
	} {
		info := cluster.NodeInfo{ID: 1, Name: "n1", Roles: []config.Role{config.RoleStorage}}
		test.node.NodeInfo, test.node.State, test.node.Epoch = info, cluster.NodeDown, 1
		f, record := newRootFixture(t, test.node), cohortRecord{}
		for _, info.ID = range test.claimers {
			clusterMap := f.editMap(func(editor mapEditor) error { return editor.claimName(editor.indexNameHolders(), info) })
			record.observeCohort(listCohortNodes(clusterMap)[""], observedProfile, observationStart)
		}
		require.Equal(t, test.expectedCount, record.getHistory().SumSamples().FailureCount, name)
	}
}
