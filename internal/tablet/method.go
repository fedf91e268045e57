package tablet

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/tablet/replica"
)

const callMethod rpc.Method[callRequest, callReply] = "tablet.call"

// callRequest without a Method is a probe, which only asks for the replica's status.
type callRequest struct {
	Format  uint8     `cbor:"1,keyasint"`
	Tablet  ID        `cbor:"2,keyasint"`
	Method  string    `cbor:"3,keyasint,omitempty"`
	Request RequestID `cbor:"4,keyasint"`
	Body    []byte    `cbor:"5,keyasint,omitempty"`
	// RelayTo, if not 0, is the member to which the receiver forwards the request.
	RelayTo topology.NodeID `cbor:"6,keyasint,omitempty"`
	// IsOnlyCopy means that no earlier attempt with this ID can have run, or can still run.
	IsOnlyCopy bool `cbor:"12,keyasint,omitempty"`
	// IsRelayed means that the sender forwards the request of another process.
	IsRelayed bool `cbor:"15,keyasint,omitempty"`
	// Caller is that process, if the host has an Auditor.
	Caller *rpc.Caller `cbor:"270,keyasint,omitempty"`
	// IsQuorumRead asks any member for its own answer to a method of HandleView.
	IsQuorumRead bool `cbor:"22,keyasint,omitempty"`
	// CallerClock was read when the caller sent the request.
	CallerClock wallClock `cbor:"16,keyasint,omitzero"`
	// MinRestoreEpoch makes a host of an earlier epoch reply as one without the replica.
	MinRestoreEpoch uint32 `cbor:"24,keyasint,omitempty"`
	// MaxRestoreEpoch, unless it is nil, makes a replica of a later epoch refuse the Method. Probes still find its leader.
	MaxRestoreEpoch *uint32 `cbor:"25,keyasint,omitempty"`
	// Deadline applies to this attempt only.
	Deadline attemptDeadline `cbor:"23,keyasint,omitempty"`
}

// onlyCopyKey is the context key of callRequest.IsOnlyCopy.
type onlyCopyKey struct{}

// disposition says what became of a call. The numbers are part of the wire format.
type disposition uint8

const (
	// dispositionNotRun means that no handler ran, because the node does not lead the tablet.
	dispositionNotRun disposition = iota
	dispositionAnswered
	// dispositionInterrupted means that the leadership ended during the handler.
	dispositionInterrupted
	// dispositionExpired means that the request needs a newer BaseIndex.
	dispositionExpired
	// dispositionLate means that this attempt has passed its deadline, and had no effect.
	dispositionLate
)

type callReply struct {
	Disposition disposition      `cbor:"1,keyasint"`
	Body        []byte           `cbor:"2,keyasint,omitempty"`
	Error       *errkind.Encoded `cbor:"3,keyasint,omitempty"`
	Applied     uint64           `cbor:"4,keyasint"`
	Term        uint64           `cbor:"5,keyasint"`
	// HasOutcome means that the tablet stores the answer under the request ID.
	HasOutcome bool `cbor:"9,keyasint,omitempty"`
	// UnixMicroseconds is the cluster time of the member that has answered, or 0.
	UnixMicroseconds int64  `cbor:"14,keyasint,omitempty"`
	RestoreEpoch     uint32 `cbor:"24,keyasint,omitempty"`
	// The remaining fields are set only in the reply to a probe. An answer to a quorum read has Membership too.
	IsLeader   bool               `cbor:"6,keyasint,omitempty"`
	Leader     topology.Peer      `cbor:"7,keyasint,omitzero"`
	Membership replica.Membership `cbor:"8,keyasint,omitzero"`
	// RecordedMembership is set if it is newer than the node's replica, if any. It leads routers away from former members.
	RecordedMembership Membership `cbor:"20,keyasint,omitzero"`
	// AbsentVoters are those for which the replica's recovery is waiting.
	AbsentVoters []topology.Peer `cbor:"21,keyasint,omitempty"`
	// RecordFailure says why the replica answers no poll of a recovery.
	RecordFailure string `cbor:"104,keyasint,omitempty"`
	// Fences is set only in an answer to a quorum read.
	Fences []replica.Fence `cbor:"30,keyasint,omitempty"`
}

type handlerFunc func(ctx context.Context, leader *Leader, id RequestID, body []byte) ([]byte, error)

// Method names a call to a tablet's leader and fixes its message types.
type Method[Request, Response any] string

