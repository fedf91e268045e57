package tablet

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/replica"
)

// delayedAppends expedites the appends that a leader has let wait, once the fastest quorum has not committed their
// entries in replica.MaxMessageDelay. It belongs to the goroutine of a driver. See journal/message-batching.md.
type delayedAppends struct {
	expedite func([]topology.Peer)
	// peers have been sent such appends, up to the entry lastIndex.
	peers     []topology.Peer
	lastIndex uint64
	// timer runs while awaitedIndex is not applied. awaitedIndex is 0 at all other times.
	timer        *time.Timer
	awaitedIndex uint64
}

func newDelayedAppends(expedite func([]topology.Peer)) *delayedAppends {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return &delayedAppends{expedite: expedite, timer: timer}
}

func (appends *delayedAppends) noteEnvelope(envelope replica.Envelope) {
	raft := envelope.Message.Raft
	if !envelope.MayWait || raft == nil || raft.Body.GetType() != raftpb.MsgApp {
		return
	}
	if !slices.Contains(appends.peers, envelope.To) {
		appends.peers = append(appends.peers, envelope.To)
	}
	appends.lastIndex = raft.Body.GetIndex() + uint64(len(raft.Body.GetEntries()))
}

// updateTimer follows each flush of the replica.
func (appends *delayedAppends) updateTimer(appliedIndex uint64) {
	if appends.awaitedIndex != 0 && appliedIndex >= appends.awaitedIndex {
		appends.stopTimer()
	}
	if appends.awaitedIndex == 0 && appliedIndex < appends.lastIndex {
		appends.awaitedIndex = appends.lastIndex
		appends.timer.Reset(replica.MaxMessageDelay)
	}
}

func (appends *delayedAppends) stopTimer() {
	appends.timer.Stop()
	appends.awaitedIndex = 0
}

// expediteAll follows the timer, and precedes a handover.
func (appends *delayedAppends) expediteAll() {
	appends.stopTimer()
	appends.expedite(appends.peers)
	appends.peers, appends.lastIndex = appends.peers[:0], 0
}
