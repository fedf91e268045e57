// Package tabletcall has the conventions of a gateway's calls to tablets: which failures an S3 client should retry,
// and how a call outlives its request.
package tabletcall

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

const (
	tabletConcurrency = 32
	// cleanupTimeout bounds the calls that outlive their request.
	cleanupTimeout = 10 * time.Second
	renewInterval  = metadata.LeaseDuration / 6
)

// ClassifyError gives errkind.Unavailable to the transient failures that have no kind or an internal one, so
// that the S3 client retries them: an expired context, a commit whose outcome is unknown, a lost leadership, a
// restore that this gateway has missed.
func ClassifyError(err error) error {
	kind := errkind.GetKind(err)
	isContextError := errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
	if kind == "" && isContextError || kind == routing.ErrUnknownOutcome || kind == tablet.ErrLeadershipLost ||
		kind == tablet.ErrOtherRestoreEpoch {
		return errkind.Unavailable.Errorf("%w", err)
	}
	return err
}

// Invoke calls method on tablet id, and applies ClassifyError.
func Invoke[Request, Response any](
	ctx context.Context, client *mapclient.Client, method tablet.Method[Request, Response], id tablet.ID, request Request,
) (Response, error) {
	response, err := method.Call(ctx, client.Router, id, request)
	return response, ClassifyError(err)
}

// InvokeView is Invoke for a read that does not wait for a slow leader; see tablet.Method.CallView.
func InvokeView[Request, Response any](
	ctx context.Context, client *mapclient.Client, method tablet.Method[Request, Response], id tablet.ID, request Request,
) (Response, error) {
	response, err := method.CallView(ctx, client.Router, id, request)
	return response, ClassifyError(err)
}

// RunOnTablets calls each of ids concurrently, and returns the first error after all calls have ended.
func RunOnTablets(ids []tablet.ID, call func(index int, id tablet.ID) error) error {
	var calls errgroup.Group
	calls.SetLimit(tabletConcurrency)
	for index, id := range ids {
		calls.Go(func() error { return call(index, id) })
	}
	return calls.Wait()
}

// NewCleanupContext returns a context for calls that must run although the client has disconnected.
func NewCleanupContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(WithoutAttemptCheck(context.WithoutCancel(ctx)), cleanupTimeout)
}

// WithoutAttemptCheck returns a context whose calls proceed although the request that began them has ended.
func WithoutAttemptCheck(ctx context.Context) context.Context {
	return routing.WithAttemptCheck(ctx, func() error { return nil })
}

// StartRenewing calls renew periodically until the returned function is called. A failed renewal needs no
// handling here: the lease is checked again by whatever depends on it.
func StartRenewing(ctx context.Context, renew func(context.Context)) (stop func()) {
	return clock.StartRepeating(ctx, renewInterval, func(ctx context.Context) bool {
		renew(ctx)
		return true
	})
}
