package test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/control/ranges/rangestest"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
)

// minTransfersPerRound keeps a round from passing while no key moves.
const minTransfersPerRound = 5

func TestFaultsDuringTransfersLoseNoData(t *testing.T) {
	cluster := startFaultCluster(t, "--range-split-objects", "100", "--tablets", "4",
		"--chunk-size", "256KiB", "--volume-size", "24MiB", "--garbage-delay", "1s", "--pack-delay", faultPackDelay.String(),
		"--repair-delay", faultRepairDelay.String(), "--conversion-cap", "0.5%")
	sizes := append(slices.Repeat([]int64{7*mebibyte + 1, 300 * kibibyte}, 6), slices.Repeat([]int64{5000}, 150)...)
	run := newFaultRun(cluster, erasure.Nested, sizes)
	shuffler := rangestest.StartShuffler(t, cluster.newClusterClient(), *faultSeed)
	traffics := run.startTraffic(workload.TrafficOptions{HasVersionedKeys: true})
	for round, kind := range []faultKind{killFault, pauseFault, killFault} {
		expectedCount := shuffler.CountTransfers() + minTransfersPerRound
		// Every third index selects the leaders.
		run.runRound(3*round, kind, []string{"12+3", "6+3"}[round%2])
		waitUntil(t, "keys move", func() bool { return shuffler.CountTransfers() >= expectedCount })
	}
	run.logEvent("final checks after %d transfers", shuffler.CountTransfers())
	for _, traffic := range traffics {
		run.verifyTraffic(traffic)
	}
	run.logSlowRequests(traffics[1:])
	run.waitUntilHealthy()
	run.assertDataHasMoved()
	run.runAdminCommand("gc", "--wait")
	run.killDataNodes()
	run.verifyObjects(run.objects)
	for _, traffic := range traffics {
		require.NoError(t, traffic.VerifyHistory(t.Context()))
	}
}
