// Package routing finds the leaders of tablets and sends calls to them.
//
// A call keeps its request ID from the first attempt that may have been applied, so it takes effect at most once. A
// timeout only starts probes or a hedged read. It never decides an answer.
package routing

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"restripe/internal/base/clock"
	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/timing"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/tablet/wire"
)

// ErrUnknownOutcome is the kind of error of a call that may have been applied so long ago that the
// tablet has forgotten it. It must not be resubmitted, and nothing that it refers to may be freed.
const ErrUnknownOutcome errkind.Kind = "unknown outcome"

const (
	// minSlowCallDelay is how long a call waits for its reply before the members are probed, unless probes have been
	// slow.
	minSlowCallDelay = 150 * time.Millisecond
	// baseIndexLifetime keeps a new request far above the horizon.
	baseIndexLifetime = 20 * time.Second
	maxAttemptCount   = 100
)

// Router sends calls to the leaders of tablets. It is safe for concurrent use, and its
// goroutines end within seconds of the last call.
type Router struct {
	client                                *rpc.Client
	listCandidates                        func(wire.ID) []topology.Peer
	routes                                sync.Map
	clock                                 *clock.Shared
	minRestoreEpoch, answeredRestoreEpoch atomic.Uint32
	packetChecks                          packetChecks
	outageTimeout                         time.Duration
	// servers maps a topology.NodeID to its *serverState, and hedgeDelays the name of a method to its *hedgeDelay.
	servers, hedgeDelays sync.Map
	viewCalls            *rate.Limiter
	// pinnedRestoreEpoch is nil until PinRestoreEpoch has been called.
	pinnedRestoreEpoch                  atomic.Pointer[uint32]
	pinsRestoreEpoch, pinsAtFirstAnswer bool
}

// NewRouter returns a router that starts its search for a leader at listCandidates. Candidates may
// be stale, dead or non-members, and may have ID 0.
func NewRouter(client *rpc.Client, listCandidates func(wire.ID) []topology.Peer) *Router {
	return &Router{
		client: client, listCandidates: listCandidates, clock: clock.NewShared(),
		viewCalls: rate.NewLimiter(viewCallRate, viewCallBurst),
	}
}

// SetOutageTimeout makes calls wait for timeout even if their tablet has no quorum. They keep their request IDs, which
// a retry by the caller cannot. It must precede the first call.
func (router *Router) SetOutageTimeout(timeout time.Duration) { router.outageTimeout = timeout }

// SetMinRestoreEpoch keeps later calls away from the hosts of earlier epochs, whose groups have the same tablet IDs.
func (router *Router) SetMinRestoreEpoch(epoch uint32) { router.minRestoreEpoch.Store(epoch) }

// SetRestoreEpochPinning, if isEnabled, binds all calls to the restore epoch of the first leader that the router finds.
// The leaders of later epochs refuse them with ErrOtherRestoreEpoch. It must precede the first call.
func (router *Router) SetRestoreEpochPinning(isEnabled bool) { router.pinsRestoreEpoch = isEnabled }

// GetAnsweredRestoreEpoch returns the restore epoch of the leader that has answered a call last.
func (router *Router) GetAnsweredRestoreEpoch() uint32 { return router.answeredRestoreEpoch.Load() }

// GetClock returns the cluster time as the leaders have reported it. It has no time before the first answer.
func (router *Router) GetClock() *clock.Shared { return router.clock }

func (router *Router) getRoute(id wire.ID) *route {
	stored, isFound := router.routes.Load(id)
	if !isFound {
		stored, _ = router.routes.LoadOrStore(id, newRoute(router, id))
	}
	return stored.(*route)
}

// path leads to a node, through relay unless that is zero.
type path struct {
	node, relay topology.Peer
}

func (p path) getFirstHop() topology.Peer { return cmp.Or(p.relay, p.node) }

func (r *route) sendRequest(ctx context.Context, p path, request wire.CallRequest) (wire.CallReply, error) {
	request.Format, request.Tablet = wire.Format, r.id
	r.router.setRestoreEpochBounds(ctx, &request)
	if p.relay != (topology.Peer{}) {
		request.RelayTo = p.node.ID
	}
	return wire.CallMethod.Call(qos.WithClass(ctx, qos.ClassControl), r.router.client, p.getFirstHop(), request)
}

// Call runs the method on the leader of a tablet, across failovers. It returns the handler's error
// as it is, errkind.Unavailable if the tablet has no leader, or ErrUnknownOutcome.
func Call[Response any](
	ctx context.Context, router *Router, id wire.ID, method string, request any,
) (Response, error) {
	return callEncoded[Response](ctx, router.getRoute(id).callLeader, method, request)
}

