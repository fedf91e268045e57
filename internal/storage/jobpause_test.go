package storage_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeHoldsOnlyTheJobsOfPausedCohorts(t *testing.T) {
	t.Parallel()
	split := newTestJob(t)
	split.nodes[dataSlots].service.SetConversionPaused(func(cohort string) bool { return cohort == "paused" })
	split.job.Cohorts = []string{"running", "paused"}
	// The caller gives up, as a failed leader does.
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	status, _ := split.runJob(ctx, 1)
	require.False(t, status.IsFinished)
	read, _ := split.countBytes()
	require.Zero(t, read)

	split.job.Cohorts = []string{"running"}
	status, err := split.runJob(t.Context(), 2)
	require.NoError(t, err)
	require.EqualValues(t, jobChunkBlocks, status.NextBlock)
}
