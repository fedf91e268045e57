package routing

import (
	"cmp"
	"context"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

// minQuorumReadDelay leaves a read that its leader does not answer the time to fetch its data within 50 ms.
const minQuorumReadDelay = 15 * time.Millisecond

// viewAnswer is compared after decoding, because the encoding of a map has no fixed order.
type viewAnswer[Response any] struct {
	response Response
	failure  *errkind.Encoded
}

// CallView is Call for a read whose result depends only on its request and on the keys that it reads.
// If the leader is late, it also asks all members, and so need not wait for an election.
func CallView[Response any](ctx context.Context, router *Router, id wire.ID, method string, request any) (Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r, startedAt, confirmed := router.getRoute(id), time.Now(), make(chan viewAnswer[Response], 1)
	stepCount := router.clock.CountForwardSteps()
	router.quorumReadDelay.recordView()
	timer := time.AfterFunc(r.getQuorumReadDelay(startedAt), func() {
		if r.waitForUnresponsiveLeader(ctx, startedAt) != nil {
			return
		}
		r.noteQuorumRead()
		answer, isConfirmed := readFromQuorum[Response](ctx, r, method, codec.Encode(request))
		if isConfirmed {
			confirmed <- answer
			cancel()
		}
	})
	defer timer.Stop()
	response, err := Call[Response](ctx, router, id, method, request)
	if len(confirmed) > 0 {
		answer := <-confirmed
		return answer.response, cmp.Or(router.recheckAfterRead(ctx, stepCount), answer.failure.DecodeError())
	}
	if ctx.Err() == nil {
		r.noteViewDuration(time.Since(startedAt))
	}
	return response, err
}

// readFromQuorum returns once an answer is confirmed, all members have replied, or ctx has ended.
func readFromQuorum[Response any](ctx context.Context, r *route, method string, body []byte) (answer viewAnswer[Response], isConfirmed bool) {
	type memberReply struct {
		member topology.NodeID
		reply  wire.CallReply
	}
	members, startedAt := r.listMembers(), time.Now()
	replies := make(chan memberReply, len(members))
	for _, member := range members {
		go func() {
			reply, _ := r.sendRequest(ctx, path{node: member}, wire.CallRequest{Method: method, Body: body, IsQuorumRead: true})
			replies <- memberReply{member.ID, reply}
		}()
	}
	var tally replica.ReadTally
	for range members {
		received := <-replies
		if received.reply.Disposition != wire.DispositionAnswered {
			continue
		}
		// A follower samples the time rarely, so its reading only corrects a router that has been suspended.
		if reading := getReading(received.reply, startedAt); r.router.clock.GetSkew(reading) > clock.MaxLag {
			r.router.clock.ApplyReading(reading)
		}
		var err error
		answer = viewAnswer[Response]{failure: received.reply.Error}
		if answer.failure == nil {
			answer.response, err = codec.Decode[Response](received.reply.Body)
		}
		tally.AddFences(received.member, received.reply.Fences)
		if err == nil && tally.AddAnswer(received.member, received.reply.Membership, answer) {
			// The call to the leader ends before it starts the probes, which wake an idle tablet and find its next leader.
			time.AfterFunc(probeInterval, r.addWaiter())
			r.noteViewDuration(time.Since(startedAt))
			return answer, true
		}
	}
	return answer, false
}

func (r *route) listMembers() []topology.Peer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.membership.Peers
}

// getQuorumReadDelay returns how much longer a call that began at startedAt waits for the leader alone. A leader that
// still replies to other calls is only slow, and quorum reads would add to the load that delays it.
func (r *route) getQuorumReadDelay(startedAt time.Time) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	timeout := max(r.viewRoundTrip.GetTimeout(), r.router.quorumReadDelay.getDelay())
	return timeout - min(time.Since(startedAt), time.Since(r.callAnsweredAt))
}

func (r *route) waitForUnresponsiveLeader(ctx context.Context, startedAt time.Time) error {
	for delay := r.getQuorumReadDelay(startedAt); delay > 0; delay = r.getQuorumReadDelay(startedAt) {
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// noteQuorumRead counts one read per silence of the leader, so that a failed leader delays no later read.
func (r *route) noteQuorumRead() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.callAnsweredAt.After(r.hedgedAt) {
		r.hedgedAt = time.Now()
		r.router.quorumReadDelay.recordQuorumRead()
	}
}

func (r *route) noteViewDuration(duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.viewRoundTrip.AddSample(duration)
}
