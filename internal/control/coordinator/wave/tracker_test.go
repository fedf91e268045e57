package wave

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/roottest"
	"restripe/internal/control/reporting"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/tablet"
)

func TestCancellationKeepsThePolicyOfFinishedCohorts(t *testing.T) {
	f := roottest.New(t, cluster.Node{})
	f.MustEditMap(func(editor mapstore.Editor) error {
		next := editor.Config
		next.Wave = cluster.Wave{
			ID: 1, State: cluster.WaveRunning,
			Targets: map[string]erasure.Profile{
				"paused": {DataCount: 12, ParityCount: 3}, "finished": {DataCount: 12, ParityCount: 3},
			},
			Previous: map[string]erasure.Profile{
				"paused": {DataCount: 6, ParityCount: 3}, "finished": {DataCount: 6, ParityCount: 3},
			},
		}
		editor.PutConfig(next)
		return nil
	})
	f.MustEditMap(func(editor mapstore.Editor) error {
		keepFinishedPolicies(editor, []string{"finished"})
		return nil
	})
	clusterMap := f.MustEditMap(func(editor mapstore.Editor) error {
		return ApplyState(editor, StateRequest{State: cluster.WaveCancelled})
	})
	require.Equal(t, 6, clusterMap.GetPolicy("paused").Profile.DataCount)
	require.Equal(t, 12, clusterMap.GetPolicy("finished").Profile.DataCount)
}

func TestWaveCountersSpanRestarts(t *testing.T) {
	newReply := func(incarnation uint64, sentBytes, receivedBytes int64) *liveness.ProbeReply {
		traffic := liveness.ClassTraffic{
			Conversion: volumemeta.Traffic{NetworkBytes: sentBytes}, ConversionReceivedBytes: receivedBytes,
		}
		return &liveness.ProbeReply{Info: cluster.NodeInfo{Incarnation: incarnation}, Traffic: traffic}
	}
	clusterMap := &cluster.Map{
		Nodes: map[topology.NodeID]cluster.Node{
			1: {NodeInfo: cluster.NodeInfo{Name: "n1"}}, 2: {NodeInfo: cluster.NodeInfo{Name: "n2"}},
		},
	}
	counters := newWaveCounters(clusterMap,
		map[topology.NodeID]*liveness.ProbeReply{1: newReply(7, 1000, 0), 2: newReply(8, 0, 1000)})
	counters.addReplies(map[topology.NodeID]*liveness.ProbeReply{1: newReply(7, 1010, 0), 2: newReply(8, 0, 1010)})
	counters.addReplies(map[topology.NodeID]*liveness.ProbeReply{1: newReply(7, 1010, 0), 2: newReply(9, 30, 0)})
	require.EqualValues(t, 40, counters.Measured.Conversion.NetworkBytes)
	expected := NodeLoad{
		BusiestName: "n2", Busiest: volumemeta.Traffic{NetworkBytes: 40}, Mean: volumemeta.Traffic{NetworkBytes: 25},
		NodeCount: 2,
	}
	require.Equal(t, expected, counters.getNodeLoad(clusterMap))
}

func TestCancellationRevertsAllCohortsOfAWaveFromBeforeTheUpgrade(t *testing.T) {
	weak, strong := erasure.Profile{DataCount: 6, ParityCount: 2}, erasure.Profile{DataCount: 6, ParityCount: 3}
	f := roottest.New(t, cluster.Node{})
	f.MustEditMap(func(editor mapstore.Editor) error {
		next := editor.Config
		next.FormatVersion, next.Wave = 2, cluster.Wave{
			ID: 1, State: cluster.WaveRunning,
			Targets:  map[string]erasure.Profile{"full": weak, "empty": weak},
			Previous: map[string]erasure.Profile{"full": strong, "empty": strong},
		}
		editor.PutConfig(next)
		return nil
	})
	f.MustEditMap(mapstore.RaiseFormat)
	f.MustEditMap(func(editor mapstore.Editor) error {
		keepFinishedPolicies(editor, []string{"empty"})
		return nil
	})
	clusterMap := f.MustEditMap(func(editor mapstore.Editor) error {
		return ApplyState(editor, StateRequest{State: cluster.WaveCancelled})
	})
	require.Equal(t, strong, clusterMap.GetPolicy("empty").Profile)
}

