package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/reporting"
	"restripe/internal/erasure"
)

// The tablets have answered under a later map, in which c0 is paused too.
func TestCohortIsFinishedOnlyWithoutBacklog(t *testing.T) {
	clusterMap := &cluster.Map{Config: cluster.Config{
		Wave:  cluster.Wave{ID: 1, State: cluster.WaveRunning, Targets: map[string]erasure.Profile{"c0": {}, "c1": {}, "c2": {}}},
		Pause: cluster.Pause{Exceptions: []string{"c1"}},
	}}
	paused := reporting.ConversionBacklog{Backlog: reporting.Backlog{VolumeCount: 3, WaitReason: "the conversion is paused"}}
	summary := reporting.Summary{ConversionByCohort: map[string]reporting.ConversionBacklog{"c0": paused, "c1": paused}}
	backlogs, finished := new(waveTracker).advanceCohortPasses(clusterMap, summary, time.Now())
	require.Equal(t, []string{"c2"}, finished)
	require.Equal(t, paused.Backlog, backlogs["c0"])
}
