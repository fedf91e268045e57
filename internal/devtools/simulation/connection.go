package simulation

import (
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// This file makes an endpoint a net.Conn. Its exported methods take the world's mutex.

// waitUntil returns once the process runs, and the endpoint is closed, *deadline has passed or isReady holds.
func (endpoint *endpoint) waitUntil(deadline *time.Time, isReady func() bool) error {
	for {
		endpoint.process.waitUntilRunning()
		switch {
		case endpoint.isClosed:
			return net.ErrClosed
		case !deadline.IsZero() && !time.Now().Before(*deadline):
			return os.ErrDeadlineExceeded
		case isReady():
			return nil
		case deadline.IsZero():
			endpoint.changed.Wait()
		default:
			endpoint.scheduleWakeup(*deadline)
			endpoint.changed.Wait()
		}
	}
}

// scheduleWakeup signals changed at deadline or before.
func (endpoint *endpoint) scheduleWakeup(deadline time.Time) {
	if endpoint.wakeupTime.After(time.Now()) && !endpoint.wakeupTime.After(deadline) {
		return
	}
	endpoint.wakeupTime = deadline
	endpoint.machine.world.scheduleEvent(deadline, endpoint.changed.Broadcast)
}

func (endpoint *endpoint) wrapError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Addr: endpoint.RemoteAddr(), Err: err}
}

func (endpoint *endpoint) hasInput() bool {
	return len(endpoint.unread) > 0 || endpoint.hasPeerFinished || endpoint.failure != nil
}

func (endpoint *endpoint) Read(buffer []byte) (int, error) {
	endpoint.changed.L.Lock()
	defer endpoint.changed.L.Unlock()
	switch err := endpoint.waitUntil(&endpoint.readDeadline, endpoint.hasInput); {
	case err != nil:
		return 0, endpoint.wrapError("read", err)
	case len(endpoint.unread) > 0:
		return endpoint.takeBytes(buffer), nil
	case endpoint.hasPeerFinished:
		return 0, io.EOF
	default:
		return 0, endpoint.wrapError("read", endpoint.failure)
	}
}

func (endpoint *endpoint) Write(data []byte) (byteCount int, err error) {
	endpoint.changed.L.Lock()
	defer endpoint.changed.L.Unlock()
	for byteCount < len(data) {
		err = endpoint.waitUntil(&endpoint.writeDeadline, func() bool { return endpoint.unsentBytes < sendBufferBytes })
		if err == nil {
			err = endpoint.failure
		}
		if err != nil {
			return byteCount, endpoint.wrapError("write", err)
		}
		byteCount += endpoint.queueBytes(data[byteCount:])
	}
	return byteCount, nil
}

func (endpoint *endpoint) Close() error {
	endpoint.changed.L.Lock()
	defer endpoint.changed.L.Unlock()
	endpoint.process.waitUntilRunning()
	endpoint.closeEndpoint()
	return nil
}

func (endpoint *endpoint) LocalAddr() net.Addr { return socketAddress(endpoint.address) }

func (endpoint *endpoint) RemoteAddr() net.Addr { return socketAddress(endpoint.peer.address) }

func (endpoint *endpoint) SetDeadline(deadline time.Time) error {
	_ = endpoint.SetReadDeadline(deadline) // It cannot fail.
	return endpoint.SetWriteDeadline(deadline)
}

func (endpoint *endpoint) SetReadDeadline(deadline time.Time) error {
	endpoint.changed.L.Lock()
	defer endpoint.changed.L.Unlock()
	endpoint.readDeadline = deadline
	endpoint.changed.Broadcast()
	return nil
}

func (endpoint *endpoint) SetWriteDeadline(deadline time.Time) error {
	endpoint.changed.L.Lock()
	defer endpoint.changed.L.Unlock()
	endpoint.writeDeadline = deadline
	endpoint.changed.Broadcast()
	return nil
}

// IsReadable reports, without blocking, whether the connection holds bytes, an EOF or an error.
func (endpoint *endpoint) IsReadable() bool {
	endpoint.changed.L.Lock()
	defer endpoint.changed.L.Unlock()
	return endpoint.hasInput() || endpoint.isClosed
}

// SetTCPOption ignores all options but TCP_QUICKACK.
func (endpoint *endpoint) SetTCPOption(name, value int) {
	if name == unix.TCP_QUICKACK {
		endpoint.machine.world.runLocked(func() { endpoint.isInteractive = value == 0 })
	}
}

// GetTCPInfo returns the fields that the model has. The round trip includes the wait for both processors.
func (endpoint *endpoint) GetTCPInfo() (*unix.TCPInfo, error) {
	endpoint.changed.L.Lock()
	defer endpoint.changed.L.Unlock()
	if endpoint.isClosed {
		return nil, net.ErrClosed
	}
	segmentBytes := int64(endpoint.machine.world.segmentBytes)
	minRTT := endpoint.minRTT
	if minRTT == 0 {
		minRTT = endpoint.smoothedRTT
	}
	return &unix.TCPInfo{
		State: unix.BPF_TCP_ESTABLISHED, Snd_mss: uint32(segmentBytes),
		Snd_cwnd: uint32(congestionWindowBytes / segmentBytes),
		Rtt:      uint32(endpoint.smoothedRTT.Microseconds()), Min_rtt: uint32(minRTT.Microseconds()),
		Unacked:       uint32((endpoint.sentBytes - endpoint.ackedBytes + segmentBytes - 1) / segmentBytes),
		Notsent_bytes: uint32(endpoint.unsentBytes),
		Bytes_sent:    uint64(endpoint.sentBytes), Bytes_acked: uint64(endpoint.ackedBytes),
		Bytes_received: uint64(endpoint.receivedBytes),
		// Only the difference from the counts of data segments is modelled.
		Segs_out: endpoint.sentEmptyCount, Segs_in: endpoint.receivedEmptyCount,
		Last_data_sent: uint32(time.Since(endpoint.lastSendTime).Milliseconds()),
		Last_ack_recv:  uint32(time.Since(endpoint.lastAckTime).Milliseconds()),
		Last_data_recv: uint32(time.Since(endpoint.lastDataTime).Milliseconds()),
	}, nil
}
