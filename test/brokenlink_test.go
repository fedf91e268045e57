package test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

// listChunkNodes returns the node of each slot of the first row of the first object.
func (run *faultRun) listChunkNodes() (names []string) {
	location := run.locateObject(run.objects[0].Key)
	for _, chunk := range location.Rows[0].Chunks {
		names = append(names, chunk.Node)
	}
	return names
}

// sortByReplicaCount puts the nodes first whose failure affects the fewest tablets, and leaders last.
func (run *faultRun) sortByReplicaCount(names []string) []string {
	replicaCounts := map[string]int{}
	for _, entry := range run.getStatus().Tablets {
		replicaCounts[entry.Leader] += len(names)
		for _, name := range entry.Members {
			replicaCounts[name]++
		}
	}
	return slices.SortedStableFunc(slices.Values(names), func(a, b string) int { return replicaCounts[a] - replicaCounts[b] })
}

// A write needs all 9 nodes, so no end of a link can be excluded.
func TestConversionFinishesAcrossBrokenLinksWithoutSpareNodes(t *testing.T) {
	cluster := startFaultCluster(t, "--nodes", "9", "--racks", "9", "--profile", "6+2", "--tablets", "1", "--repair-delay", "1h")
	run := newFaultRun(cluster, erasure.Nested, slices.Repeat([]int64{12 * mebibyte}, 8))
	run.startProxies()
	leader := run.getStatus().Tablets[1].Leader
	names := slices.DeleteFunc(listNodeNames(run.readManifest().Nodes), func(name string) bool { return name == leader })
	run.network.setBlockedFlows(slices.Concat(listAllFlows(names[0], names[1]), listAllFlows(names[2], names[3]), listAllFlows(names[4], names[5])))
	run.convertAndWait("6+3")
	run.verifyObjects(run.objects)
}

func TestNodeWhoseLargePacketsAreDroppedDoesNotStallARepair(t *testing.T) {
	run := newFaultRun(startFaultCluster(t, "--tablets", "1", "--profile", "12+3", "--repair-delay", "1h"), erasure.Nested, slices.Repeat([]int64{12 * mebibyte}, 4))
	run.startProxies()
	isGateway := func(name string) bool { return run.getManifestNode(name).S3Address != "" }
	names := run.sortByReplicaCount(run.listChunkNodes()[:12])
	// The killed node must not be a gateway, because the final reads use every gateway.
	names = append(names[:1], slices.DeleteFunc(names[1:], isGateway)...)
	run.network.dropLargePacketsFrom(names[0])
	run.runAdminCommand("settings", "--repair-delay", "2s")
	require.NoError(t, run.control.KillNodes(names[1]))
	run.runAdminCommand("wait", "healthy", "--timeout", "3m")
	require.Equal(t, "broken link", run.getNodeEntry(names[0]).Reason)
	require.NotContains(t, run.listChunkNodes()[:15], names[1])
	run.verifyObjects(run.objects)
}