// Handle registers handler, which runs only where the tablet's leader is. Its ctx ends with the
// leadership, and the call is then retried on the next leader with the same RequestID.
func (method Method[Request, Response]) Handle(host *Host, handler func(context.Context, *Leader, RequestID, Request) (Response, error)) {
	host.handlers.Store(string(method), handlerFunc(func(ctx context.Context, leader *Leader, id RequestID, body []byte) ([]byte, error) {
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
	}))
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

// Call runs the method on the leader of a tablet, across failovers. It returns the handler's error
// as it is, errkind.Unavailable if the tablet has no leader, or ErrUnknownOutcome.
func (method Method[Request, Response]) Call(ctx context.Context, router *Router, id ID, request Request) (response Response, err error) {
	encoded, err := codec.TryEncode(request)
	if err != nil {
		return response, errkind.Invalid.Errorf("request of %s: %w", method, err)
	}
	body, err := router.getRoute(id).callLeader(ctx, string(method), encoded)
	if err != nil {
		return response, err
	}
	return codec.Decode[Response](body)
}

func (host *Host) receiveCall(ctx context.Context, request callRequest) (callReply, error) {
	if err := checkWireFormat(request.Format); err != nil {
		return callReply{}, err
	}
	if host.getRestoreEpoch() < request.MinRestoreEpoch {
		return callReply{}, nil
	}
	d := host.getDriver(request.Tablet)
	if d == nil || d.isStopped() {
		return callReply{RecordedMembership: host.getRecordedMembershipAfter(request.Tablet, 0)}, nil
	}
	if request.MaxRestoreEpoch != nil && request.Method != "" {
		if err := host.checkRestoreEpoch(*request.MaxRestoreEpoch); err != nil {
			return callReply{}, fmt.Errorf("the metadata has been restored since the command began: %w", err)
		}
	}
	var reply callReply
	leader := d.leader.Load()
	err := host.authorizeCall(ctx, request)
	switch {
	case err != nil:
		reply = callReply{Disposition: dispositionAnswered, Error: errkind.EncodeError(err)}
	case request.RelayTo != 0:
		return d.relayCall(ctx, request)
	case request.IsQuorumRead:
		reply = d.answerQuorumRead(ctx, request)
	case leader != nil && request.Method != "":
		reply = host.runHandler(ctx, leader, request)
	}
	if err == nil && (reply.Disposition == dispositionAnswered || reply.Disposition == dispositionLate) && host.clock.HasTime() {
		reply.UnixMicroseconds = host.clock.GetTime().UnixMicro()
	}
	status := d.status.Load()
	reply.Applied, reply.Term, reply.RestoreEpoch = status.Applied, status.Term, host.getRestoreEpoch()
	if request.Method == "" {
		d.offerAction(d.replica.Wake)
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

func (host *Host) authorizeCall(ctx context.Context, request callRequest) error {
	if host.options.AuthorizeCall == nil || request.Method == "" {
		return nil
	}
	return host.options.AuthorizeCall(ctx, request.Method, request.IsRelayed)
}

func (host *Host) runHandler(ctx context.Context, leader *Leader, request callRequest) callReply {
	handler, isFound := host.handlers.Load(request.Method)
	if !isFound {
		return callReply{Disposition: dispositionAnswered, Error: errkind.EncodeError(errkind.Invalid.Errorf("tablet method %q is unknown", request.Method))}
	}
	if request.Request.BaseIndex == 0 {
		return callReply{Disposition: dispositionExpired}
	}
	leader.calls.callCount.Add(1)
	var hasOutcome atomic.Bool
	ctx = context.WithValue(ctx, onlyCopyKey{}, request.IsOnlyCopy)
	ctx = context.WithValue(ctx, callerClockKey{}, request.CallerClock)
	ctx = context.WithValue(ctx, deadlineKey{}, request.Deadline)
	if caller := host.selectAuditedCaller(ctx, request); caller != nil {
		ctx = context.WithValue(ctx, auditedCallerKey{}, caller)
	}
	ctx, cancel := leader.bindContext(context.WithValue(ctx, outcomeFlagKey{}, &hasOutcome))
	defer cancel()
	var body []byte
	var err error
	if host.options.CheckLeader != nil {
		err = host.options.CheckLeader(ctx, leader, request.Method)
	}
	if err == nil {
		body, err = handler.(handlerFunc)(ctx, leader, request.Request, request.Body)
	}
	switch {
	case err != nil && leader.ctx.Err() != nil:
		return callReply{Disposition: dispositionInterrupted}
	case errors.Is(err, errExpired):
		return callReply{Disposition: dispositionExpired}
	case errors.Is(err, errLate):
		return callReply{Disposition: dispositionLate}
	}
	return callReply{Disposition: dispositionAnswered, Body: body, Error: errkind.EncodeError(err), HasOutcome: hasOutcome.Load()}
}

// relayCall forwards only to a member of the tablet, and only one hop.
func (d *driver) relayCall(ctx context.Context, request callRequest) (callReply, error) {
	for _, member := range d.status.Load().Membership.Peers {
		if member.ID == request.RelayTo {
			request.Caller = d.host.selectAuditedCaller(ctx, request)
			if request.RelayTo, request.IsRelayed = 0, true; request.Method == "" {
				d.host.checkLeaderReplies(member)
			}
			return callMethod.Call(ctx, d.host.options.Client, member, request)
		}
	}
	return callReply{}, nil
}
