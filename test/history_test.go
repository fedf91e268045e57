package test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
)

func TestHotKeyHistoryIsLinearizableDuringConversions(t *testing.T) {
	const putCountPerProfile = 60
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		// Small volumes and a short garbage delay make seals and frees race with the requests too.
		cluster := startCluster(t, "--parity-basis", string(basis), "--gateways", "3", "--volume-size", "48MiB", "--garbage-delay", "1s")
		objects := cluster.putObjects("static/", slices.Repeat([]int64{13 * mebibyte}, 8))
		traffic := cluster.client.StartTraffic(t.Context(), workload.TrafficOptions{Seed: 1, KeyCount: 8, StaticObjects: objects, HasVersionedKeys: true})
		defer traffic.StopWorkers()

		requestCountDuringWaves := 0
		for _, profile := range slices.Repeat([]string{"12+3", "6+3"}, 2) {
			expectedPutCount := traffic.GetReport().PutCount + putCountPerProfile
			waitUntil(t, "the hot keys are overwritten", func() bool {
				report := traffic.GetReport()
				return report.PutCount >= expectedPutCount || report.RefusalCount > 0
			})
			initialGetCount := traffic.GetReport().GetCount
			require.GreaterOrEqual(t, cluster.convertAndWait(profile).LogicalBytes, sumSizes(objects))
			requestCountDuringWaves += traffic.GetReport().GetCount - initialGetCount
		}

		require.NoError(t, traffic.VerifyHistory(t.Context()))
		report := traffic.GetReport()
		t.Log(report)
		require.NoError(t, report.CheckNoRefusals())
		require.Positive(t, report.DeleteCount)
		require.Positive(t, report.VersionedCount)
		require.Positive(t, requestCountDuringWaves)
		cluster.verifyObjects(objects)
	})
}
