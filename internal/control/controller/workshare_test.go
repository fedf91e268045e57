package controller

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/tablet"
)

func TestWorkersFollowTheBacklogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const kind = workKind(qos.ClassConversion)
		clusterMap, root, callCount := newRackMap(12, 20, 20, 20, 20, 20), newBacklogTable(), make(chan struct{}, 1000)
		clusterMap.Settings.TabletCount = 50
		tablets := make([]workShares, 3)
		for index := range tablets {
			tablets[index].hasNewBacklog = make(chan struct{}, 1)
			go tablets[index].runReports(t.Context(), func(ctx context.Context, own backlogs) (backlogs, error) {
				callCount <- struct{}{}
				return root.recordReport(ctx, backlogReport{tablet.ID(index), own})
			}, func() {})
		}
		// setBacklogs returns the limits after duration.
		setBacklogs := func(duration time.Duration, backlogs ...int64) (limits []int) {
			for index, backlog := range backlogs {
				tablets[index].setBacklog(clusterMap, kind, backlog)
				synctest.Wait()
			}
			time.Sleep(duration)
			synctest.Wait()
			for index := range tablets {
				limits = append(limits, tablets[index].getLimit(clusterMap, kind))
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
		require.Equal(t, moveWork.getEqualLimit(clusterMap), tablets[0].getLimit(clusterMap, moveWork))
	})
}
