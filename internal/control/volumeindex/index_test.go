package volumeindex

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/controltest"
	"restripe/internal/control/planner"
	"restripe/internal/control/reporting"
	"restripe/internal/erasure"
)

// changeConfig makes one of an administrator's changes.
func changeConfig(t *testing.T, clusterMap *cluster.Map, random *rand.Rand) {
	var err error
	switch choice := random.IntN(30); {
	case choice == 0:
		clusterMap.ScrubEpoch = 1 - clusterMap.ScrubEpoch
	case choice < 5:
		clusterMap.CollectionEpoch++
	case choice < 20 && clusterMap.Wave.IsActive():
		err = reconfig.SetWaveState(clusterMap, cluster.WaveState(random.IntN(int(cluster.WaveCancelled)+1)))
	default:
		profile := erasure.Profile{DataCount: 6 * (1 + random.IntN(2)), ParityCount: 3}
		clusterMap.Config, err = reconfig.PlanWave(clusterMap, cluster.WaveRequest{Profile: profile,
			Cohorts: []string{fmt.Sprint(random.IntN(controltest.CohortCount))}}, time.Time{})
	}
	require.NoError(t, err)
}

func TestCachedDecisionsEqualFreshOnes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	index, random := newTestIndex(3*controltest.RackCount, 100), rand.New(rand.NewPCG(2, 2))
	for round := range 120 {
		state := []cluster.NodeState{cluster.NodeUp, cluster.NodeDown, cluster.NodeLost}[random.IntN(3)]
		environment := controltest.NewRackEnvironment(index.Environment, fmt.Sprint(random.IntN(6)), state)
		if round%4 > 0 {
			environment.Map = new(*index.Environment.Map)
			changeConfig(t, environment.Map, random)
		}
		index.UpdateDecisions(environment, nil)
		for id, entry := range index.Entries {
			fresh := *entry
			fresh.layout = nil
			fresh.decideStep(environment, nil)
			require.Equal(t, fresh, *entry, "volume %s in round %d", id, round)
		}
	}
}

// BenchmarkTablet measures one tablet of 1,000 volumes on 4,000 nodes.
func BenchmarkTablet(b *testing.B) {
	index := newTestIndex(4000, 1000)
	healthy := index.Environment
	lost := controltest.NewRackEnvironment(healthy, "0", cluster.NodeLost)
	b.Run("classify the repairs of a rack", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			index.UpdateDecisions(healthy, nil)
			b.StartTimer()
			index.UpdateDecisions(lost, nil)
		}
	})
	b.Run("decide them with placement", func(b *testing.B) {
		for b.Loop() {
			for _, entry := range index.Entries {
				planner.Decide(entry.State, lost)
			}
		}
	})
	b.Run("settings change", func(b *testing.B) {
		for b.Loop() {
			changed := healthy
			changed.Map = new(*healthy.Map)
			changed.Map.Settings.GarbageDelay = index.Environment.Map.Settings.GarbageDelay + 1
			index.UpdateDecisions(changed, nil)
		}
	})
	b.Run("plan a split of all", func(b *testing.B) {
		splitting := healthy
		splitting.Map = new(*healthy.Map)
		splitting.Map.Config, _ = reconfig.PlanWave(healthy.Map,
			cluster.WaveRequest{Profile: erasure.Profile{DataCount: 6, ParityCount: 3}}, time.Now())
		for b.Loop() {
			for _, entry := range index.Entries {
				new(*entry).decideStep(splitting, nil)
			}
		}
	})
	b.Run("pass", func(b *testing.B) {
		for b.Loop() {
			index.UpdateDecisions(lost, nil)
		}
	})
	b.Run("summary", func(b *testing.B) {
		for b.Loop() {
			index.UpdateDecisions(lost, nil)
			summary := reporting.NewSummary()
			for _, entry := range index.Entries {
				entry.addToSummary(&summary)
			}
		}
	})
}

// newTestIndex returns a decided view of NewVolumes.
func newTestIndex(nodeCount, volumeCount int) *View {
	states, environment := controltest.NewVolumes(nodeCount, volumeCount)
	view := NewView(context.Background(), controltest.NewBudget())
	for _, state := range states {
		view.Entries[state.ID] = &Entry{State: state}
	}
	view.UpdateDecisions(environment, nil)
	return view
}

func TestVisitOfEntriesEndsWithItsCallerOrItsTerm(t *testing.T) {
	for _, endsTerm := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			term, endTerm := context.WithCancel(t.Context())
			defer endTerm()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			visitCount := 0
			err := New(term, nil, nil, controltest.NewBudget()).VisitEntries(ctx, make([]*Entry, 100), func(*Entry) {
				visitCount++
				map[bool]func(){false: cancel, true: endTerm}[endsTerm]()
				time.Sleep(time.Second)
			})
			require.ErrorIs(t, err, context.Canceled)
			require.Equal(t, 1, visitCount)
		})
	}
}
