package tablet

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

const (
	// A dying process can close its connections before its listener, so a check has several attempts.
	firstPeerCheckDelay = time.Millisecond
	peerCheckCount      = 6
	peerCheckTimeout    = time.Second
)

// leaderChecker starts elections early if the host of a leader has stopped, or answers no calls. It is safe for
// concurrent use.
type leaderChecker struct {
	tasks           *taskGroup
	options         *HostOptions
	listDrivers     func() []*driver
	areTimeoutsHeld *atomic.Bool

	// peerChecks holds each topology.Peer that checkPeer is calling.
	peerChecks sync.Map
	// replyChecks maps each topology.NodeID that checkLeaderReplies is calling to whether it is unresponsive.
	replyChecks sync.Map
}

// checkPeer follows a broken stream, or another member's pre-vote. If peer refuses connections, its process has ended,
// and the tablets that it led need not wait for their election timeouts.
func (checker *leaderChecker) checkPeer(peer topology.Peer) {
	if peer.ID == 0 || peer.ID == checker.options.Self.ID || len(checker.listFollowersOf(peer.ID)) == 0 {
		return
	}
	if _, isRunning := checker.peerChecks.LoadOrStore(peer, struct{}{}); isRunning {
		return
	}
	checker.tasks.startTask(func() {
		isRefusing := checker.isRefusingConnections(peer)
		checker.peerChecks.Delete(peer)
		if isRefusing {
			checker.replaceLeader(peer.ID)
		}
	})
}

// replaceLeader makes the followers of leaderID campaign without waiting for their election timeouts.
func (checker *leaderChecker) replaceLeader(leaderID topology.NodeID) {
	for _, d := range checker.listFollowersOf(leaderID) {
		d.offerAction(func() { d.replaceStoppedLeader(leaderID) })
	}
}

func (checker *leaderChecker) listFollowersOf(leaderID topology.NodeID) (followers []*driver) {
	for _, d := range checker.listDrivers() {
		if d.status.Load().Leader.ID == leaderID {
			followers = append(followers, d)
		}
	}
	return followers
}

func (checker *leaderChecker) isRefusingConnections(peer topology.Peer) bool {
	ctx, cancel := context.WithTimeout(checker.tasks.ctx, peerCheckTimeout)
	defer cancel()
	for attempt := range peerCheckCount {
		if _, err := loadMethod.Call(
			ctx, checker.options.Client, peer, loadRequest{Format: wire.Format},
		); errors.Is(
			err, syscall.ECONNREFUSED,
		) {
			return true
		}
		if clock.Sleep(ctx, firstPeerCheckDelay<<attempt) != nil {
			break
		}
	}
	return false
}

func (d *driver) replaceStoppedLeader(leaderID topology.NodeID) {
	if delay, campaign := d.replica.ReportStopped(leaderID); campaign != nil {
		time.AfterFunc(delay, func() { d.offerAction(campaign) })
	}
}

const (
	// unresponsiveLeaderTicks is how long a leader may leave a call of its follower unanswered.
	unresponsiveLeaderTicks = 4
	// replyCheckTimeout limits how long one unanswered call makes a host ignore a leader.
	replyCheckTimeout = 3 * time.Second
)

// checkLeaderReplies follows a relayed probe, which shows that a router gets the replies of this host, but not those of
// leader. Raft messages need no replies, so such a leader would keep its followers. If it does not answer this host
// either, the host stops following it. That costs an election only if a quorum does the same.
func (checker *leaderChecker) checkLeaderReplies(leader topology.Peer) {
	if _, isRunning := checker.replyChecks.LoadOrStore(leader.ID, false); isRunning {
		return
	}
	checker.tasks.startTask(func() {
		defer checker.replyChecks.Delete(leader.ID)
		ctx, cancel := context.WithTimeout(checker.tasks.ctx, replyCheckTimeout)
		go func() {
			defer cancel()
			_, _ = loadMethod.Call(ctx, checker.options.Client, leader, loadRequest{Format: wire.Format})
		}()
		if checker.waitForTicks(ctx, unresponsiveLeaderTicks) {
			checker.replyChecks.Store(leader.ID, true)
			checker.replaceLeader(leader.ID)
		}
		<-ctx.Done()
	})
}

// waitForTicks skips the ticks during which timeouts are held. It reports false if ctx ends first.
func (checker *leaderChecker) waitForTicks(ctx context.Context, tickCount int) bool {
	for tickCount > 0 && clock.Sleep(ctx, replica.TickInterval) == nil {
		if !checker.areTimeoutsHeld.Load() {
			tickCount--
		}
	}
	return ctx.Err() == nil
}

// isFromUnresponsiveLeader reports whether message would keep an unresponsive peer as the leader, or elect it again.
func (checker *leaderChecker) isFromUnresponsiveLeader(from topology.NodeID, message replica.Message) bool {
	isUnresponsive, _ := checker.replyChecks.Load(from)
	return isUnresponsive == true && (message.IsFromLeader() || message.IsPreVote())
}
