package transport

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/replica"
)

// DelayedAppends expedites the appends that a leader has let wait, once the fastest quorum has not committed their
// entries in replica.MaxMessageDelay. It belongs to the goroutine of a driver. See journal/message-batching.md.
type DelayedAppends struct {
	endpoint *Endpoint
	// peers have been sent such appends, up to the entry lastIndex.
	peers     []topology.Peer
	lastIndex uint64
	// timer runs while awaitedIndex is not applied. awaitedIndex is 0 at all other times.
	timer        *time.Timer
	awaitedIndex uint64
}

// NewDelayedAppends returns the DelayedAppends of one replica.
func (endpoint *Endpoint) NewDelayedAppends() *DelayedAppends {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return &DelayedAppends{endpoint: endpoint, timer: timer}
}

// WatchTimer returns the channel whose value asks for a call of ExpediteAll.
func (appends *DelayedAppends) WatchTimer() <-chan time.Time { return appends.timer.C }

// NoteEnvelope follows the SendMessage of envelope.
func (appends *DelayedAppends) NoteEnvelope(envelope replica.Envelope) {
	raft := envelope.Message.Raft
	if !envelope.MayWait || raft == nil || raft.Body.GetType() != raftpb.MsgApp {
		return
	}
	if !slices.Contains(appends.peers, envelope.To) {
		appends.peers = append(appends.peers, envelope.To)
	}
	appends.lastIndex = raft.Body.GetIndex() + uint64(len(raft.Body.GetEntries()))
}

// UpdateTimer follows each flush of the replica.
func (appends *DelayedAppends) UpdateTimer(appliedIndex uint64) {
	if appends.awaitedIndex != 0 && appliedIndex >= appends.awaitedIndex {
		appends.stopTimer()
	}
	if appends.awaitedIndex == 0 && appliedIndex < appends.lastIndex {
		appends.awaitedIndex = appends.lastIndex
		appends.timer.Reset(replica.MaxMessageDelay)
	}
}

func (appends *DelayedAppends) stopTimer() {
	appends.timer.Stop()
	appends.awaitedIndex = 0
}

// ExpediteAll follows the timer, and precedes a handover.
func (appends *DelayedAppends) ExpediteAll() {
	appends.stopTimer()
	appends.endpoint.expediteAppends(appends.peers)
	appends.peers, appends.lastIndex = appends.peers[:0], 0
}
