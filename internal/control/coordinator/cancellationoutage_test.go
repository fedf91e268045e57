package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

func TestCancelledSplitDuringAnOutageKeepsTheRackTolerantProfile(t *testing.T) {
	for name, downIDs := range map[string][]topology.NodeID{"no host": nil, "one host": {16, 17}, "three hosts": {10, 11, 12, 13, 16, 17}} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(t, wideHostProfile, 3, 3, 3, 2, 2, 2, 2, 3, 3)
			f.editMap(func(editor mapEditor) error {
				var id topology.NodeID
				for rackIndex, nodeCount := range []int{9, 4, 4, 3, 3} {
					for range nodeCount {
						id++
						node := editor.Nodes[id]
						node.Rack = fmt.Sprint("r", rackIndex)
						editor.putNode(node)
					}
				}
				return nil
			})
			f.editMap(func(editor mapEditor) error {
				next, err := editor.PlanWave(cluster.WaveRequest{Profile: narrowHostProfile}, time.Now())
				editor.putConfig(next)
				return err
			})
			for id := topology.NodeID(18); id <= 23; id++ {
				require.NoError(t, f.applyIntent(t, id, cluster.NodeIntent{IsRemoved: true}))
			}
			f.markNodesDown(downIDs...)
			current := f.editMap(func(editor mapEditor) error {
				return setWaveState(editor, WaveStateRequest{State: cluster.WaveCancelled})
			})
			require.Equal(t, narrowHostProfile, current.GetPolicy("c0").Profile)
		})
	}
}
