package simulation

import (
	"bytes"
	"cmp"
	"sync"
	"syscall"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"restripe/internal/base/qos"
)

// The constants follow Linux, except that the windows are fixed. Queues are unbounded, so only a cut loses packets.
const (
	headerBytes           = 66
	congestionWindowBytes = 256 << 10
	sendBufferBytes       = 512 << 10
	receiveBufferBytes    = 1 << 20
	delayedAckTimeout     = 40 * time.Millisecond
	// retransmissionTimeout doubles after each attempt.
	retransmissionTimeout = 200 * time.Millisecond
	// quickAckCount packets are acknowledged at once after an idle time of retransmissionTimeout.
	quickAckCount = 16
	// userTimeout is the TCP_USER_TIMEOUT that package rpc sets.
	userTimeout = 30 * time.Second
)

type packetKind uint8

const (
	packetData packetKind = iota
	packetAck
	packetOpen
	packetAccept
	packetFinish
	packetReset
)

type packet struct {
	kind packetKind
	// payload comes from the buffer pool, and the receiver returns it.
	payload []byte
	// isHandshake marks the first payload of each direction.
	isHandshake bool
	// ackedBytes is the total that the sender has received.
	ackedBytes int64
	// sendTime and echoedTime are the timestamps of TCP. echoedTime is zero unless the packet acknowledges something
	// new, and omits the time for which the receiver delayed the acknowledgement.
	sendTime, echoedTime time.Time
}

// endpoint is one side of a TCP connection.
type endpoint struct {
	machine *machine
	// process is nil on the accepting side until the connection is established.
	process *process
	peer    *endpoint
	address string
	class   qos.Class
	// changed is signalled whenever a blocked call may be able to proceed.
	changed                     sync.Cond
	readDeadline, writeDeadline time.Time
	// wakeupTime is that of an event that signals changed.
	wakeupTime time.Time

	// failure, once set, ends all traffic of the endpoint.
	failure                                               error
	isEstablished, isClosed, hasFinished, hasPeerFinished bool

	// unsent holds the segments that the windows have not admitted yet, which have unsentBytes in total.
	unsent      [][]byte
	unsentBytes int
	// The peer has acknowledged ackedBytes of sentBytes, and ackedBytes <= peer.receivedBytes <= sentBytes.
	sentBytes, ackedBytes int64
	lastSendTime          time.Time
	// These count the packets without a payload.
	sentEmptyCount, receivedEmptyCount uint32
	// lost holds the packets from the first that met a cut, in order.
	lost []packet

	// unread holds the payloads that the process has not read, but for the first readOffset bytes.
	unread     [][]byte
	readOffset int
	// The process has read readBytes of receivedBytes.
	receivedBytes, readBytes int64
	// unackedCount packets await an acknowledgement. The first of them took unackedDelay to arrive.
	unackedCount              int
	unackedDelay              time.Duration
	lastDataTime, lastAckTime time.Time
	// remainingQuickAcks applies unless isInteractive, which holds from a prompt reply until an acknowledgement has
	// waited in vain.
	remainingQuickAcks  int
	isInteractive       bool
	smoothedRTT, minRTT time.Duration
}

func newEndpoint(machine *machine, address string) *endpoint {
	return &endpoint{machine: machine, address: address, changed: sync.Cond{L: &machine.world.mutex}}
}

func (endpoint *endpoint) attachProcess(process *process) {
	endpoint.process = process
	process.endpoints[endpoint] = struct{}{}
}

func (endpoint *endpoint) closeEndpoint() {
	if endpoint.isClosed {
		return
	}
	endpoint.isClosed = true
	delete(endpoint.process.endpoints, endpoint)
	if len(endpoint.unread) > 0 {
		endpoint.resetEndpoint()
	}
	endpoint.sendSegments()
	endpoint.changed.Broadcast()
}

func (endpoint *endpoint) failEndpoint(err error) {
	endpoint.failure, endpoint.unsent, endpoint.unsentBytes = cmp.Or(endpoint.failure, err), nil, 0
	endpoint.changed.Broadcast()
}

func (endpoint *endpoint) resetEndpoint() {
	endpoint.failEndpoint(syscall.ECONNRESET)
	endpoint.sendPacket(packet{kind: packetReset})
}

