package routing

import (
	"context"
	"time"

	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/wire"
)

const (
	// releaseDelay is how long a router collects request IDs for one batch.
	releaseDelay       = 500 * time.Millisecond
	releaseCallTimeout = 10 * time.Second
)

// queueRelease drops id if the batch is full.
func (r *route) queueRelease(id kv.RequestID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.releasedIDs) == 0 {
		time.AfterFunc(releaseDelay, r.sendReleases)
	}
	if len(r.releasedIDs) < wire.MaxReleaseCount {
		r.releasedIDs = append(r.releasedIDs, id)
	}
}

func (r *route) sendReleases() {
	r.mutex.Lock()
	ids := r.releasedIDs
	r.releasedIDs = nil
	r.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), releaseCallTimeout)
	defer cancel()
	_, _ = Call[struct{}](ctx, r.router, r.id, wire.ReleaseMethod, ids)
}
