package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/metadata"
	"restripe/internal/tablet/tablettest"
)

func TestCollectionBacklogOmitsDestinationOfLaterRequest(t *testing.T) {
	index := newTestIndex(rackCount*cohortCount, 1)
	state, environment := index.entries[0].state, index.environment
	state.Kind, state.IsSealed, state.CreationCollectionEpoch, environment.Map.CollectionEpoch = metadata.PackedVolume, false, 2, 3
	for movingEpoch, expectedCount := range map[uint64]int{0: 1, 2: 0, 3: 1} {
		environment.MovingEpoch = movingEpoch
		var summary volumeSummary
		summary.addBacklogs(environment.Map, state, statemachine.Decide(state, environment))
		require.Equal(t, expectedCount, summary.collection.VolumeCount, "MovingEpoch %d", movingEpoch)
	}
}

func TestCollectionDoesNotAwaitTheAuditOfALaterVolume(t *testing.T) {
	index := newTestIndex(rackCount*cohortCount, 1)
	index.environment.Map.CollectionEpoch = 2
	// The volume was created after request 1, and sealed by request 2.
	entry := index.entries[0]
	entry.state.CreationCollectionEpoch, entry.state.Shards[0].IsTrimmed, entry.layout = 1, false, nil
	c := &controller{Service: NewService(1, cluster.NewClient(nil, nil)), leader: tablettest.StartLeader(t), index: index}
	*c.cluster.GetMap() = *index.environment.Map
	c.mover = newMover(c)
	c.mover.finishedEpoch.Store(1)
	summary, err := c.getSummary(t.Context(), SummaryRequest{CollectionEpoch: 1})
	require.NoError(t, err)
	require.Equal(t, statemachine.Audit, entry.step.Action)
	var violation error
	if summary.Collection.VolumeCount > 0 {
		violation = fmt.Errorf("request 1 awaits %d volumes, expected 0", summary.Collection.VolumeCount)
	}
	knownbug.ExpectFailure(t, "K22", violation)
}