// sendSegments sends what the windows admit. The receive window is read from the peer, without packets that update it.
func (endpoint *endpoint) sendSegments() {
	for len(endpoint.unsent) > 0 {
		if endpoint.sentBytes-endpoint.ackedBytes >= congestionWindowBytes ||
			endpoint.sentBytes-endpoint.peer.readBytes >= receiveBufferBytes {
			return
		}
		segment := packet{kind: packetData, payload: endpoint.unsent[0], isHandshake: endpoint.sentBytes == 0}
		if segment.isHandshake && endpoint.receivedBytes == 0 {
			endpoint.classifyConnection(segment.payload)
		}
		endpoint.unsent, endpoint.unsentBytes = endpoint.unsent[1:], endpoint.unsentBytes-len(segment.payload)
		endpoint.sentBytes, endpoint.lastSendTime = endpoint.sentBytes+int64(len(segment.payload)), time.Now()
		endpoint.isInteractive = endpoint.isInteractive || time.Since(endpoint.lastDataTime) < delayedAckTimeout
		endpoint.sendPacket(segment)
		endpoint.changed.Broadcast()
	}
	if endpoint.isClosed && !endpoint.hasFinished && endpoint.failure == nil {
		endpoint.hasFinished = true
		endpoint.sendPacket(packet{kind: packetFinish})
	}
}

// classifyConnection finds the class in the server name of a TLS client hello.
func (endpoint *endpoint) classifyConnection(clientHello []byte) {
	for class := range qos.ClassCount {
		if bytes.Contains(clientHello, []byte(class.String()+".")) {
			endpoint.class, endpoint.peer.class = class, class
		}
	}
	if endpoint.machine != endpoint.peer.machine {
		endpoint.machine.counters.Traffic[endpoint.class].ConnectionCount++
	}
}

// sendPacket adds the acknowledgement and the timestamps to sent.
func (endpoint *endpoint) sendPacket(sent packet) {
	sent.ackedBytes, sent.sendTime = endpoint.receivedBytes, time.Now()
	if len(sent.payload) == 0 {
		endpoint.sentEmptyCount++
	}
	if endpoint.unackedCount > 0 {
		sent.echoedTime, endpoint.unackedCount = sent.sendTime.Add(-endpoint.unackedDelay), 0
	}
	endpoint.machine.sendPacket(endpoint.peer.machine, endpoint.class, sent, func() {
		if len(endpoint.lost) == 0 && !endpoint.isCut() {
			endpoint.passToPeer(sent)
			return
		}
		endpoint.lost = append(endpoint.lost, sent)
		if len(endpoint.lost) == 1 {
			endpoint.scheduleRetransmission(time.Now().Add(userTimeout), retransmissionTimeout)
		}
	})
}

func (endpoint *endpoint) isCut() bool {
	source, destination := endpoint.machine, endpoint.peer.machine
	return source != destination && (source.isCutOff || destination.isCutOff)
}

func (endpoint *endpoint) passToPeer(sent packet) {
	endpoint.peer.machine.receivePacket(endpoint.machine, endpoint.class, sent, func() {
		endpoint.peer.handlePacket(sent)
	})
}

func (endpoint *endpoint) scheduleRetransmission(deadline time.Time, delay time.Duration) {
	endpoint.machine.world.scheduleEvent(time.Now().Add(min(delay, time.Until(deadline))), func() {
		lost := endpoint.lost
		switch {
		case !endpoint.isCut():
			endpoint.lost = nil
			for _, sent := range lost {
				sent.sendTime, sent.echoedTime = time.Now(), time.Time{}
				endpoint.passToPeer(sent)
			}
		case time.Now().Before(deadline):
			endpoint.scheduleRetransmission(deadline, 2*delay)
		default:
			endpoint.lost = nil
			endpoint.failEndpoint(syscall.ETIMEDOUT)
		}
	})
}

