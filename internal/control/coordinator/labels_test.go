package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
)

func TestChangedLabelsAwaitConfirmation(t *testing.T) {
	recorded := cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1, Name: "n1", Incarnation: 1, Rack: "r1", Cohort: "old"}, State: cluster.NodeUp, Epoch: 1}
	for name, id := range map[string]topology.NodeID{"restarted node": 1, "empty disk under the same name": 2} {
		t.Run(name, func(t *testing.T) {
			info := cluster.NodeInfo{ID: id, Name: "n1", Incarnation: 2, Rack: "r2", Cohort: "new"}
			f := newRootFixture(t, recorded)
			node := f.editMap(func(editor mapEditor) error { return editor.claimName(indexNameHolders(editor.Map), info) }).Nodes[id]
			info.FreeBytes = 1 << 30
			for _, node := range []cluster.Node{node, applyInfo(node, info)} {
				require.Equal(t, recorded.GetLabels(), node.GetLabels())
				require.Equal(t, new(info.GetLabels()), node.UnconfirmedLabels)
			}

			node = f.editMap(func(editor mapEditor) error {
				require.ErrorIs(t, confirmLabels(editor, map[topology.NodeID]cluster.NodeLabels{id: {Rack: "r2", Cohort: "other"}}), errkind.Conflict)
				return confirmLabels(editor, map[topology.NodeID]cluster.NodeLabels{id: info.GetLabels()})
			}).Nodes[id]
			require.Equal(t, info.GetLabels(), node.GetLabels())
			require.Nil(t, applyInfo(node, info).UnconfirmedLabels)
		})
	}
}

func TestCancellationKeepsThePolicyOfFinishedCohorts(t *testing.T) {
	f := newRootFixture(t, cluster.Node{})
	f.editMap(func(editor mapEditor) error {
		next := editor.Config
		next.Wave = cluster.Wave{
			ID: 1, State: cluster.WaveRunning,
			Targets:  map[string]erasure.Profile{"paused": {DataCount: 12, ParityCount: 3}, "finished": {DataCount: 12, ParityCount: 3}},
			Previous: map[string]erasure.Profile{"paused": {DataCount: 6, ParityCount: 3}, "finished": {DataCount: 6, ParityCount: 3}},
		}
		editor.putConfig(next)
		return nil
	})
	f.editMap(func(editor mapEditor) error {
		editor.keepFinishedPolicies([]string{"finished"})
		return nil
	})
	clusterMap := f.editMap(func(editor mapEditor) error {
		return setWaveState(editor, WaveStateRequest{State: cluster.WaveCancelled})
	})
	require.Equal(t, 6, clusterMap.GetPolicy("paused").Profile.DataCount)
	require.Equal(t, 12, clusterMap.GetPolicy("finished").Profile.DataCount)
}
