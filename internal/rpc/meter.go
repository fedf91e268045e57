package rpc

import (
	"context"
	"net"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// A token bucket admits at most rate*1s + burst bytes in any second, so the two shares sum to 1.
const (
	burstShare = 0.02
	rateShare  = 1 - burstShare
	// minBurstBytes keeps a very low limit from degenerating into tiny writes.
	minBurstBytes = 512
)

// Meter counts and limits the socket bytes of one node, by class. The zero value has no limits.
type Meter struct {
	classes [ClassCount]classMeter
}

type classMeter struct{ sent, received directionMeter }

type directionMeter struct {
	byteCount atomic.Int64
	limiter   atomic.Pointer[rate.Limiter]
}

// SetLimit caps the bytes that class sends, and those that it receives, in any one second. 0 removes the cap.
func (meter *Meter) SetLimit(class Class, bytesPerSecond int64) {
	meter.classes[class].sent.setLimit(bytesPerSecond)
	meter.classes[class].received.setLimit(bytesPerSecond)
}

// GetByteCounts returns the bytes that class has moved through sockets, TLS and HTTP framing included.
func (meter *Meter) GetByteCounts(class Class) (sent, received int64) {
	return meter.classes[class].sent.byteCount.Load(), meter.classes[class].received.byteCount.Load()
}

func (direction *directionMeter) setLimit(bytesPerSecond int64) {
	limit := rate.Limit(rateShare * float64(bytesPerSecond))
	if bytesPerSecond == 0 {
		direction.limiter.Store(nil)
	} else if current := direction.limiter.Load(); current == nil || current.Limit() != limit {
		direction.limiter.Store(rate.NewLimiter(limit, max(minBurstBytes, int(burstShare*float64(bytesPerSecond)))))
	}
}

// meteredConnection sits between TLS and the socket.
type meteredConnection struct {
	net.Conn
	meter *Meter
	class atomic.Uint32
	// lifetime ends at Close, which releases a goroutine that waits for tokens.
	lifetime context.Context
	cancel   context.CancelFunc
	// announcedBytes is a lower bound of the bytes that will be written before the peer is waited for.
	announcedBytes atomic.Int64
	// batch holds unsent TLS records, and is nil unless announcedBytes is positive. TLS serializes the calls of Write.
	batch []byte
	// The deadlines are enabled only on a server.
	readDeadline, writeDeadline progressDeadline
}

func (meter *Meter) wrapConnection(connection net.Conn, class Class) *meteredConnection {
	wrapped := &meteredConnection{Conn: connection, meter: meter}
	wrapped.lifetime, wrapped.cancel = context.WithCancel(context.Background())
	wrapped.readDeadline = progressDeadline{socket: connection, setDeadline: net.Conn.SetReadDeadline}
	wrapped.writeDeadline = progressDeadline{socket: connection, setDeadline: net.Conn.SetWriteDeadline}
	wrapped.class.Store(uint32(class))
	return wrapped
}

func (connection *meteredConnection) Read(buffer []byte) (int, error) {
	direction := &connection.meter.classes[connection.class.Load()].received
	limiter := direction.limiter.Load()
	if limiter != nil {
		buffer = buffer[:min(len(buffer), limiter.Burst())]
	}
	byteCount, err := connection.readSocket(buffer)
	if limiter != nil && err == nil {
		err = limiter.WaitN(connection.lifetime, byteCount)
	}
	direction.byteCount.Add(int64(byteCount))
	return byteCount, err
}

func (connection *meteredConnection) writeThrottled(buffer []byte) (int, error) {
	direction := &connection.meter.classes[connection.class.Load()].sent
	total := 0
	for total < len(buffer) {
		part := buffer[total:]
		if limiter := direction.limiter.Load(); limiter != nil {
			part = part[:min(len(part), limiter.Burst())]
			if err := limiter.WaitN(connection.lifetime, len(part)); err != nil {
				return total, err
			}
		}
		byteCount, err := connection.writeSocket(part)
		direction.byteCount.Add(int64(byteCount))
		total += byteCount
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

func (connection *meteredConnection) Close() error {
	connection.cancel()
	return connection.Conn.Close()
}
