package planner_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/control/planner"
	"restripe/internal/erasure"
)

var fourParityProfile = erasure.Profile{DataCount: 12, ParityCount: 4}

func (m *model) raiseParitySlots() {
	next := m.rootMap.Config
	next.Settings.Code.ParitySlots = 4
	m.publishConfig(next)
}

// The volume precedes the fourth parity slot, unless all of its profiles have four parities.
func TestSimulationWithFourthParity(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runSeeds(t, []string{"commit", "retire", "move commit", "empty disk"}, func(t *testing.T, seed uint64) map[string]int {
		random := rand.New(rand.NewPCG(seed, 4))
		s := &simulator{profiles: []erasure.Profile{narrowProfile, wideProfile, fourParityProfile}, maxFaultCount: 3}
		if seed%4 == 0 {
			s.profiles, s.maxFaultCount = []erasure.Profile{{DataCount: 6, ParityCount: 4}, fourParityProfile}, 4
		}
		s.hasMoves = seed%3 == 0
		s.model = newModel(t, modelOptions{
			basis: pickElement(random, allBases), profile: pickElement(random, s.profiles[:2]), seed: seed,
			nodeCount: pickElement(random, []int{16, 18, 22}), rackCount: pickElement(random, []int{1, 4, 5, 6, 8, 30}),
		})
		s.raiseParitySlots()
		s.runEvents()
		s.recoverCluster()
		require.NoError(t, s.record.Code.ValidateProfile(s.record.Profile))
		return s.eventCounts
	})
}

func TestSpaceChangesOfAnAddedParitySlot(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 16, rackCount: 8})
	state := m.readVolumeState()
	changes := planner.ListSpaceChanges(&state, fourParityProfile, false)
	require.Len(t, changes, 1)
	require.Equal(t, state.Usage.GetStoredBytes(erasure.NewParityRole(3, 0, 12)), changes[0].WrittenBytes)
}