func (endpoint *endpoint) handlePacket(received packet) {
	if len(received.payload) == 0 {
		endpoint.receivedEmptyCount++
	}
	if received.kind == packetReset {
		endpoint.failEndpoint(syscall.ECONNRESET)
		return
	}
	if endpoint.failure != nil || endpoint.isClosed && received.kind == packetData {
		if received.kind != packetAck {
			endpoint.resetEndpoint()
		}
		return
	}
	endpoint.handleAcknowledgement(received)
	if received.kind == packetAck {
		return
	}
	if endpoint.unackedCount == 0 {
		endpoint.unackedDelay = time.Since(received.sendTime)
	}
	endpoint.unackedCount++
	switch received.kind {
	case packetOpen:
		endpoint.acceptConnection()
	case packetAccept:
		endpoint.isEstablished = true
		endpoint.sendPacket(packet{kind: packetAck})
	case packetFinish:
		endpoint.hasPeerFinished = true
		endpoint.sendPacket(packet{kind: packetAck})
	default:
		endpoint.unread = append(endpoint.unread, received.payload)
		endpoint.receivedBytes += int64(len(received.payload))
		endpoint.acknowledgeData()
	}
	endpoint.changed.Broadcast()
}

func (endpoint *endpoint) acceptConnection() {
	open := endpoint.machine.world.listeners[endpoint.address]
	if open == nil {
		endpoint.resetEndpoint()
		return
	}
	endpoint.attachProcess(open.process)
	open.backlog = append(open.backlog, endpoint)
	open.changed.Broadcast()
	endpoint.sendPacket(packet{kind: packetAccept})
}

func (endpoint *endpoint) handleAcknowledgement(received packet) {
	endpoint.ackedBytes, endpoint.lastAckTime = received.ackedBytes, time.Now()
	if !received.echoedTime.IsZero() {
		sample := max(time.Since(received.echoedTime), time.Microsecond)
		endpoint.smoothedRTT = (7*cmp.Or(endpoint.smoothedRTT, sample) + sample) / 8
		// The minimum of a connection that began while nothing was charged would be meaningless.
		if endpoint.machine.world.isCharging {
			endpoint.minRTT = min(cmp.Or(endpoint.minRTT, sample), sample)
		}
	}
	endpoint.sendSegments()
}

// acknowledgeData acknowledges at once in quick mode, and otherwise every second packet. For another it awaits a reply.
func (endpoint *endpoint) acknowledgeData() {
	now, receivedBytes := time.Now(), endpoint.receivedBytes
	if now.Sub(endpoint.lastDataTime) > retransmissionTimeout {
		endpoint.remainingQuickAcks = quickAckCount
	}
	endpoint.lastDataTime = now
	if endpoint.remainingQuickAcks > 0 && !endpoint.isInteractive || endpoint.unackedCount >= 2 {
		endpoint.remainingQuickAcks--
		endpoint.sendPacket(packet{kind: packetAck})
		return
	}
	endpoint.machine.world.scheduleEvent(now.Add(delayedAckTimeout), func() {
		if endpoint.unackedCount > 0 && endpoint.receivedBytes == receivedBytes && endpoint.failure == nil {
			endpoint.isInteractive = false
			endpoint.sendPacket(packet{kind: packetAck})
		}
	})
}

// queueBytes copies a prefix of data into the send buffer, and returns its length.
func (endpoint *endpoint) queueBytes(data []byte) (byteCount int) {
	for byteCount < len(data) && endpoint.unsentBytes < sendBufferBytes {
		segment := pool.Get(min(len(data)-byteCount, endpoint.machine.world.segmentBytes))
		byteCount += copy(segment, data[byteCount:])
		endpoint.unsent, endpoint.unsentBytes = append(endpoint.unsent, segment), endpoint.unsentBytes+len(segment)
	}
	endpoint.sendSegments()
	return byteCount
}

// takeBytes moves received bytes into buffer, and returns their count.
func (endpoint *endpoint) takeBytes(buffer []byte) (byteCount int) {
	for byteCount < len(buffer) && len(endpoint.unread) > 0 {
		copiedCount := copy(buffer[byteCount:], endpoint.unread[0][endpoint.readOffset:])
		byteCount, endpoint.readOffset = byteCount+copiedCount, endpoint.readOffset+copiedCount
		if endpoint.readOffset == len(endpoint.unread[0]) {
			pool.Put(endpoint.unread[0])
			endpoint.unread[0] = nil
			endpoint.unread, endpoint.readOffset = endpoint.unread[1:], 0
		}
	}
	endpoint.readBytes += int64(byteCount)
	endpoint.peer.sendSegments()
	return byteCount
}
