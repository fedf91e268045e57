package workload

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/control/controltest"
	"restripe/internal/erasure"
	"restripe/internal/storage/build"
	"restripe/internal/tablet"
)

// The bytes in flight bound a builder's memory, and what its failure wastes.
func TestConversionHasMoreBatchesThanRepairAndNoMoreBytesInFlight(t *testing.T) {
	for capRate, expectedCount := range map[float64]int64{
		1e3: 3, 1.25e6: 3, 2.5e6: 3, 4e6: 4, 5.3e6: 6, 12.5e6: 6, 30e6: 4, 125e6: 3,
	} {
		repairBlocks, repairCount := SizeBatches(qos.ClassRepair, capRate, 1)
		require.Equal(t, build.DefaultBatchCount, repairCount, "cap %v", capRate)
		batchBlocks, batchCount := SizeBatches(qos.ClassConversion, capRate, 1)
		require.EqualValues(t, expectedCount, batchCount, "cap %v", capRate)
		require.LessOrEqual(t, expectedCount*batchBlocks, build.DefaultBatchCount*(repairBlocks+1), "cap %v", capRate)
	}
}

func TestNodesOfOneLinkDivideItsBatches(t *testing.T) {
	for _, test := range []struct {
		class          qos.Class
		capRate        float64
		linkNodeCount  int
		expectedBlocks int64
		expectedCount  int
	}{
		{qos.ClassConversion, 0.5e6, 30, 65, 1},
		{qos.ClassConversion, 5e6, 30, 659, 1},
		{qos.ClassConversion, 5e6, 3, 329, 2},
		{qos.ClassRepair, 1.5e6, 30, 197, 1},
		{qos.ClassRepair, 1.5e6, 2, 112, 2},
		// A disk that has to move this much needs several batches itself.
		{qos.ClassConversion, 40e6, 30, 1024, 3},
	} {
		batchBlocks, batchCount := SizeBatches(test.class, test.capRate, test.linkNodeCount)
		require.Equal(t, test.expectedBlocks, batchBlocks, "%+v", test)
		require.Equal(t, test.expectedCount, batchCount, "%+v", test)
	}
}

func TestWaveHasWorkersForItsOwnCohorts(t *testing.T) {
	// Each of the 3 cohorts has 1,320 nodes.
	clusterMap, profile := controltest.NewMap(3960), erasure.Profile{DataCount: 6, ParityCount: 3}
	clusterMap.Settings.TabletCount = 132
	var shares Shares
	getLimits := func() []int {
		return []int{
			shares.GetClassLimit(clusterMap, qos.ClassConversion), shares.GetClassLimit(clusterMap, qos.ClassRepair),
			shares.GetLimit(clusterMap, MoveWork),
		}
	}
	require.Equal(t, []int{60, 60, 60}, getLimits(), "without a wave")
	clusterMap.Wave = cluster.Wave{State: cluster.WaveRunning, Targets: map[string]erasure.Profile{"0": profile}}
	require.Equal(t, []int{20, 60, 60}, getLimits(), "with one cohort")
	clusterMap.Wave.Targets["1"] = profile
	require.Equal(t, []int{40, 60, 60}, getLimits(), "with two cohorts")
	clusterMap.Pause.Exceptions = []string{"1"}
	require.Equal(t, []int{20, 60, 60}, getLimits(), "with one of two cohorts paused")
	shares.fractions[qos.ClassConversion] = 0.05
	require.Equal(t, []int{132, 60, 60}, getLimits(), "with 5% of the backlog")
}

// F1406
func TestPausedWaveLeavesWorkersForTheSplitsOfADrain(t *testing.T) {
	// Without one of 5 racks, no stripe of 12+3 survives the loss of a rack.
	for rackCount, expectedLimit := range map[int]int{5: 64, 6: 4} {
		clusterMap := controltest.NewRackMap(12, slices.Repeat([]int{12}, rackCount)...)
		clusterMap.Settings.TabletCount, clusterMap.Wave.State = 1, cluster.WavePaused
		require.Equal(t, 4, GetEqualWorkerLimit(clusterMap, qos.ClassConversion))
		clusterMap = controltest.ChangeRack(clusterMap, 0, cluster.NewDrainChange(false))
		require.Equal(t, expectedLimit, GetEqualWorkerLimit(clusterMap, qos.ClassConversion), "%d racks", rackCount)
	}
}

func TestWorkersFollowTheBacklogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const kind = Kind(qos.ClassConversion)
		clusterMap := controltest.NewRackMap(12, 20, 20, 20, 20, 20)
		root := NewBacklogTable()
		callCount := make(chan struct{}, 1000)
		clusterMap.Settings.TabletCount = 50
		tablets := make([]Shares, 3)
		for index := range tablets {
			tablets[index].hasNewBacklog = make(chan struct{}, 1)
			go tablets[index].RunReports(t.Context(), func(ctx context.Context, own Backlogs) (Backlogs, error) {
				callCount <- struct{}{}
				return root.RecordReport(ctx, backlogReport{tablet.ID(index), own})
			}, func() {})
		}
		// setBacklogs returns the limits after duration.
		setBacklogs := func(duration time.Duration, backlogs ...int64) (limits []int) {
			for index, backlog := range backlogs {
				tablets[index].SetBacklog(clusterMap, kind, backlog)
				synctest.Wait()
			}
			time.Sleep(duration)
			synctest.Wait()
			for index := range tablets {
				limits = append(limits, tablets[index].GetLimit(clusterMap, kind))
			}
			return limits
		}
		equalLimit := kind.getEqualLimit(clusterMap)
		equalLimits := slices.Repeat([]int{equalLimit}, len(tablets))
		require.Equal(t, equalLimits, setBacklogs(time.Second, 1000, 0, 0), "a new root may lack other reports")
		require.Equal(t, []int{200, equalLimit, equalLimit}, setBacklogs(reportLifetime, 1000, 0, 0))
		require.Equal(t, []int{50, 150, equalLimit}, setBacklogs(maxReportInterval, 1000, 3000, 1))
		require.Equal(t, equalLimits, setBacklogs(reportLifetime, 0, 0, 0))

		previousCallCount := len(callCount)
		setBacklogs(time.Hour, 1, 1, 1)
		require.Len(t, callCount, previousCallCount, "small backlogs need no report")
		require.Equal(t, equalLimits, setBacklogs(0, 500, 500, 1000), "the first to report must not take all workers")
		require.Equal(t, []int{50, 50, 100}, setBacklogs(2*minReportInterval))
		require.Equal(t, MoveWork.getEqualLimit(clusterMap), tablets[0].GetLimit(clusterMap, MoveWork))
	})
}
