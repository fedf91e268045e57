package tablet

import (
	"context"
	"slices"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
)

// RunPlannedHandover hands over unless successor has fallen behind.
func (leader *Leader) RunPlannedHandover(successor topology.Peer) {
	if slices.Contains(leader.driver.host.listSuccessors(leader), successor) {
		leader.RunHandover(leader.ctx, successor)
	}
}

// RunHandover returns when the leadership has ended, or after handoverTimeout.
func (leader *Leader) RunHandover(ctx context.Context, successor topology.Peer) {
	ctx, cancel := leader.bindContext(ctx)
	defer cancel()
	if leader.TransferLeadership(ctx, successor.ID) == nil {
		leader.driver.logger.Info("handing over the leadership of a tablet", "successor", successor.Address)
		_ = clock.Sleep(ctx, handoverTimeout)
	}
}
