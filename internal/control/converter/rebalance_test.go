package converter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/controltest"
	"restripe/internal/control/planner"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/tablet"
)

// F1402
func TestPlanOmitsOnlyTheMovesOfARunningRebalance(t *testing.T) {
	states, environment := controltest.NewVolumes(2*controltest.RackCount*controltest.CohortCount, 1)
	state, nodes := states[0], environment.Map.ListNodes(cluster.Node.IsUpStorage)
	source, pending := state.Shards[0], state.Shards[0]
	pending.Number = state.ShardCount
	pending.Node = (source.Node+controltest.RackCount*controltest.CohortCount-1)%topology.NodeID(len(nodes)) + 1
	state.ShardCount++
	state.Operation = &volumemeta.Operation{
		Class: qos.ClassRepair, Profile: state.Profile, Move: volumemeta.RebalanceMove, Pending: []volumemeta.Shard{pending},
	}
	root := &controltest.StubRoot{}
	term, _ := controltest.StartConfirmedTerm(t, root)
	require.NoError(t, tablet.UpdateLocally(t.Context(), term.Leader, "", func(transaction *tablet.Transaction) error {
		_, err := volumemeta.CreateVolume(transaction, 1, 0, new(state.CloneVolume()), 1)
		return err
	}))
	converter, config := newTestConverter(t, term), environment.Map.Config
	for index, cohort := range []string{environment.Map.Nodes[pending.Node].Cohort, "other"} {
		version, isStopped := uint64(index+1), cohort == "other"
		config.Rebalance = cluster.Rebalance{StartedAt: environment.Now.AddDate(1, 0, 0), Cohorts: []string{cohort}}
		root.Delta.Store(&cluster.Delta{Version: version, Nodes: nodes, Config: new(config)})
		entries, _, err := converter.listMovableVolumes(t.Context(), version)
		require.NoError(t, err)
		require.Equal(t, isStopped, len(entries) == 1)

		usage := reporting.UsageReport{Nodes: map[topology.NodeID]reporting.NodeUsage{}}
		usage.AddVolume(term.Cluster.GetMap(), &state, planner.Step{})
		require.Equal(t, isStopped, usage.Nodes[source.Node].PlannedBytes > 0)
		require.Equal(t, isStopped, usage.Nodes[pending.Node].PlannedBytes == 0)
	}
}
