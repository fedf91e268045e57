package routing

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/tablet/wire"
)

// A view is a read that the leader or a quorum read can answer. The leader needs two round trips, and passes through
// one machine four times. A quorum read needs one round trip and no particular machine, but costs the router several
// calls. So views start at the leader, and a quorum read hedges those that are late. A server that often loses to the
// hedge is bypassed. See journal/leaderless-lookups.md.

const (
	// A view is late after hedgeDelayFactor times the mean duration of the quorum reads of its method. That mean rises
	// with the load of the router and of the servers, so only a delay of the leader causes a hedge.
	hedgeDelayFactor = 2
	minHedgeDelay    = 5 * time.Millisecond
	// quorumSampleWindow is the time constant of that mean, in quorum reads.
	quorumSampleWindow = 16
	// While the delay exceeds its minimum, one in quorumSampleInterval views starts as a quorum read, so it can fall.
	quorumSampleInterval = 64
	// viewCallRate is a budget of calls per second, of which each view takes one, and a quorum read quorumReadCallCount
	// more. A router that is busy with views alone has no processor time to spare. Bypasses leave half of the burst to
	// hedges.
	viewCallRate        = 4500
	viewCallBurst       = 1600
	quorumReadCallCount = 8
	// unresponsiveLeaderDelay without an answer to any call allows hedges beyond that budget. It leaves a read the
	// time to fetch its data within 50 ms.
	unresponsiveLeaderDelay = 15 * time.Millisecond
)

// hedgeDelay says when the views of one method are late. It is safe for concurrent use.
type hedgeDelay struct {
	mutex          sync.Mutex
	quorumReadMean time.Duration
	viewCount      int
}

// startView returns the delay for a new view.
func (hedge *hedgeDelay) startView() (delay time.Duration, needsSample bool) {
	hedge.mutex.Lock()
	defer hedge.mutex.Unlock()
	hedge.viewCount++
	delay = hedge.getDelayLocked()
	return delay, delay > minHedgeDelay && hedge.viewCount%quorumSampleInterval == 0
}

func (hedge *hedgeDelay) getDelayLocked() time.Duration {
	return min(max(hedgeDelayFactor*hedge.quorumReadMean, minHedgeDelay), probeTimeout)
}

// recordQuorumRead limits duration, so that one stall does not postpone the reaction to the next.
func (hedge *hedgeDelay) recordQuorumRead(duration time.Duration) {
	hedge.mutex.Lock()
	defer hedge.mutex.Unlock()
	hedge.quorumReadMean += (min(duration, 2*hedge.getDelayLocked()) - hedge.quorumReadMean) / quorumSampleWindow
}

// CallView is Call for a read whose result depends only on its request and on the keys that it reads. It does not wait
// for a slow leader, or for an election.
func CallView[Response any](
	ctx context.Context, router *Router, id wire.ID, method string, request any,
) (Response, error) {
	return callEncoded[Response](ctx, router.getRoute(id).callView, method, request)
}

func (r *route) callView(ctx context.Context, method string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	router, leader := r.router, r.getLeaderServer()
	hedge := getOrAdd[hedgeDelay](&router.hedgeDelays, method)
	delay, needsSample := hedge.startView()
	stepCount := router.clock.CountForwardSteps()
	var confirmed atomic.Pointer[wire.CallReply]
	readFromQuorum := func(isHedge bool, onDelay func()) {
		read := &quorumRead{
			route: r, method: method, body: body, hedge: hedge, delay: delay, isHedge: isHedge, onDelay: onDelay,
		}
		if answer, isConfirmed := read.fetchAnswer(ctx); isConfirmed {
			confirmed.Store(&answer)
			cancel()
		}
	}
	_ = router.viewCalls.Allow()
	prefersQuorum := needsSample || leader.shouldBypass()
	if prefersQuorum && router.viewCalls.Tokens() > viewCallBurst/2 && router.allowQuorumRead() {
		delayed, onDelay := context.WithCancel(ctx)
		go readFromQuorum(false, onDelay)
		<-delayed.Done()
	} else {
		startedAt := time.Now()
		timer := time.AfterFunc(delay, func() {
			if router.allowQuorumRead() || leader.waitUntilUnresponsive(ctx, startedAt) == nil {
				readFromQuorum(true, func() {})
			}
		})
		defer timer.Stop()
		defer func() { leader.recordView(confirmed.Load() != nil) }()
	}
	var response []byte
	err := ctx.Err()
	if err == nil {
		response, err = r.callLeader(ctx, method, body)
	}
	answer := confirmed.Load()
	if answer == nil {
		return response, err
	}
	if err := router.acceptAnswer(ctx, answer); err != nil {
		return nil, err
	}
	return answer.Body, cmp.Or(router.recheckAfterRead(ctx, stepCount), answer.Error.DecodeError())
}

func (router *Router) allowQuorumRead() bool {
	return router.viewCalls.AllowN(time.Now(), quorumReadCallCount)
}

// getLeaderServer returns the state of node 0 while the leader is unknown.
func (r *route) getLeaderServer() *serverState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.router.getServer(r.getLeaderID())
}
