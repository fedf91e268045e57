package tablet

import (
	"context"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

const (
	// silentLeaderTicks is how long a leader may leave a call of its follower unanswered.
	silentLeaderTicks = 4
	// silenceCheckTimeout limits how long one unanswered call makes a host ignore a leader.
	silenceCheckTimeout = 3 * time.Second
)

// checkLeaderReplies follows a relayed probe, which shows that a router gets the replies of this host, but not those of
// leader. Raft messages need no replies, so such a leader would keep its followers. If it does not answer this host
// either, the host stops following it. That costs an election only if a quorum does the same.
func (host *Host) checkLeaderReplies(leader topology.Peer) {
	if _, isRunning := host.silenceChecks.LoadOrStore(leader.ID, false); isRunning {
		return
	}
	host.startTask(func() {
		defer host.silenceChecks.Delete(leader.ID)
		ctx, cancel := context.WithTimeout(host.ctx, silenceCheckTimeout)
		go func() {
			defer cancel()
			_, _ = loadMethod.Call(ctx, host.options.Client, leader, loadRequest{Format: wire.Format})
		}()
		if host.waitForTicks(ctx, silentLeaderTicks) {
			host.silenceChecks.Store(leader.ID, true)
			host.replaceLeader(leader.ID)
		}
		<-ctx.Done()
	})
}

// waitForTicks skips the ticks during which timeouts are held. It reports false if ctx ends first.
func (host *Host) waitForTicks(ctx context.Context, tickCount int) bool {
	for tickCount > 0 && clock.Sleep(ctx, replica.TickInterval) == nil {
		if !host.areTimeoutsHeld.Load() {
			tickCount--
		}
	}
	return ctx.Err() == nil
}

// isFromSilentLeader reports whether message would keep a silent peer as the leader, or elect it again.
func (host *Host) isFromSilentLeader(from topology.NodeID, message replica.Message) bool {
	isSilent, _ := host.silenceChecks.Load(from)
	return isSilent == true && (message.IsFromLeader() || message.IsPreVote())
}
