package controller

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/budget"
	"restripe/internal/control/packing"
	"restripe/internal/metadata"
	"restripe/internal/tablet/tablettest"
)

type overloadedMeter struct{}

func (overloadedMeter) MeasureDelay(time.Time) time.Duration { return time.Second }

func TestMovesOfAllTabletsShareOneBudget(t *testing.T) {
	t.Parallel()
	const tabletCount, rowCount, burstCount, maxMovesPerSecond = 132, 12, 100, 50
	overloaded, leader := budget.NewControlBudget(1, overloadedMeter{}), tablettest.StartLeader(t)
	policy, startedAt := packing.Policy{Settings: metadata.NewDefaultSettings()}, time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var passes []*movePass
	var tablets sync.WaitGroup
	for range tabletCount {
		pass := newMovePass(newTestMover(t, leader, overloaded), policy, 0, time.Time{})
		passes = append(passes, pass)
		tablets.Go(func() {
			pass.startMoves(ctx, make([]packing.Row, rowCount))
			_ = pass.moves.Wait()
		})
	}
	tablets.Wait()
	startedCount := 0
	for _, pass := range passes {
		startedCount += pass.startedCount
	}
	require.Less(t, startedCount, burstCount+int(maxMovesPerSecond*time.Since(startedAt).Seconds()))
}

func TestNewLeaderResumesABackgroundPassWithoutItsInterval(t *testing.T) {
	t.Parallel()
	overloaded, leader := budget.NewControlBudget(1, overloadedMeter{}), tablettest.StartLeader(t)
	hasBacklog := func() bool {
		hasBacklog, err := (&passProgress{leader: leader}).loadBacklog(t.Context())
		return hasBacklog || err != nil
	}
	require.False(t, hasBacklog())
	policy := packing.Policy{Settings: metadata.NewDefaultSettings()}
	interrupted := newMovePass(newTestMover(t, leader, overloaded), policy, 0, time.Now().Add(time.Hour))
	interrupted.startMoves(t.Context(), make([]packing.Row, 1))
	require.NoError(t, interrupted.moves.Wait())
	require.True(t, hasBacklog())

	successor := newTestMover(t, leader, overloaded)
	var term sync.WaitGroup
	t.Cleanup(term.Wait)
	term.Go(func() { successor.runMoves(t.Context()) })
	timeout := packing.GetPassInterval(successor.cluster.GetMap().Settings) / 2
	require.Eventually(t, func() bool { return !hasBacklog() }, timeout, 10*time.Millisecond)
}
