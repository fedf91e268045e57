package test

import (
	"slices"
	"testing"

	"restripe/internal/erasure"
)

// A write needs all 9 nodes, so none can be excluded. The timeout allows for two checks of the leader's links.
func TestScrubFinishesAlthoughNoVoterReachesAllNodes(t *testing.T) {
	cluster := startFaultCluster(t, "--nodes", "9", "--racks", "9", "--profile", "6+3", "--tablets", "1", "--repair-delay", "1h")
	run := newFaultRun(cluster, erasure.Nested, []int64{12 * mebibyte})
	run.startProxies()
	var flows []flow
	names := listNodeNames(run.readManifest().Nodes)
	for index := 0; index < len(names); index += 2 {
		flows = append(flows, listAllFlows(names[index], names[(index+1)%len(names)])...)
	}
	run.network.setBlockedFlows(flows)
	run.runAdminCommand("scrub", "--wait", "--timeout", "45s")
	run.network.setBlockedFlows(nil)
	run.verifyObjects(run.objects)
}

// A write needs all 9 nodes, so neither end of the link can be excluded.
func TestSweepFinishesAlthoughTheRootLeaderCannotReachANode(t *testing.T) {
	cluster := startFaultCluster(t, "--nodes", "9", "--racks", "9", "--profile", "6+3", "--tablets", "1", "--repair-delay", "1h")
	run := newFaultRun(cluster, erasure.Nested, []int64{12 * mebibyte})
	run.runAdminCommand("gc", "--wait")
	run.startProxies()
	tablets := run.getStatus().Tablets
	names := slices.DeleteFunc(run.listChunkNodes(), func(name string) bool { return name == tablets[0].Leader || name == tablets[1].Leader })
	run.network.setBlockedFlows(listAllFlows(tablets[0].Leader, names[0]))
	run.runAdminCommand("gc", "--wait")
	run.network.setBlockedFlows(nil)
	run.verifyObjects(run.objects)
}
