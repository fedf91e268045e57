package test

import (
	"slices"
	"testing"

	"restripe/internal/admin"
	"restripe/internal/erasure"
)

// A write needs all 9 nodes, so neither end of the link can be excluded.
func TestConversionFinishesAlthoughTheLeaderCannotReachANode(t *testing.T) {
	cluster := startFaultCluster(t, "--nodes", "9", "--racks", "9", "--profile", "6+2", "--tablets", "1", "--repair-delay", "1h")
	run := newFaultRun(cluster, erasure.Nested, slices.Repeat([]int64{12 * mebibyte}, 2))
	run.startProxies()
	tablets := run.getStatus().Tablets
	names := slices.DeleteFunc(run.listChunkNodes(), func(name string) bool { return name == tablets[0].Leader || name == tablets[1].Leader })
	run.network.setBlockedFlows(listAllFlows(tablets[1].Leader, names[0]))
	run.runConversion("6+3")
	waitUntil(t, "the conversion has finished", func() bool {
		return decodeJSON[admin.ConversionReport](t, run.runAdminCommand("convert", "status", "--json")).State == admin.ConversionFinished
	})
	run.verifyObjects(run.objects)
}
