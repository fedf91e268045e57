package test

import (
	"fmt"
	"testing"

	"restripe/internal/base/knownbug"
	"restripe/internal/erasure"
)

// A write needs all 9 nodes, so none can be excluded. The timeout allows for a handover of the tablet.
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
	var violation error
	if output, err := run.newAdminCommand("scrub", "--wait", "--timeout", "45s").CombinedOutput(); err != nil {
		violation = fmt.Errorf("%w: %s", err, output)
	}
	knownbug.ExpectFailure(t, "K20", violation)
	run.network.setBlockedFlows(nil)
	run.verifyObjects(run.objects)
}
