package storage

import (
	"context"

	"restripe/internal/base/qos"
)

// ExhaustReadMemory takes all the memory that decodes and packed extents of 1 MiB can get, and never releases it.
func (client *Client) ExhaustReadMemory(ctx context.Context) {
	const extentBytes, decodeBytes = 1 << 20, 12 << 20
	// A cancelled request is still granted if that needs no wait.
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	for err := error(nil); err == nil; {
		_, err = client.decodeMemory.AcquireBytes(ctx, decodeBytes)
	}
	for err := error(nil); err == nil; {
		_, err = client.memberMemory.AcquireBytes(ctx, extentBytes)
	}
}

// HasTransferWaiters reports whether a call of class waits for the transfer budget.
func (service *Service) HasTransferWaiters(class qos.Class) bool {
	return service.transferMemory[class].HasWaiters()
}
