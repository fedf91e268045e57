package test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/devcluster"
	"restripe/internal/erasure"
)

// detectionDuration exceeds the time in which the root marks an unreachable node down.
const detectionDuration = 10 * time.Second

func (run *faultRun) listNodesInState(state string) (names []string) {
	for _, node := range run.getStatus().Nodes {
		if node.State == state {
			names = append(names, node.Name)
		}
	}
	return names
}

// The leader keeps its quorum, and all other nodes reach each other.
func TestNodesThatOnlyRootLeaderCannotReachStayUp(t *testing.T) {
	run := newFaultRun(startFaultCluster(t, "--nodes", "22", "--tablets", "1", "--repair-delay", "1h"), erasure.Nested, []int64{mebibyte})
	run.startProxies()
	leader, rootMembers := run.findLeader(true), run.getStatus().Tablets[0].Members
	peers := run.listShuffledNodes(func(node devcluster.Node) bool { return !slices.Contains(rootMembers, node.Name) })[:10]
	var flows []flow
	for _, peer := range peers {
		flows = append(flows, listAllFlows(leader.Name, peer.Name)...)
	}
	run.network.setBlockedFlows(flows)
	time.Sleep(detectionDuration)
	run.verifyAvailability([]devcluster.Node{leader}, "during/")
	require.Subset(t, run.listNodesInState("up"), listNodeNames(peers))
	run.network.setBlockedFlows(nil)
	run.waitUntilHealthy()
}

func TestPausedNodeKeepsItsEpochAndRestartedNodeDoesNot(t *testing.T) {
	run := newFaultRun(startFaultCluster(t, "--tablets", "1", "--repair-delay", "1h"), erasure.Nested, []int64{mebibyte})
	getMap := run.newMapGetter()
	nodes := run.listShuffledNodes(func(node devcluster.Node) bool { return node.S3Address == "" })[:2]
	pausedName, restartedName := nodes[0].Name, nodes[1].Name
	listEpochs := func() map[string]uint64 {
		epochs := map[string]uint64{}
		for _, node := range getMap().Nodes {
			epochs[node.Name] = node.Epoch
		}
		return epochs
	}
	expected := listEpochs()
	require.NoError(t, run.control.PauseNodes(pausedName))
	require.NoError(t, run.control.KillNodes(restartedName))
	waitUntil(t, "both nodes are down", func() bool { return len(run.listNodesInState("down")) == len(nodes) })
	require.NoError(t, run.control.ResumeNodes(pausedName))
	run.restartNodes([]string{restartedName})
	waitUntil(t, "both nodes are up", func() bool { return len(run.listNodesInState("down")) == 0 })
	expected[restartedName]++
	require.Equal(t, expected, listEpochs())
	run.waitUntilHealthy()
	run.verifyObjects(run.objects)
}
