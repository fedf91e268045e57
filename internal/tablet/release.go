package tablet

import (
	"context"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/wire"
)

const (
	// maxReleaseWait is how long a leader keeps them for a proposal whose messages and syncs they can share.
	maxReleaseWait       = 5 * time.Second
	releaseWaitTimeout   = 2 * time.Second
	releaseCheckInterval = 50 * time.Millisecond
)

const releaseMethod Method[[]RequestID, struct{}] = wire.ReleaseMethod

// outcomeFlagKey is the context key of an *atomic.Bool that Update sets when it returns a stored outcome.
type outcomeFlagKey struct{}

// pendingReleases holds the request IDs that a leader has received and not proposed. It belongs to the driver's
// goroutine.
type pendingReleases struct {
	ids []RequestID
	// timer is nil while ids is empty.
	timer *time.Timer
}

func receiveRelease(ctx context.Context, leader *Leader, _ RequestID, ids []RequestID) (struct{}, error) {
	return struct{}{}, leader.submitAction(ctx, func() {
		pending := &leader.releases
		pending.ids = append(pending.ids, ids...)
		if len(pending.ids) >= wire.MaxReleaseCount {
			leader.proposeReleases()
		} else if len(pending.ids) > 0 && pending.timer == nil {
			pending.timer = time.AfterFunc(maxReleaseWait, leader.flushReleases)
		}
	})
}

func (leader *Leader) flushReleases() { _ = leader.submitAction(leader.ctx, leader.proposeReleases) }

// proposeReleases runs in the driver's goroutine.
func (leader *Leader) proposeReleases() {
	pending := leader.releases
	leader.releases = pendingReleases{}
	if pending.timer != nil {
		pending.timer.Stop()
	}
	if len(pending.ids) > 0 {
		leader.driver.replica.Propose(&kv.Command{Released: pending.ids}, func(kv.Result) {})
	}
}

// WaitForReleases waits until the outcomes of earlier requests are deleted, but at most 2 s: those of
// retried requests and of dead callers stay until the horizon passes them.
func (leader *Leader) WaitForReleases(ctx context.Context) error {
	horizon := leader.driver.status.Load().Applied
	for range releaseWaitTimeout / releaseCheckInterval {
		var hasOutcomes bool
		if err := leader.readState(
			func(reader *stateReader) { hasOutcomes = reader.view.HasOutcomesBelow(horizon) },
		); err != nil ||
			!hasOutcomes {
			return err
		}
		leader.flushReleases()
		if err := clock.Sleep(ctx, releaseCheckInterval); err != nil {
			return err
		}
	}
	return nil
}
