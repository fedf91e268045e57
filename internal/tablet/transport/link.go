package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/topology"
	"restripe/internal/base/wakeup"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

const (
	maxQueuedBytes = 64 << 20
	// targetFrameBytes is the size at which a frame takes no further message.
	targetFrameBytes = 1 << 20
	// streamDuration is how long one request carries frames. One that is stale is replaced from minStreamDuration on.
	streamDuration    = 14 * time.Second
	minStreamDuration = time.Second
	// maxStreamDuration ends a stream that no successor has replaced.
	maxStreamDuration = 2 * streamDuration
	// connectTimeout is long because an abandoned TLS handshake goes on, and another would add to the load.
	connectTimeout     = 10 * time.Second
	streamStallTimeout = 3 * time.Second
	// streamIdleTimeout ends a stream that is due to be replaced, if no message needs a successor.
	streamIdleTimeout = 700 * time.Millisecond
	linkIdleTimeout   = time.Minute
	// maxHeartbeatDelay lets all replicas add the messages of one tick.
	maxHeartbeatDelay = 2 * time.Millisecond
	// maxAppendDelay lets most appends that may wait leave with one that may not.
	maxAppendDelay = 50 * time.Millisecond
)

type linkKey struct {
	peer topology.Peer
	kind linkKind
	// minRestoreEpoch is 0 except on the link of answerPollsOfLaterEpoch.
	minRestoreEpoch uint32
}

// link sends the messages of all replicas to one peer.
type link struct {
	mutex       sync.Mutex
	queue       []tabletMessage
	queuedBytes int
	wakeup      wakeup.Signal
	// interruption ends the current stream.
	interruption wakeup.Signal
	// maxDelay applies to the messages that may wait.
	maxDelay time.Duration
	// delayTimer notifies wakeup for messages that may wait. isDelayed is set while it runs.
	delayTimer *time.Timer
	isDelayed  bool
	// hasHeartbeats is set by each heartbeat, response, keep-alive or confirmation.
	hasHeartbeats atomic.Bool
}

// SendMessage never blocks. It drops the message if the peer's queue is full.
func (endpoint *Endpoint) SendMessage(id wire.ID, envelope replica.Envelope) {
	key := linkKey{peer: envelope.To}
	if raft := envelope.Message.Raft; raft != nil {
		// A handover must follow the append that carries the commit index.
		if kind := raft.Body.GetType(); kind == raftpb.MsgApp || kind == raftpb.MsgTimeoutNow {
			key.kind = appendLink
		}
	}
	endpoint.getLink(key).addMessage(tabletMessage{Tablet: id, Message: envelope.Message}, envelope.MayWait)
}

// expediteAppends sends the appends that are waiting for peers.
func (endpoint *Endpoint) expediteAppends(peers []topology.Peer) {
	for _, peer := range peers {
		if stored, isFound := endpoint.links.Load(linkKey{peer: peer, kind: appendLink}); isFound {
			stored.(*link).wakeup.NotifyReceiver()
		}
	}
}

// interruptStreams follows a broken stream from peer. If its process has ended, the next frame to it would be lost.
func (endpoint *Endpoint) interruptStreams(peer topology.Peer) {
	for kind := range linkKindCount {
		if stored, isFound := endpoint.links.Load(linkKey{peer: peer, kind: kind}); isFound {
			stored.(*link).interruption.NotifyReceiver()
		}
	}
}

func (endpoint *Endpoint) getReceipts(id topology.NodeID) *peerReceipts {
	stored, _ := endpoint.receipts.LoadOrStore(id, &peerReceipts{})
	return stored.(*peerReceipts)
}

func (endpoint *Endpoint) getLink(key linkKey) *link {
	stored, isFound := endpoint.links.Load(key)
	if !isFound {
		created := &link{wakeup: wakeup.NewSignal(), interruption: wakeup.NewSignal(), maxDelay: maxHeartbeatDelay}
		if key.kind == appendLink {
			created.maxDelay = maxAppendDelay
		}
		if stored, isFound = endpoint.links.LoadOrStore(key, created); !isFound {
			endpoint.options.StartTask(func() { endpoint.runLink(key, stored.(*link)) })
		}
	}
	return stored.(*link)
}

func (l *link) addMessage(message tabletMessage, mayWait bool) {
	if message.Message.IsHeartbeat() || message.Message.Confirmation != nil {
		l.hasHeartbeats.Store(true)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queuedBytes < maxQueuedBytes {
		l.queue, l.queuedBytes = append(l.queue, message), l.queuedBytes+message.estimateSize()
	}
	switch {
	case !mayWait || l.queuedBytes >= targetFrameBytes:
		l.wakeup.NotifyReceiver()
	case l.delayTimer == nil:
		l.delayTimer, l.isDelayed = time.AfterFunc(l.maxDelay, func() { l.wakeup.NotifyReceiver() }), true
	case !l.isDelayed:
		l.delayTimer.Reset(l.maxDelay)
		l.isDelayed = true
	}
}

// takeMessages dequeues messages until their size reaches maxBytes.
func (l *link) takeMessages(maxBytes int) (messages []tabletMessage) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isDelayed {
		l.delayTimer.Stop()
		l.isDelayed = false
	}
	count, size := 0, 0
	for ; count < len(l.queue) && size < maxBytes; count++ {
		size += l.queue[count].estimateSize()
	}
	messages, l.queue = l.queue[:count:count], append([]tabletMessage(nil), l.queue[count:]...)
	l.queuedBytes -= size
	if len(l.queue) > 0 {
		l.wakeup.NotifyReceiver()
	}
	return messages
}

func (l *link) waitForMessage(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-l.wakeup:
		l.wakeup.NotifyReceiver()
		return ctx.Err() == nil
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	return false
}
