package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/control/controller/statemachine"
)

// A build whose lease is refused aborts its operation, so its next step is a Begin.
func TestScrubPrecedesTheBeginThatFollowsAFailedBuild(t *testing.T) {
	m := newConvertingModel(t, wideProfile, narrowProfile, 15, 5)
	m.runUntil(statemachine.Begin)
	m.now = m.now.Add(scrubInterval)
	environment := m.getEnvironment()
	require.Equal(t, statemachine.Begin, statemachine.Decide(m.readVolumeState(), environment).Action)
	environment.FailedActions = []statemachine.Action{statemachine.Build}
	require.Equal(t, statemachine.Scrub, statemachine.Decide(m.readVolumeState(), environment).Action)
}
