package routing

import (
	"context"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet/wire"
)

// A restore reuses tablet IDs, and lowers every version, batch number and epoch in the tablets. A call that was built
// from a directory, key ring or transfer of one restore epoch would be misread in another. So a process pins its router
// to the epoch of the first state that it gets, and the hosts of other epochs refuse its calls. A pin never changes.

// PinRestoreEpoch pins the router to epoch unless it is pinned already, and reports whether it is pinned to epoch.
func (router *Router) PinRestoreEpoch(epoch uint32) bool {
	if router.pinnedRestoreEpoch.Load() == nil {
		router.pinnedRestoreEpoch.CompareAndSwap(nil, new(epoch))
	}
	return *router.pinnedRestoreEpoch.Load() == epoch
}

// EnableAnswerPinning makes the first successful answer pin the router. Unlike SetRestoreEpochPinning, it lets a node
// wait through an unfinished restore. It must precede the first call.
func (router *Router) EnableAnswerPinning() { router.pinsAtFirstAnswer = true }

// anyRestoreEpochKey is the context key of WithAnyRestoreEpoch.
type anyRestoreEpochKey struct{}

// WithAnyRestoreEpoch returns a context whose calls ignore the pin, and do not set it. It is for the read by which a
// node detects a restore.
func WithAnyRestoreEpoch(ctx context.Context) context.Context {
	return context.WithValue(ctx, anyRestoreEpochKey{}, true)
}

func (router *Router) setRestoreEpochBounds(ctx context.Context, request *wire.CallRequest) {
	request.MinRestoreEpoch = router.minRestoreEpoch.Load()
	pinned := router.pinnedRestoreEpoch.Load()
	if pinned == nil || ctx.Value(anyRestoreEpochKey{}) != nil {
		return
	}
	request.MaxRestoreEpoch = pinned
	if router.pinsRestoreEpoch {
		request.MinRestoreEpoch = max(request.MinRestoreEpoch, *pinned)
	}
}

// acceptAnswer fails if reply is of another restore epoch than a concurrent answer that has pinned the router.
func (router *Router) acceptAnswer(ctx context.Context, reply *wire.CallReply) error {
	router.answeredRestoreEpoch.Store(reply.RestoreEpoch)
	if !router.pinsAtFirstAnswer || reply.Error != nil ||
		ctx.Value(anyRestoreEpochKey{}) != nil || router.PinRestoreEpoch(reply.RestoreEpoch) {
		return nil
	}
	return errkind.Unavailable.Errorf("the answer is of restore epoch %d, and this process has state of epoch %d",
		reply.RestoreEpoch, *router.pinnedRestoreEpoch.Load())
}
