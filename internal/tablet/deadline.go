package tablet

import (
	"context"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet/wire"
)

// An attempt of a call can stay in a socket buffer, a relay or a paused process for any time after its caller has given
// up. So it carries a deadline in cluster time, after which the leader does not append it to the log. An appended entry
// may still commit at any time, but it precedes every later write.

// errLate means that an attempt has passed its deadline, and had no effect.
const errLate errkind.Kind = "attempt deadline exceeded"

// deadlineKey is the context key of wire.CallRequest.Deadline.
type deadlineKey struct{}

// WithoutDeadline lets a handler's Update commit however late. It suits an attempt that can take longer than
// its deadline allows, of a method whose obsolete requests are refused by other means.
func WithoutDeadline(ctx context.Context) context.Context {
	return context.WithValue(ctx, deadlineKey{}, wire.Deadline(0))
}

// getDeadline returns the deadline of an Update. One under a zero id is the leader's own work, and has none.
func getDeadline(ctx context.Context, id RequestID) (deadline wire.Deadline) {
	if !id.IsZero() {
		deadline, _ = ctx.Value(deadlineKey{}).(wire.Deadline)
	}
	return deadline
}

// checkDeadline may use a time that is behind: each earlier entry with a deadline has confirmed the time as of its own
// start.
func (leader *Leader) checkDeadline(deadline wire.Deadline) error {
	if deadline == 0 {
		return nil
	}
	if lateness := leader.GetClock().GetTime().Sub(time.UnixMicro(int64(deadline))); lateness > 0 {
		return errLate.Errorf("the request reached the log of tablet %d %v after its deadline", leader.GetID(), lateness)
	}
	return nil
}