func callEncoded[Response any](
	ctx context.Context, call func(context.Context, string, []byte) ([]byte, error), method string, request any,
) (response Response, err error) {
	defer timing.GetTrace(ctx).StartWait(timing.MetadataPhase).Finish()
	encoded, err := codec.TryEncode(request)
	if err != nil {
		return response, errkind.Invalid.Errorf("request of %s: %w", method, err)
	}
	body, err := call(ctx, method, encoded)
	if err != nil {
		return response, err
	}
	return codec.Decode[Response](body)
}

// callLeader keeps the RequestID once an attempt may have been applied.
func (r *route) callLeader(ctx context.Context, method string, body []byte) ([]byte, error) {
	request := wire.CallRequest{Method: method, Body: body}
	_, _ = rand.Read(request.Request.Random[:])
	mayBeApplied, stepCount := false, r.router.clock.CountForwardSteps()
	for range maxAttemptCount {
		destination, baseIndex, err := r.waitForTarget(ctx)
		if err != nil {
			return nil, err
		}
		if !mayBeApplied {
			request.Request.BaseIndex = baseIndex
		}
		request.IsOnlyCopy, request.Deadline = !mayBeApplied, r.router.newDeadline()
		if err := runAttemptCheck(ctx); err != nil {
			return nil, err
		}
		reply, err := r.attemptCall(ctx, destination, request)
		// A leader runs no handler for BaseIndex 0; it only replies with its applied index.
		mayHaveRun := request.Request.BaseIndex != 0
		switch {
		case err != nil && ctx.Err() != nil:
			return nil, ctx.Err()
		case err != nil && !errors.Is(err, errkind.Unavailable):
			return nil, err
		case err != nil:
			mayBeApplied = mayBeApplied || mayHaveRun && !errors.Is(err, rpc.ErrNotDelivered)
			r.suspectTarget(destination)
		case reply.Disposition == wire.DispositionAnswered:
			if err := r.router.acceptAnswer(ctx, &reply); err != nil {
				return nil, err
			}
			r.router.getServer(destination.path.node.ID).recordAnswer()
			r.noteLeaderReply(reply)
			// An earlier attempt could still arrive, and must then find the outcome.
			if reply.HasOutcome && !mayBeApplied {
				r.queueRelease(request.Request)
			}
			if !reply.HasOutcome {
				err = r.router.recheckAfterRead(ctx, stepCount)
			}
			return reply.Body, cmp.Or(err, reply.Error.DecodeError())
		case reply.Disposition == wire.DispositionExpired && mayBeApplied:
			return nil, ErrUnknownOutcome.Errorf("%s on tablet %d was retried beyond the deduplication horizon", method, r.id)
		case reply.Disposition == wire.DispositionExpired || reply.Disposition == wire.DispositionLate:
			r.noteLeaderReply(reply)
		default:
			mayBeApplied = mayBeApplied || reply.Disposition == wire.DispositionInterrupted
			r.suspectTarget(destination)
		}
	}
	return nil, errkind.Unavailable.Errorf("%s on tablet %d got no answer in %d attempts", method, r.id, maxAttemptCount)
}

// attemptCall has no timeout, because a handler may run for long. It ends when the probes have found a better target or
// no leader, or when they are answered while its own connection is silent.
func (r *route) attemptCall(
	ctx context.Context, destination *target, request wire.CallRequest,
) (wire.CallReply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(destination.ctx, cancel)()
	slowTimer := time.AfterFunc(r.getSlowCallDelay(), func() {
		defer r.addWaiter()()
		r.router.checkLargePackets(ctx, destination.path.getFirstHop())
	})
	defer slowTimer.Stop()
	sentAt := time.Now()
	request.CallerClock = wire.ReadWallClock()
	reply, err := r.sendRequest(rpc.WithSilenceCheck(ctx), destination.path, request)
	if err == nil {
		r.noteCallDuration(time.Since(sentAt))
	}
	if err == nil && reply.UnixMicroseconds != 0 {
		r.router.clock.ApplyReading(getReading(reply, sentAt))
	}
	if err != nil && ctx.Err() != nil {
		err = errkind.Unavailable.Errorf("%w", err)
	}
	return reply, err
}

// getReading returns the time in a reply that has just arrived.
func getReading(reply wire.CallReply, sentAt time.Time) clock.Reading {
	return clock.Reading{WallTime: time.UnixMicro(reply.UnixMicroseconds), SentAt: sentAt, ReceivedAt: time.Now()}
}
