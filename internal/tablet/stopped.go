package tablet

import (
	"context"
	"errors"
	"syscall"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/tablet/wire"
)

const (
	// A dying process can close its connections before its listener, so a check has several attempts.
	firstPeerCheckDelay = time.Millisecond
	peerCheckCount      = 6
	peerCheckTimeout    = time.Second
)

// checkPeer follows a broken stream, or another member's pre-vote. If peer refuses connections, its process has ended, and the tablets
// that it led need not wait for their election timeouts.
func (host *Host) checkPeer(peer topology.Peer) {
	if peer.ID == 0 || peer.ID == host.options.Self.ID || len(host.listFollowersOf(peer.ID)) == 0 {
		return
	}
	if _, isRunning := host.peerChecks.LoadOrStore(peer, struct{}{}); isRunning {
		return
	}
	host.startTask(func() {
		isRefusing := host.isRefusingConnections(peer)
		host.peerChecks.Delete(peer)
		if isRefusing {
			host.replaceLeader(peer.ID)
		}
	})
}

// replaceLeader makes the followers of leaderID campaign without waiting for their election timeouts.
func (host *Host) replaceLeader(leaderID topology.NodeID) {
	for _, d := range host.listFollowersOf(leaderID) {
		d.offerAction(func() { d.replaceStoppedLeader(leaderID) })
	}
}

func (host *Host) listFollowersOf(leaderID topology.NodeID) (followers []*driver) {
	for _, d := range host.listDrivers() {
		if d.status.Load().Leader.ID == leaderID {
			followers = append(followers, d)
		}
	}
	return followers
}

func (host *Host) isRefusingConnections(peer topology.Peer) bool {
	ctx, cancel := context.WithTimeout(host.ctx, peerCheckTimeout)
	defer cancel()
	for attempt := range peerCheckCount {
		if _, err := loadMethod.Call(ctx, host.options.Client, peer, loadRequest{Format: wire.Format}); errors.Is(err, syscall.ECONNREFUSED) {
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
