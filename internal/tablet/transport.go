package tablet

import (
	"cmp"
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/errkind"
	"restripe/internal/rpc"
	"restripe/internal/tablet/replica"
)

const (
	wireFormat = 1

	maxQueuedBytes  = 64 << 20
	maxRequestBytes = 4 << 20
	// messageOverheadBytes approximates the memory of a message or entry without its data.
	messageOverheadBytes = 256
	// A request times out after sendTimeout plus its size at minBytesPerSecond.
	sendTimeout       = 2 * time.Second
	minBytesPerSecond = 1 << 20
	linkIdleTimeout   = time.Minute
)

const messagesMethod rpc.Method[messageBatch, struct{}] = "tablet.messages"

func checkWireFormat(format uint8) error {
	if format != wireFormat {
		return errkind.Invalid.Errorf("tablet wire format %d is unknown; this version reads format %d", format, wireFormat)
	}
	return nil
}

type messageBatch struct {
	Format   uint8           `cbor:"1,keyasint"`
	From     rpc.Peer        `cbor:"2,keyasint"`
	Messages []tabletMessage `cbor:"3,keyasint"`
}

type tabletMessage struct {
	_       struct{} `cbor:",toarray"`
	Tablet  ID
	Message replica.Message
}

func (message tabletMessage) estimateSize() int {
	size := messageOverheadBytes
	if raft := message.Message.Raft; raft != nil {
		for _, entry := range raft.Body.GetEntries() {
			size += messageOverheadBytes + len(entry.GetData())
		}
	}
	return size
}

// linkKey gives each peer two links, so that large appends never delay heartbeats.
type linkKey struct {
	peer     rpc.Peer
	isAppend bool
}

// link sends the messages of all replicas to one peer, one request at a time. Host.mutex guards it.
type link struct {
	queue       []tabletMessage
	queuedBytes int
	wakeup      signal
}

// sendMessage never blocks. It drops the message if the peer's queue is full.
func (host *Host) sendMessage(id ID, envelope replica.Envelope) {
	message, key := tabletMessage{Tablet: id, Message: envelope.Message}, linkKey{peer: envelope.To}
	if raft := envelope.Message.Raft; raft != nil {
		// A handover must follow the append that carries the commit index.
		key.isAppend = raft.Body.GetType() == raftpb.MsgApp || raft.Body.GetType() == raftpb.MsgTimeoutNow
	}
	size := message.estimateSize()
	host.mutex.Lock()
	defer host.mutex.Unlock()
	l := host.links[key]
	if l == nil {
		l = &link{wakeup: newSignal()}
		host.links[key] = l
		host.startTask(func() { host.runLink(key, l) })
	}
	if l.queuedBytes < maxQueuedBytes {
		l.queue, l.queuedBytes = append(l.queue, message), l.queuedBytes+size
		l.wakeup.notifyReceiver()
	}
}

func (host *Host) runLink(key linkKey, l *link) {
	idleTimer := time.NewTimer(linkIdleTimeout)
	defer idleTimer.Stop()
	for {
		select {
		case <-host.ctx.Done():
			return
		case <-idleTimer.C:
			if host.removeIdleLink(key, l) {
				return
			}
		case <-l.wakeup:
		}
		if messages, size := host.takeMessages(l, maxRequestBytes); len(messages) > 0 && host.sendBatch(key.peer, messages, size) != nil {
			// Raft resends what is needed. The pause keeps a dead peer from costing a dial per message.
			sleepFor(host.ctx, replica.TickInterval/2)
			dropped, _ := host.takeMessages(l, 2*maxQueuedBytes)
			if key.isAppend {
				host.reportUnreachable(key.peer.ID, append(messages, dropped...))
			}
		}
		idleTimer.Reset(linkIdleTimeout)
	}
}

func (host *Host) removeIdleLink(key linkKey, l *link) bool {
	host.mutex.Lock()
	defer host.mutex.Unlock()
	if len(l.queue) == 0 {
		delete(host.links, key)
	}
	return len(l.queue) == 0
}

// takeMessages dequeues messages until their size reaches maxBytes.
func (host *Host) takeMessages(l *link, maxBytes int) (messages []tabletMessage, size int) {
	host.mutex.Lock()
	defer host.mutex.Unlock()
	count := 0
	for ; count < len(l.queue) && size < maxBytes; count++ {
		size += l.queue[count].estimateSize()
	}
	messages, l.queue = l.queue[:count:count], append([]tabletMessage(nil), l.queue[count:]...)
	if l.queuedBytes -= size; len(l.queue) > 0 {
		l.wakeup.notifyReceiver()
	}
	return messages, size
}

func (host *Host) sendBatch(peer rpc.Peer, messages []tabletMessage, size int) error {
	ctx, cancel := context.WithTimeout(host.ctx, sendTimeout+time.Duration(size)*time.Second/minBytesPerSecond)
	defer cancel()
	_, err := messagesMethod.Call(ctx, host.options.Client, peer, messageBatch{Format: wireFormat, From: host.options.Self, Messages: messages})
	return err
}

func (host *Host) reportUnreachable(peer rpc.NodeID, lost []tabletMessage) {
	isReported := map[ID]bool{}
	for _, message := range lost {
		if d := host.getDriver(message.Tablet); d != nil && !isReported[d.id] {
			isReported[d.id] = true
			d.offerAction(func() { d.replica.ReportUnreachable(peer) })
		}
	}
}

func (host *Host) receiveMessages(_ context.Context, batch messageBatch) (struct{}, error) {
	if err := checkWireFormat(batch.Format); err != nil {
		return struct{}{}, err
	}
	for _, message := range batch.Messages {
		d := host.getDriver(message.Tablet)
		if d == nil && message.Message.IsFromLeader() {
			var err error
			if d, err = host.getOrStartDriver(message.Tablet); err != nil {
				return struct{}{}, err
			}
		}
		if d != nil {
			d.offerAction(func() { d.replica.Receive(batch.From, message.Message) })
		} else if poll := message.Message.Poll; poll != nil {
			host.answerPollWithoutReplica(message.Tablet, batch.From, *poll)
		}
	}
	return struct{}{}, nil
}

func (host *Host) answerPollWithoutReplica(id ID, from rpc.Peer, poll replica.Poll) {
	if !host.enterTask() {
		return
	}
	defer host.tasks.Done()
	source := &pebbleSource{reader: host.database}
	reply, err := replica.AnswerPollWithoutReplica(source, getTabletPrefix(id), poll)
	if err = cmp.Or(source.err, err); err != nil {
		host.fail(err)
		return
	}
	host.sendMessage(id, replica.Envelope{To: from, Message: reply})
}

// sleepFor returns early if ctx ends.
func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
