package transport

import (
	"sync"
	"time"
)

// receiptTimeout is how long a peer may leave a frame unacknowledged before the stream counts as broken.
const receiptTimeout = 300 * time.Millisecond

// linkKind selects one of the two links to a peer, so that large appends never delay heartbeats.
type linkKind uint8

const (
	heartbeatLink linkKind = iota
	appendLink
	linkKindCount
)

// frameCounts holds the number of frames that a process has received on each link of one peer.
type frameCounts [linkKindCount]uint64

// peerReceipts finds a dead connection to one peer without waiting for TCP's retransmission timer, and without any
// frame of its own: each frame carries the frameCounts of its sender. See journal/message-batching.md.
type peerReceipts struct {
	mutex sync.Mutex
	// received is what this process reports, and reported what the peer has reported last, at reportedAt.
	received, reported frameCounts
	reportedAt         time.Time
	unacknowledged     [linkKindCount]unacknowledgedFrames
}

// unacknowledgedFrames were sent since the peer's count for their link last changed.
type unacknowledgedFrames struct {
	firstSentAt     time.Time
	expectsResponse bool
}

// noteReceivedFrame takes any change of a count as an acknowledgement, because a restart of the peer lowers it.
func (receipts *peerReceipts) noteReceivedFrame(kind linkKind, reported frameCounts) {
	receipts.mutex.Lock()
	defer receipts.mutex.Unlock()
	receipts.received[kind]++
	for index, count := range reported {
		if count != receipts.reported[index] {
			receipts.unacknowledged[index] = unacknowledgedFrames{}
		}
	}
	receipts.reported, receipts.reportedAt = reported, time.Now()
}

// noteSentFrame returns the counts for a frame, and whether the earlier frames of its link should have been
// acknowledged. Responses are acknowledged only when the peer next has something to send.
func (receipts *peerReceipts) noteSentFrame(kind linkKind, expectsResponse bool) (frameCounts, bool) {
	receipts.mutex.Lock()
	defer receipts.mutex.Unlock()
	frames, now := &receipts.unacknowledged[kind], time.Now()
	if frames.firstSentAt.IsZero() {
		frames.firstSentAt = now
	}
	dueAt := frames.firstSentAt.Add(receiptTimeout)
	isOverdue := receipts.reportedAt.After(dueAt) || frames.expectsResponse && now.After(dueAt)
	frames.expectsResponse = frames.expectsResponse || expectsResponse
	return receipts.received, isOverdue
}
