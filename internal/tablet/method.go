package tablet

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/wire"
)

// onlyCopyKey is the context key of wire.CallRequest.IsOnlyCopy.
type onlyCopyKey struct{}

type handlerFunc func(ctx context.Context, leader *Leader, id RequestID, body []byte) ([]byte, error)

// Method names a call to a tablet's leader and fixes its message types.
type Method[Request, Response any] string

// Handle registers handler, which runs only where the tablet's leader is. Its ctx ends with the
// leadership, and the call is then retried on the next leader with the same RequestID.
func (method Method[Request, Response]) Handle(
	host *Host, handler func(context.Context, *Leader, RequestID, Request) (Response, error),
) {
	host.handlers.Store(
		string(method),
		handlerFunc(func(ctx context.Context, leader *Leader, id RequestID, body []byte) ([]byte, error) {
			request, err := codec.Decode[Request](body)
			if err != nil {
				return nil, errkind.Invalid.Errorf("request of %s: %w", method, err)
			}
			caller := GetAuditedCaller(ctx)
			if caller == nil {
				return encodeResponse(handler(ctx, leader, id, request))
			}
			var encoded []byte
			call := Call{Method: string(method), Caller: caller, Request: request}
			err = host.options.Auditor.RunCall(ctx, leader, call, func(ctx context.Context) (err error) {
				encoded, err = encodeResponse(handler(ctx, leader, id, request))
				return err
			})
			if err != nil {
				return nil, err
			}
			return encoded, nil
		}),
	)
}

func encodeResponse[Response any](response Response, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return codec.Encode(response), nil
}

// ListMethods returns the names of the methods that have a handler, in no order.
func (host *Host) ListMethods() (names []string) {
	for name := range host.handlers.Range {
		names = append(names, name.(string))
	}
	return names
}

// Call runs the method on the leader of tablet id; see routing.Call.
func (method Method[Request, Response]) Call(
	ctx context.Context, router *routing.Router, id ID, request Request,
) (Response, error) {
	return routing.Call[Response](ctx, router, id, string(method), request)
}

func (host *Host) receiveCall(ctx context.Context, request wire.CallRequest) (wire.CallReply, error) {
	if err := wire.CheckFormat(request.Format); err != nil {
		return wire.CallReply{}, err
	}
	if host.getRestoreEpoch() < request.MinRestoreEpoch {
		return wire.CallReply{}, nil
	}
	d := host.getDriver(request.Tablet)
	if d == nil || d.isStopped() {
		return wire.CallReply{RecordedMembership: host.getRecordedMembershipAfter(request.Tablet, 0)}, nil
	}
	if request.MaxRestoreEpoch != nil && request.Method != "" {
		if err := host.checkRestoreEpoch(*request.MaxRestoreEpoch); err != nil {
			return wire.CallReply{}, fmt.Errorf("the metadata has been restored since the command began: %w", err)
		}
	}
	var reply wire.CallReply
	leader := d.leader.Load()
	err := host.authorizeCall(ctx, request)
	switch {
	case err != nil:
		reply = wire.CallReply{Disposition: wire.DispositionAnswered, Error: errkind.EncodeError(err)}
	case request.RelayTo != 0:
		return d.relayCall(ctx, request)
	case request.IsPositionRequest:
		reply.Position = d.status.Load().Position
	case request.IsQuorumRead:
		reply = d.answerQuorumRead(ctx, request)
	case leader != nil && request.Method != "":
		reply = host.runHandler(ctx, leader, request)
	}
	if err == nil && (reply.Disposition == wire.DispositionAnswered || reply.Disposition == wire.DispositionLate) &&
		host.clock.HasTime() {
		reply.UnixMicroseconds = host.clock.GetTime().UnixMicro()
	}
	status := d.status.Load()
	reply.Applied, reply.Term, reply.RestoreEpoch = status.Applied, status.Term, host.getRestoreEpoch()
	if request.Method == "" {
		if !request.IsFirstSearch {
			d.offerAction(d.replica.Wake)
		}
		reply.IsLeader, reply.Leader = leader != nil && status.Leader.ID == host.options.Self.ID, status.Leader
		reply.Membership, reply.AbsentVoters = status.Membership, status.AbsentVoters
		reply.RecordedMembership = host.getRecordedMembershipAfter(request.Tablet, status.Membership.Index)
		reply.RecordFailure = host.describeRecordFailure(request.Tablet)
	}
	return reply, nil
}

// getRecordedMembershipAfter returns a zero membership unless the recorded one has a higher index than index.
func (host *Host) getRecordedMembershipAfter(id ID, index uint64) Membership {
	if recorded, _ := host.options.GetRecordedMembership(id); recorded.Index > index {
		return recorded
	}
	return Membership{}
}

func (host *Host) authorizeCall(ctx context.Context, request wire.CallRequest) error {
	if host.options.AuthorizeCall == nil || request.Method == "" {
		return nil
	}
	return host.options.AuthorizeCall(ctx, request.Method, request.IsRelayed)
}

func (host *Host) runHandler(ctx context.Context, leader *Leader, request wire.CallRequest) wire.CallReply {
	handler, isFound := host.handlers.Load(request.Method)
	if !isFound {
		return wire.CallReply{
			Disposition: wire.DispositionAnswered,
			Error:       errkind.EncodeError(errkind.Invalid.Errorf("tablet method %q is unknown", request.Method)),
		}
	}
	if request.Request.BaseIndex == 0 {
		return wire.CallReply{Disposition: wire.DispositionExpired}
	}
	leader.calls.callCount.Add(1)
	deadline, err := host.admitAttempt(leader, &request)
	var hasOutcome atomic.Bool
	ctx = context.WithValue(ctx, onlyCopyKey{}, request.IsOnlyCopy)
	ctx = context.WithValue(ctx, callerClockKey{}, request.CallerClock)
	ctx = context.WithValue(ctx, deadlineKey{}, deadline)
	if caller := host.selectAuditedCaller(ctx, request); caller != nil {
		ctx = context.WithValue(ctx, auditedCallerKey{}, caller)
	}
	ctx, cancel := leader.bindContext(context.WithValue(ctx, outcomeFlagKey{}, &hasOutcome))
	defer cancel()
	var body []byte
	if err == nil && host.options.CheckLeader != nil {
		err = host.options.CheckLeader(ctx, leader, request.Method)
	}
	if err == nil {
		body, err = handler.(handlerFunc)(ctx, leader, request.Request, request.Body)
	}
	switch {
	case err != nil && leader.ctx.Err() != nil:
		return wire.CallReply{Disposition: wire.DispositionInterrupted}
	case errors.Is(err, errExpired):
		return wire.CallReply{Disposition: wire.DispositionExpired}
	case errors.Is(err, errLate):
		return wire.CallReply{Disposition: wire.DispositionLate}
	}
	return wire.CallReply{
		Disposition: wire.DispositionAnswered,
		Body:        body,
		Error:       errkind.EncodeError(err),
		HasOutcome:  hasOutcome.Load(),
	}
}

// relayCall forwards only to a member of the tablet, and only one hop.
func (d *driver) relayCall(ctx context.Context, request wire.CallRequest) (wire.CallReply, error) {
	for _, member := range d.status.Load().Peers {
		if member.ID == request.RelayTo {
			request.Caller = d.host.selectAuditedCaller(ctx, request)
			request.RelayTo, request.IsRelayed = 0, true
			if request.Method == "" {
				d.host.leaderChecker.checkLeaderReplies(member)
			}
			return wire.CallMethod.Call(ctx, d.host.options.Client, member, request)
		}
	}
	return wire.CallReply{}, nil
}