func TestWaveEndsAfterItsCatchUpPasses(t *testing.T) {
	var pass wavePass
	wave := cluster.Wave{ID: 1}
	advancePass := func(oldestUnconverted time.Time, nowSecond int64) bool {
		summary := reporting.Summary{
			Conversion: reporting.Backlog{VolumeCount: 1}, OldestUnconverted: oldestUnconverted,
		}
		return pass.advancePass(wave, summary, time.Unix(nowSecond, 0))
	}
	require.False(t, advancePass(time.Time{}, 5), "a volume precedes the wave")
	require.False(t, advancePass(time.Unix(1, 0), 10), "the first catch-up pass starts")
	require.False(t, advancePass(time.Unix(9, 0), 15))
	require.False(t, advancePass(time.Unix(11, 0), 20), "the second catch-up pass starts")
	require.False(t, advancePass(time.Unix(19, 0), 25))
	require.True(t, advancePass(time.Unix(21, 0), 30))
	require.False(t, advancePass(time.Time{}, 35), "a volume that precedes the wave is always awaited")
	wave.JoinCount++
	require.False(t, advancePass(time.Unix(21, 0), 40), "a new request covers the volumes that precede it")
	require.True(t, pass.advancePass(wave, reporting.Summary{}, time.Unix(45, 0)))
}

// The tablets have answered under a later map, in which c0 is paused too.
func TestCohortIsFinishedOnlyWithoutBacklog(t *testing.T) {
	clusterMap := &cluster.Map{Config: cluster.Config{
		Wave: cluster.Wave{
			ID: 1, State: cluster.WaveRunning, Targets: map[string]erasure.Profile{"c0": {}, "c1": {}, "c2": {}},
		},
		Pause: cluster.Pause{Exceptions: []string{"c1"}},
	}}
	paused := reporting.ConversionBacklog{
		Backlog: reporting.Backlog{VolumeCount: 3, WaitReason: "the conversion is paused"},
	}
	summary := reporting.Summary{ConversionByCohort: map[string]reporting.ConversionBacklog{"c0": paused, "c1": paused}}
	backlogs, finished := new(Tracker).advanceCohortPasses(clusterMap, summary, time.Now())
	require.Equal(t, []string{"c2"}, finished)
	require.Equal(t, paused.Backlog, backlogs["c0"])
}

// F800: nodes with unconverted volumes enter a cohort that has finished.
func TestFinishedCohortIsAwaitedAgainOnceItHasEarlierVolumes(t *testing.T) {
	f := roottest.New(t, cluster.Node{})
	clusterMap := f.MustEditMap(func(editor mapstore.Editor) error {
		next := editor.Config
		next.Wave = cluster.Wave{
			ID: 1, State: cluster.WaveRunning, Targets: map[string]erasure.Profile{"old": {}, "new": {}},
			Previous: map[string]erasure.Profile{"old": {}, "new": {}},
		}
		editor.PutConfig(next)
		return nil
	})
	tracker := &Tracker{root: f.Root}
	for _, cohorts := range []struct{ awaited, finished string }{{"old", "new"}, {"new", "old"}} {
		summary := reporting.Summary{ConversionByCohort: map[string]reporting.ConversionBacklog{
			cohorts.awaited: {Backlog: reporting.Backlog{VolumeCount: 1}},
		}}
		_, finished := tracker.advanceCohortPasses(clusterMap, summary, time.Now())
		// The second check finds files to delete, and so finishes no cohort.
		for _, progress := range []Progress{{FinishedCohorts: finished}, {}} {
			require.NoError(t, tracker.recordProgress(t.Context(), clusterMap, progress))
			stored, err := tablet.View(t.Context(), f.Leader, func(reader tablet.Reader) (Progress, error) {
				return ReadProgress(reader, f.Store)
			})
			require.NoError(t, err)
			require.Equal(t, []string{cohorts.finished}, stored.FinishedCohorts)
		}
	}
}
