package tablet

import (
	"context"
	"time"

	"restripe/internal/base/errkind"
)

// An attempt of a call can stay in a socket buffer, a relay or a paused process for any time after its caller has given up.
// So it carries a deadline in cluster time, after which the leader does not append it to the log. An appended entry may
// still commit at any time, but it precedes every later write.

// attemptLifetime is the time from the start of an attempt to its deadline.
const attemptLifetime = 10 * time.Second

// errLate means that an attempt has passed its deadline, and had no effect.
const errLate errkind.Kind = "attempt deadline exceeded"

// attemptDeadline is a cluster time in Unix microseconds. The zero value means that there is no deadline.
type attemptDeadline int64

// deadlineKey is the context key of callRequest.Deadline.
type deadlineKey struct{}

// newDeadline returns no deadline until a leader has reported the time.
func (router *Router) newDeadline() attemptDeadline {
	if !router.clock.HasTime() {
		return 0
	}
	return attemptDeadline(router.clock.GetTime().Add(attemptLifetime).UnixMicro())
}

// WithoutDeadline lets a handler's Update commit however late. It suits an attempt that can take longer than
// attemptLifetime, of a method whose obsolete requests are refused by other means.
func WithoutDeadline(ctx context.Context) context.Context {
	return context.WithValue(ctx, deadlineKey{}, attemptDeadline(0))
}

// getDeadline returns the deadline of an Update. One under a zero id is the leader's own work, and has none.
func getDeadline(ctx context.Context, id RequestID) (deadline attemptDeadline) {
	if !id.IsZero() {
		deadline, _ = ctx.Value(deadlineKey{}).(attemptDeadline)
	}
	return deadline
}

// checkDeadline may use a time that is behind: each earlier entry with a deadline has confirmed the time as of its own start.
func (leader *Leader) checkDeadline(deadline attemptDeadline) error {
	if deadline == 0 {
		return nil
	}
	if lateness := leader.GetClock().GetTime().Sub(time.UnixMicro(int64(deadline))); lateness > 0 {
		return errLate.Errorf("the request reached the log of tablet %d %v after its deadline", leader.GetID(), lateness)
	}
	return nil
}

// attemptCheckKey is the context key of the function of WithAttemptCheck.
type attemptCheckKey struct{}

// WithAttemptCheck returns a context whose calls run check before each attempt, after the attempt's deadline has been assigned.
// A read also runs it before it returns, if the router's time has been found behind meanwhile.
// An error of check ends the call with that error. An earlier attempt may then have been applied. check must be safe for concurrent use.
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
