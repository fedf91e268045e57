package tablet

import (
	"context"
	"math"
	"slices"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
)

const (
	// UrgentHandoverDelay limits the wait of a planned handover on which clients or an operator depend.
	UrgentHandoverDelay = 15 * time.Second
	// BalancingHandoverDelay limits that of one which only evens out the load. It outlasts a build's piece under a low cap.
	BalancingHandoverDelay = 2 * time.Minute
	// handoverLockWeight makes a handover the exclusive holder of Leader.handoverLock.
	handoverLockWeight = math.MaxInt64
)

// DelayHandover makes planned handovers wait until release is called, for work that a new leader would have to repeat.
// That work should end soon after IsHandoverPending holds. DelayHandover blocks while a handover is pending.
func (leader *Leader) DelayHandover(ctx context.Context) (release func(), err error) {
	if err := leader.handoverLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return func() { leader.handoverLock.Release(1) }, nil
}

// IsHandoverPending reports whether a planned handover is waiting or in progress.
func (leader *Leader) IsHandoverPending() bool { return leader.pendingHandoverCount.Load() > 0 }

// RunPlannedHandover waits up to maxDelay for the callers of DelayHandover, and then hands over unless successor has fallen behind.
func (leader *Leader) RunPlannedHandover(successor topology.Peer, maxDelay time.Duration) {
	leader.pendingHandoverCount.Add(1)
	defer leader.pendingHandoverCount.Add(-1)
	ctx, cancel := context.WithTimeout(leader.ctx, maxDelay)
	defer cancel()
	if leader.handoverLock.Acquire(ctx, handoverLockWeight) == nil {
		defer leader.handoverLock.Release(handoverLockWeight)
	}
	if slices.Contains(leader.driver.host.listSuccessors(leader), successor) {
		leader.runHandover(leader.ctx, successor)
	}
}

// runHandover returns when the leadership has ended, or after handoverTimeout.
func (leader *Leader) runHandover(ctx context.Context, successor topology.Peer) {
	ctx, cancel := leader.bindContext(ctx)
	defer cancel()
	if leader.TransferLeadership(ctx, successor.ID) == nil {
		leader.driver.logger.Info("handing over the leadership of a tablet", "successor", successor.Address)
		_ = clock.Sleep(ctx, handoverTimeout)
	}
}
