package advice

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/control/coordinator/roottest"
	"restripe/internal/control/coordinator/wave"
	"restripe/internal/control/durability"
	"restripe/internal/control/reporting"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
)

// newModelHistory returns 90 days of 36,500 disks that end ageDays before observationStart.
func newModelHistory(failurePercent, ageDays int) durability.History {
	history := durability.History{}
	for offset := range 90 {
		history[durability.GetDay(observationStart)-durability.Day(ageDays+offset)] = durability.Sample{
			DiskDays: 36_500, FailureCount: failurePercent,
		}
	}
	return history
}

// newTestAdvisor has a new cohort of 16 nodes with an imported failure rate of 1%. editNode changes its first node.
func newTestAdvisor(profile erasure.Profile, editNode func(*cluster.Node)) advisor {
	a := advisor{
		Map: &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{}}, name: "c0",
		imported: ModelHistories{"A": newModelHistory(1, 1)},
	}
	a.Settings = metadata.NewDefaultSettings()
	a.Settings.DefaultProfile = profile
	for index := range 16 {
		node := cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
			ID: topology.NodeID(index + 1), Name: fmt.Sprint("n", index), Address: fmt.Sprintf("host-%d:1", index),
			Rack: fmt.Sprint(index % 8), Cohort: a.name,
			Roles: []config.Role{config.RoleStorage}, LinkBandwidth: 1 << 30, CapacityBytes: 1 << 40,
			FreeBytes: 1 << 39, RepairFreeBytes: 1 << 39,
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
			a.record.History.AddSample(durability.GetDay(observationStart),
				durability.Sample{DiskDays: 16, FailureCount: 6})
		}, "6+3"},
		"WorseModelEndsEarlier": {nil, func(a *advisor) { a.imported["B"] = newModelHistory(14, 93) }, "6+3"},
		"BetterModelEndsEarlier": {nil, func(a *advisor) {
			a.imported = ModelHistories{"A": newModelHistory(5, 1), "B": newModelHistory(0, 93)}
		}, "6+3"},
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
		cohort, err := a.adviseCohort(observationStart, func(cluster.WaveRequest) (wave.Progress, error) {
			return wave.Progress{Shortfalls: []reporting.SpaceShortfall{{Node: fullNode}}}, nil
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
		"empty disk":    {cluster.Node{}, []topology.NodeID{2}, 1},
		"drained first": {cluster.Node{Intent: draining}, []topology.NodeID{2}, 0},
		"failed during the drain": {
			cluster.Node{Intent: draining, DownReason: cluster.DiskFailed}, []topology.NodeID{2}, 1,
		},
		"unmounted once":            {cluster.Node{}, []topology.NodeID{2, 1}, 0},
		"drained, back, then empty": {cluster.Node{Intent: draining}, []topology.NodeID{2, 1, 3}, 1},
	} {
		info := cluster.NodeInfo{ID: 1, Name: "n1", Roles: []config.Role{config.RoleStorage}}
		test.node.NodeInfo, test.node.State, test.node.Epoch = info, cluster.NodeDown, 1
		f, record := roottest.New(t, test.node), cohortRecord{}
		for _, info.ID = range test.claimers {
			clusterMap := f.MustEditMap(func(editor mapstore.Editor) error {
				return membership.ClaimName(editor, mapstore.IndexNameHolders(editor.Map), info)
			})
			record.observeCohort(listCohortNodes(clusterMap)[""], observedProfile, observationStart)
		}
		require.Equal(t, test.expectedCount, record.getHistory().SumSamples().FailureCount, name)
	}
}

