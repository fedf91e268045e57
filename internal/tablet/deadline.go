package tablet

import (
	"context"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/wire"
)

// An attempt of a call can stay in a socket buffer, a relay or a paused process for any time after its caller has given
// up. So it carries a deadline in cluster time, after which the leader neither starts its handler nor appends it to the
// log. An appended entry may still commit at any time, but it precedes every later write.

// errLate means that an attempt has passed its deadline, and had no effect.
const errLate errkind.Kind = "attempt deadline exceeded"

// deadlineKey is the context key of wire.CallRequest.Deadline.
type deadlineKey struct{}

// expiredDeadline has passed at any cluster time.
const expiredDeadline wire.Deadline = 1

// HandleWithoutDeadline is Handle for a method whose request can take longer to arrive than a deadline allows. handler
// must itself refuse obsolete requests of any age.
func (method Method[Request, Response]) HandleWithoutDeadline(
	host *Host, handler func(context.Context, *Leader, RequestID, Request) (Response, error),
) {
	host.methodsWithoutDeadline.Store(string(method), struct{}{})
	method.Handle(host, handler)
}

// admitAttempt fails with errLate if request has arrived after its deadline, unless it is a view or only fetches its
// stored outcome. It otherwise returns the deadline for the handler's Update.
func (host *Host) admitAttempt(leader *Leader, request *wire.CallRequest) (wire.Deadline, error) {
	if _, isExempt := host.methodsWithoutDeadline.Load(request.Method); isExempt {
		return 0, nil
	}
	// A router sets no deadline before its first answer, so the age of this attempt is unknown. It learns the time from
	// the refusal.
	if request.Deadline == 0 && host.clock.HasTime() {
		return expiredDeadline, nil
	}
	lateErr := leader.checkDeadline(request.Deadline)
	if lateErr == nil {
		return request.Deadline, nil
	}
	if _, isView := host.views.Load(request.Method); isView {
		return request.Deadline, nil
	}
	var result kv.Result
	if err := leader.readState(func(reader *stateReader) { result = reader.view.FindOutcome(request.Request) }); err != nil {
		return 0, err
	}
	if result.Status != kv.StatusApplied {
		return 0, lateErr
	}
	return request.Deadline, nil
}

// RequireUnchangedSinceCall fails if key has been written since the caller chose its RequestID. A caller that still
// waits then repeats the call under a new ID, so only an abandoned attempt is lost. That protects a later change from an
// attempt that arrives within its deadline.
func (transaction *Transaction) RequireUnchangedSinceCall(key []byte) error {
	_, version, err := transaction.Get(key)
	if id := transaction.command.Request; err == nil && !id.IsZero() && version > id.BaseIndex {
		return errExpired.Errorf("request base index %d precedes version %d of its record", id.BaseIndex, version)
	}
	return err
}

// RequireKnownAge fails for a handler's attempt that has no deadline, as its Update would. The caller then repeats it
// with one.
func RequireKnownAge(handlerCtx context.Context) error {
	if deadline, _ := handlerCtx.Value(deadlineKey{}).(wire.Deadline); deadline == expiredDeadline {
		return errLate.Errorf("the request has no deadline")
	}
	return nil
}

// getDeadline returns the deadline of an Update. One under a zero id has none: it is the leader's own work, or a step
// of a handler that may run for long.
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
		return errLate.Errorf("the request reached tablet %d %v after its deadline", leader.GetID(), lateness)
	}
	return nil
}
