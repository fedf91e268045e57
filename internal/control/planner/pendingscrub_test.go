package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/control/planner"
	"restripe/internal/metadata/volumemeta"
)

func TestScrubFindsDamageInParityThatIsBeingBuilt(t *testing.T) {
	m := newConvertingModel(t, narrowProfile, wideProfile, 15, 5)
	m.runThrough(planner.Build)
	m.corruptChunks(m.record.Operation.Pending[0], m.liveRows)
	m.now = m.now.Add(2 * scrubInterval)
	w := m.startWorker()
	w.environment.FailedActions = []planner.Action{planner.Build}
	w.step = planner.Decide(w.state, w.environment)
	require.Equal(t, planner.Scrub, w.step.Action)
	w.runRemainingPhases()
	require.Equal(t, volumemeta.Incomplete, m.record.Operation.Pending[0].Damage)
	require.Equal(t, volumemeta.Intact, m.record.Operation.Pending[1].Damage)
	m.checkConvergence(wideProfile)
}