// newSiteAdvisor has 12 PB on 798 disks, with an imported failure rate of 2%.
func newSiteAdvisor(profile erasure.Profile, rackCount int) advisor {
	a := newTestAdvisor(profile, nil)
	template := a.nodes[0]
	a.nodes = nil
	for index := range 798 {
		node := template
		node.ID, node.Address = topology.NodeID(index+1), fmt.Sprintf("host-%d:1", index)
		node.Rack, node.FreeBytes, node.RepairFreeBytes, node.CapacityBytes = fmt.Sprint(
			index%rackCount), 8e12, 8e12, 28e12
		a.Nodes[node.ID], a.nodes = node, append(a.nodes, node)
	}
	a.usage.Cohorts = map[string]reporting.CohortBytes{a.name: {LogicalBytes: 12e15}}
	a.imported["A"] = newModelHistory(2, 1)
	return a
}

func TestAdviceCountsTheLossOfARack(t *testing.T) {
	wide := erasure.Profile{DataCount: 12, ParityCount: 3}
	for name, test := range map[string]struct {
		profile                erasure.Profile
		rackCount, paritySlots int
		maxRisk                float64
		expected, reason       string
	}{
		"many racks": {wide, 35, 4, 0, "12+3", "meets the target"},
		"few racks": {
			wide, 7, 3, 0, "6+3", "if the loss of a rack is to cost data with a probability of at most 1%",
		},
		"fourth parity":         {wide, 7, 4, 0, "12+4", "loss of a rack"},
		"accepted risk":         {wide, 7, 4, 0.05, "12+3", "meets the target"},
		"no merge in few racks": {observedProfile, 7, 3, 0, "6+3", "loss of a rack"},
		"cheaper fourth parity": {observedProfile, 7, 4, 0, "12+4", "12+4 tolerates"},
		"merge in many racks":   {observedProfile, 35, 4, 0, "12+3", "12+3 tolerates"},
		"one rack":              {observedProfile, 1, 3, 0, "12+3", "12+3 tolerates"},
	} {
		t.Run(name, func(t *testing.T) {
			a := newSiteAdvisor(test.profile, test.rackCount)
			a.Settings.Code.ParitySlots, a.Settings.Advice.MaxRackLossRisk = test.paritySlots, test.maxRisk
			advice := a.describeCohort(observationStart).Advice
			require.Equal(t, test.expected, advice.Recommended.String(), advice.Reason)
			require.Contains(t, advice.Reason, test.reason)
			fourParities := advice.Options[1]
			require.Equal(t, "12+4", fourParities.Profile.String())
			require.Equal(t, test.paritySlots == 3, strings.Contains(fourParities.Exclusion, "--parity-slots 4"))
		})
	}
}

// 8 racks of 2 nodes allow 2 chunks of a 6+3 stripe in a rack. The first has a third node, and 3 chunks of a volume.
func TestAdviceCountsTheChunksThatRacksHold(t *testing.T) {
	getOutcome := func(slotNodes ...topology.NodeID) durability.RackLossOutcome {
		narrow := erasure.Profile{DataCount: 6, ParityCount: 3}
		a := newTestAdvisor(narrow, func(node *cluster.Node) { node.Rack = "1" })
		a.FormatVersion, a.usage = release.Level5, reporting.NewCohortUsage()
		state := volumemeta.VolumeState{
			Usage: volumemeta.Usage{LogicalBytes: 1 << 40, BlocksByUsedSlots: map[int]int64{12: 1 << 20}},
		}
		state.Code, state.Profile = a.Settings.Code, narrow
		for _, role := range state.Code.ListRoles(narrow) {
			state.Shards = append(state.Shards, volumemeta.Shard{Role: role, Node: slotNodes[state.Code.GetSlot(role)]})
		}
		a.usage.AddVolume(a.Map, &state)
		options := a.describeCohort(observationStart).Advice.Options
		return options[slices.IndexFunc(options, func(option durability.Option) bool {
			return option.Profile == narrow
		})].RackLoss
	}
	spread := getOutcome(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)
	concentrated := getOutcome(1, 2, 10, 4, 5, 6, 7, 8, 9, 3, 11, 12, 13, 14, 15)
	require.Equal(t, 1, spread.SpareParityCount)
	require.Equal(t, 0, concentrated.SpareParityCount)
	require.Greater(t, concentrated.LossProbability, 10*spread.LossProbability)
}
