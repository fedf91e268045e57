package rpc

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"restripe/internal/base/clock"
)

const (
	// Idle connections take at most one in idleDescriptorFraction of the process's file descriptors.
	idleDescriptorFraction = 2
	// descriptorPollInterval separates the attempts of a dial while running calls hold all file descriptors.
	descriptorPollInterval = 20 * time.Millisecond
)

// SetDescriptorLimit bounds the idle connections for a process that may open descriptorLimit files. It must precede the
// first call.
func (client *Client) SetDescriptorLimit(descriptorLimit uint64) {
	client.idle.idleLimit = int(min(maxIdleCount, descriptorLimit/idleDescriptorFraction))
}

// dialAddress opens a TCP connection. A lack of file descriptors says nothing about the peer, so it then closes
// idle connections, or else waits up to dialTimeout for a running call to end.
func (client *Client) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	deadline := time.Now().Add(dialTimeout)
	for {
		dialed, err := client.dialer.DialContext(ctx, "tcp", address)
		if !errors.Is(err, syscall.EMFILE) || !time.Now().Before(deadline) {
			return dialed, err
		}
		if !client.idle.closeOldestConnection() && clock.Sleep(ctx, descriptorPollInterval) != nil {
			return nil, err
		}
	}
}

// closeOldestConnection returns false if no connection is idle.
func (pool *connectionPool) closeOldestConnection() bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	oldest := pool.byAge.Front()
	if oldest != nil {
		pool.removeLocked(oldest.Value.(idleConnection).key, 0).Close()
	}
	return oldest != nil
}
