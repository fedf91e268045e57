package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
)

func TestRebalanceSkipsVolumeOfPausedMerge(t *testing.T) {
	m := newMergedModel(t)
	require.NoError(t, m.setWaveState(cluster.WavePaused))
	m.setRebalance(true)
	m.addNodes(15, 5)
	m.requireWait("the conversion is paused", false)
	require.Len(t, m.record.Retiring, 6)
	require.True(t, m.startRebalanceWorker().step.IsIdle())
}
