package cluster

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
)

func TestWaveDoesNotCountLostOrDrainingNodes(t *testing.T) {
	for nodeCount, expectedMessage := range map[int]string{19: "too few racks: 12+3 would not survive the loss of a rack", 15: "needs 15 storage nodes"} {
		healthy := newTestMap(nodeCount)
		for id, node := range healthy.Nodes {
			node.Rack = fmt.Sprint("r", (id-1)%5)
			healthy.Nodes[id] = node
		}
		healthy.Config = healthy.RaiseFailureDomain()
		_, err := healthy.PlanWave(WaveRequest{Profile: wideProfile}, time.Now())
		require.NoError(t, err)
		for _, change := range []func(*Node){NewDrainChange(false), func(node *Node) { node.State = NodeLost }} {
			_, err := healthy.PreviewNodes([]topology.NodeID{5}, change).PlanWave(WaveRequest{Profile: wideProfile}, time.Now())
			require.ErrorContains(t, err, expectedMessage)
		}
	}
}
