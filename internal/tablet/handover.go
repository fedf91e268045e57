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
	// handoverTimeout bounds the wait for the result of a handover, and all of HandOverLeaders.
	handoverTimeout = time.Second
	// maxHoldCount is the capacity of Leader.holds. A planned handover acquires all of it.
	maxHoldCount = math.MaxInt32
)

// HandoverCause is logged with each handover.
type HandoverCause string

// The causes of handovers.
const (
	CauseSlowHost        HandoverCause = "slow-host"
	CauseBalance         HandoverCause = "balance"
	CauseShutdown        HandoverCause = "shutdown"
	CauseMemberChange    HandoverCause = "member-change"
	CauseBrokenLink      HandoverCause = "broken-link"
	CauseUnreachableRoot HandoverCause = "unreachable-root"
	CauseFullDisk        HandoverCause = "full-disk"
)

// HoldLeadership makes planned handovers wait until release is called. It is for work that a successor would have
// to repeat. The call blocks while a planned handover is pending, and fails if that ends the leadership.
func (leader *Leader) HoldLeadership(ctx context.Context) (release func(), err error) {
	ctx, cancel := leader.bindContext(ctx)
	defer cancel()
	if err := leader.explainError(leader.holds.Acquire(ctx, 1)); err != nil {
		return nil, err
	}
	return func() { leader.holds.Release(1) }, nil
}

// RunPlannedHandover precedes the removal of the leader. It waits up to holdTimeout for the release of all holds, and
// then hands over, unless successor has fallen behind.
func (leader *Leader) RunPlannedHandover(successor topology.Peer, holdTimeout time.Duration) {
	leader.runWithoutHolds(holdTimeout, func() {
		if slices.Contains(leader.listSuccessors(), successor) {
			leader.RunHandover(leader.ctx, successor, CauseMemberChange)
		}
	})
}

// runWithoutHolds calls handOver once all holds are released, or after timeout.
func (leader *Leader) runWithoutHolds(timeout time.Duration, handOver func()) {
	ctx, cancel := context.WithTimeout(leader.ctx, timeout)
	defer cancel()
	if leader.holds.Acquire(ctx, maxHoldCount) == nil {
		defer leader.holds.Release(maxHoldCount)
	}
	handOver()
}

// RunHandover returns when the leadership has ended, or after handoverTimeout.
func (leader *Leader) RunHandover(ctx context.Context, successor topology.Peer, cause HandoverCause) {
	ctx, cancel := leader.bindContext(ctx)
	defer cancel()
	if leader.ctx.Err() == nil && leader.TransferLeadership(ctx, successor.ID) == nil {
		leader.driver.logger.Info("handing over the leadership of a tablet",
			"successor", successor.Address, "cause", cause)
		_ = clock.Sleep(ctx, handoverTimeout)
	}
}

// listSuccessors returns the other voters that have caught up and may lead.
func (leader *Leader) listSuccessors() (successors []topology.Peer) {
	mayLead := leader.driver.host.options.MayLead
	for _, member := range leader.ListMembers() {
		id := member.Peer.ID
		if member.IsVoter && member.IsCurrent && id != leader.GetNodeID() && mayLead(id) {
			successors = append(successors, member.Peer)
		}
	}
	return successors
}
