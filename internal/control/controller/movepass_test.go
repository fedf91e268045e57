package controller

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/budget"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/packing"
	"restripe/internal/metadata"
	"restripe/internal/tablet/tablettest"
)

type overloadedMeter struct{}

func (overloadedMeter) MeasureDelay(time.Time) time.Duration { return time.Second }

func newOverloadedService() *Service {
	service := NewService(1, mapclient.New(nil, nil))
	service.cluster.GetMap().Settings = metadata.NewDefaultSettings()
	service.limits.budget = budget.NewControlBudget(1, overloadedMeter{})
	return service
}

func TestMovesOfAllTabletsShareOneBudget(t *testing.T) {
	t.Parallel()
	const tabletCount, rowCount, burstCount, maxMovesPerSecond = 132, 12, 100, 50
	service, leader := newOverloadedService(), tablettest.StartLeader(t)
	policy, startedAt := packing.Policy{Settings: metadata.NewDefaultSettings()}, time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var passes []*movePass
	var tablets sync.WaitGroup
	for range tabletCount {
		pass := newMovePass(newMover(&controller{Service: service, leader: leader}), policy, 0, time.Time{})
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
	c := &controller{Service: newOverloadedService(), leader: tablettest.StartLeader(t)}
	c.index = newVolumeIndex(bulkLimiter{t.Context(), c.limits.budget})
	hasBacklog := func() bool {
		hasBacklog, err := (&passProgress{leader: c.leader}).loadBacklog(t.Context())
		return hasBacklog || err != nil
	}
	require.False(t, hasBacklog())
	policy := packing.Policy{Settings: metadata.NewDefaultSettings()}
	interrupted := newMovePass(newMover(c), policy, 0, time.Now().Add(time.Hour))
	interrupted.startMoves(t.Context(), make([]packing.Row, 1))
	require.NoError(t, interrupted.moves.Wait())
	require.True(t, hasBacklog())

	c.mover = newMover(c)
	var term sync.WaitGroup
	t.Cleanup(term.Wait)
	term.Go(func() { c.mover.runMoves(t.Context()) })
	timeout := packing.GetPassInterval(c.cluster.GetMap().Settings) / 2
	require.Eventually(t, func() bool { return !hasBacklog() }, timeout, 10*time.Millisecond)
}
