package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

// An earlier release stored the time of a leader's own clock, which may have been far ahead.
func TestVerificationTimeInTheFutureDoesNotCount(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 15, rackCount: 5})
	m.record.Verified.Time = m.now.AddDate(1, 0, 0)
	m.convertTo(wideProfile)
	m.checkConvergence(wideProfile)
	require.Positive(t, m.eventCounts["scrub"])
	require.False(t, m.record.Verified.Time.After(m.now))
}
