package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/control/planner"
)

// A build whose lease is refused aborts its operation, so its next step is a Begin.
func TestScrubPrecedesTheBeginThatFollowsAFailedBuild(t *testing.T) {
	m := newConvertingModel(t, wideProfile, narrowProfile, 15, 5)
	m.runUntil(planner.Begin)
	m.now = m.now.Add(scrubInterval)
	environment := m.getEnvironment()
	require.Equal(t, planner.Begin, planner.Decide(m.readVolumeState(), environment).Action)
	environment.FailedActions = []planner.Action{planner.Build}
	require.Equal(t, planner.Scrub, planner.Decide(m.readVolumeState(), environment).Action)
}
