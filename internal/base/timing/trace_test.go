package timing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverlappingWaitsOfOnePhaseCountOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trace := &Trace{}
		first := trace.StartWait(StoragePhase)
		time.Sleep(time.Second)
		second, unfinished := trace.StartWait(StoragePhase), trace.StartWait(ClientPhase)
		time.Sleep(time.Second)
		first.Finish()
		time.Sleep(time.Second)
		second.Finish()
		time.Sleep(4 * time.Second)
		expected := [PhaseCount]time.Duration{StoragePhase: 3 * time.Second, ClientPhase: 6 * time.Second}
		require.Equal(t, expected, trace.GetSummary().Durations)
		unfinished.Finish()
		require.Equal(t, expected, trace.GetSummary().Durations)
	})
}

func TestSlowestCallMayStillBeRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trace := &Trace{}
		finished := trace.StartCall("first:1", "read")
		time.Sleep(time.Second)
		trace.StartCall("second:1", "write")
		time.Sleep(time.Second)
		finished.Finish()
		require.Equal(t, Call{"first:1", "read", 2 * time.Second}, trace.GetSummary().SlowestCall)
		time.Sleep(2 * time.Second)
		require.Equal(t, Call{"second:1", "write", 3 * time.Second}, trace.GetSummary().SlowestCall)
	})
}
