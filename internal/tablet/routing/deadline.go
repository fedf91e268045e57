package routing

import (
	"context"
	"time"

	"restripe/internal/tablet/wire"
)

// attemptLifetime is the time from the start of an attempt to its deadline.
const attemptLifetime = 10 * time.Second

// newDeadline returns no deadline until a leader has reported the time. A leader that has the time commits nothing for
// such an attempt, and reports the time in its reply.
func (router *Router) newDeadline() wire.Deadline {
	if !router.clock.HasTime() {
		return 0
	}
	return wire.Deadline(router.clock.GetTime().Add(attemptLifetime).UnixMicro())
}

// attemptCheckKey is the context key of the function of WithAttemptCheck.
type attemptCheckKey struct{}

// WithAttemptCheck returns a context whose calls run check before each attempt, after the attempt's deadline has been
// assigned. A read also runs it before it returns, if the router's time has been found behind meanwhile. An error of
// check ends the call with that error. An earlier attempt may then have been applied. check must be safe for concurrent
// use.
func WithAttemptCheck(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, attemptCheckKey{}, check)
}

func runAttemptCheck(ctx context.Context) error {
	if check, isSet := ctx.Value(attemptCheckKey{}).(func() error); isSet {
		return check()
	}
	return nil
}

// recheckAfterRead takes the result of CountForwardSteps from before the read.
func (router *Router) recheckAfterRead(ctx context.Context, stepCount uint64) error {
	if router.clock.CountForwardSteps() == stepCount {
		return nil
	}
	return runAttemptCheck(ctx)
}
