package adminconn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStaleObservationDoesNotProlongBlockage(t *testing.T) {
	var timer BlockageTimer
	observedAt := time.Now().Add(-time.Hour)
	require.Zero(t, timer.AddObservation(true, observedAt))
	require.Zero(t, timer.AddObservation(true, observedAt))
	require.Equal(t, time.Second, timer.AddObservation(true, observedAt.Add(time.Second)))
	require.Zero(t, timer.AddObservation(false, observedAt.Add(2*time.Second)))
	require.Zero(t, timer.AddObservation(true, observedAt.Add(time.Minute)))
}
