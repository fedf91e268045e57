package transport

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/base/wakeup"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

// maxRetainedFrameBytes bounds the buffers that a stream keeps between frames.
const maxRetainedFrameBytes = 16 << 10

// stream is one request of a link.
type stream struct {
	endBody         context.CancelFunc
	connected, done chan struct{}
	// staleSignal means that the connection may be dead.
	staleSignal wakeup.Signal
}

// runLink ends a stream of heartbeats only when the next one is connected, because a round trip or a
// TLS handshake on a loaded machine can outlast the election timeout. Other streams do not
// overlap, which takes a second connection and can reorder messages.
func (endpoint *Endpoint) runLink(key linkKey, l *link) {
	// A message that is added during the removal is lost, which Raft tolerates.
	defer endpoint.links.Delete(key)
	previous := &stream{endBody: func() {}, done: make(chan struct{})}
	close(previous.done)
	for isStale := false; ; {
		if !isStale && !l.waitForMessage(endpoint.ctx, streamIdleTimeout) {
			previous.endBody()
			if !l.waitForMessage(endpoint.ctx, linkIdleTimeout) {
				return
			}
		}
		l.interruption.DiscardNotification()
		current := endpoint.startStream(key, l, previous.endBody)
		isStale = current.waitForExpiry(l.interruption)
		if !l.hasHeartbeats.Swap(false) {
			current.endBody()
			<-current.done
		}
		<-previous.done
		previous = current
	}
}

// waitForExpiry returns once the stream has ended or needs a successor.
func (s *stream) waitForExpiry(interruption wakeup.Signal) (isStale bool) {
	select {
	case <-s.done:
	case <-s.connected:
	}
	select {
	case <-s.done:
	case <-time.After(streamDuration):
	case <-interruption:
		s.endBody()
	case <-s.staleSignal:
		return true
	}
	return false
}

func (endpoint *Endpoint) newMessagesRequest(key linkKey) messagesRequest {
	return messagesRequest{
		Format:      wire.Format,
		From:        endpoint.options.Self,
		Incarnation: endpoint.incarnation,
		Link:        key.kind,
		RestoreEpoch: max(
			key.minRestoreEpoch, endpoint.options.GetRestoreEpoch(),
		),
		IsLowOnSpace: endpoint.options.IsLowOnSpace(),
	}
}

func (endpoint *Endpoint) startStream(key linkKey, l *link, endPrevious func()) *stream {
	bodyCtx, endBody := context.WithTimeout(endpoint.ctx, maxStreamDuration)
	started := &stream{
		endBody: endBody, connected: make(chan struct{}), done: make(chan struct{}), staleSignal: wakeup.NewSignal(),
	}
	onRead := sync.OnceFunc(func() {
		endPrevious()
		close(started.connected)
	})
	isStarted := endpoint.options.StartTask(func() {
		defer close(started.done)
		defer endBody()
		dialed, request := endpoint.ResolvePeer(key.peer), endpoint.newMessagesRequest(key)
		receipts, replaceableAt := endpoint.getReceipts(key.peer.ID), time.Now().Add(minStreamDuration)
		onFrame := func(expectsResponse bool) frameCounts {
			received, isOverdue := receipts.noteSentFrame(key.kind, expectsResponse)
			if isOverdue && time.Now().After(replaceableAt) {
				started.staleSignal.NotifyReceiver()
			}
			return received
		}
		source := &frameSource{link: l, ended: bodyCtx.Done(), onRead: onRead, onFrame: onFrame}
		source.isOutdated = func() bool { return request != endpoint.newMessagesRequest(key) }
		if err := endpoint.sendStream(dialed, request, source); err != nil {
			endPrevious()
			endpoint.handleDialError(key.peer, dialed, err)
			endpoint.options.OnBrokenStream(endpoint.ResolvePeer(key.peer))
			endpoint.dropMessages(key, l)
		}
	})
	if !isStarted {
		close(started.done)
	}
	return started
}

// dropMessages follows a failed stream. Raft resends what is needed.
func (endpoint *Endpoint) dropMessages(key linkKey, l *link) {
	// The pause keeps a dead peer from costing a dial per message.
	_ = clock.Sleep(endpoint.ctx, replica.TickInterval/2)
	l.takeMessages(2 * maxQueuedBytes)
	if key.kind == appendLink {
		endpoint.options.OnAppendsDropped(key.peer.ID)
	}
}

func (endpoint *Endpoint) sendStream(peer topology.Peer, request messagesRequest, source *frameSource) error {
	ctx, cancel := context.WithCancel(endpoint.ctx)
	defer cancel()
	stallTimer := time.AfterFunc(connectTimeout, cancel)
	defer stallTimer.Stop()
	payload := wire.ProgressReader{Reader: source, StallTimer: stallTimer, Timeout: streamStallTimeout}
	_, err := messagesMethod.CallStream(ctx, endpoint.options.Client, peer, request, payload, nil)
	if errors.Is(err, errSenderReplaced) {
		endpoint.options.Fail(err)
	}
	return err
}

// frameSource is the body of a stream. Each frame holds the messages that queued up since the last.
type frameSource struct {
	link    *link
	ended   <-chan struct{}
	onRead  func()
	onFrame func(expectsResponse bool) frameCounts
	// isOutdated reports that the request no longer describes this host.
	isOutdated func() bool
	// unread is the rest of frame, which holds content.
	content, frame, unread []byte
	isEnded                bool
}

func (source *frameSource) Read(buffer []byte) (int, error) {
	source.onRead()
	for len(source.unread) == 0 {
		if source.isEnded {
			return 0, io.EOF
		}
		select {
		case <-source.ended:
			source.unread, source.isEnded = wire.AppendFrame(nil, nil), true
		case <-source.link.wakeup:
			if source.isOutdated() {
				source.link.wakeup.NotifyReceiver()
				source.unread, source.isEnded = wire.AppendFrame(nil, nil), true
			} else if messages := source.link.takeMessages(targetFrameBytes); len(messages) > 0 {
				source.encodeFrame(messages)
			}
		}
	}
	byteCount := copy(buffer, source.unread)
	source.unread = source.unread[byteCount:]
	if len(source.unread) == 0 {
		source.unread = nil
	}
	return byteCount, nil
}

func (source *frameSource) encodeFrame(messages []tabletMessage) {
	isRequest := func(message tabletMessage) bool { return !message.Message.IsResponse() }
	received := source.onFrame(slices.ContainsFunc(messages, isRequest))
	source.content = appendMessages(source.content[:0], received, messages)
	source.frame = wire.AppendFrame(source.frame[:0], source.content)
	source.unread = source.frame
	if len(source.frame) > maxRetainedFrameBytes {
		source.content, source.frame = nil, nil
	}
}
