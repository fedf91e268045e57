package tablet

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/replica"
)

// minQuorumReadDelay leaves a read that its leader does not answer the time to fetch its data within 50 ms.
const minQuorumReadDelay = 15 * time.Millisecond

type viewFunc func(reader Reader, body []byte) ([]byte, error)

// HandleView serves method with a linearizable read, through Call or CallView.
func (method Method[Request, Response]) HandleView(host *Host, read func(Reader, Request) (Response, error)) {
	method.Handle(host, func(ctx context.Context, leader *Leader, _ RequestID, request Request) (Response, error) {
		return View(ctx, leader, func(reader Reader) (Response, error) { return read(reader, request) })
	})
	host.views.Store(string(method), viewFunc(func(reader Reader, body []byte) ([]byte, error) {
		request, err := codec.Decode[Request](body)
		if err != nil {
			return nil, errkind.Invalid.Errorf("request of %s: %w", method, err)
		}
		response, err := read(reader, request)
		if err != nil {
			return nil, err
		}
		return codec.Encode(response), nil
	}))
}

// viewAnswer is compared after decoding, because the encoding of a map has no fixed order.
type viewAnswer[Response any] struct {
	response Response
	failure  *errkind.Encoded
}

// CallView is Call for a method of HandleView whose result depends only on its request and on the keys that it reads.
// If the leader is late, it also asks all members, and so need not wait for an election.
func (method Method[Request, Response]) CallView(ctx context.Context, router *Router, id ID, request Request) (Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r, startedAt, confirmed := router.getRoute(id), time.Now(), make(chan viewAnswer[Response], 1)
	stepCount := router.clock.CountForwardSteps()
	router.quorumReadDelay.recordView()
	timer := time.AfterFunc(r.getQuorumReadDelay(startedAt), func() {
		if r.waitForLeaderSilence(ctx, startedAt) != nil {
			return
		}
		r.noteQuorumRead()
		answer, isConfirmed := readFromQuorum[Response](ctx, r, string(method), codec.Encode(request))
		if isConfirmed {
			confirmed <- answer
			cancel()
		}
	})
	defer timer.Stop()
	response, err := method.Call(ctx, router, id, request)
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
		reply  callReply
	}
	members, startedAt := r.listMembers(), time.Now()
	replies := make(chan memberReply, len(members))
	for _, member := range members {
		go func() {
			reply, _ := r.sendRequest(ctx, path{node: member}, callRequest{Method: method, Body: body, IsQuorumRead: true})
			replies <- memberReply{member.ID, reply}
		}()
	}
	var tally replica.ReadTally
	for range members {
		received := <-replies
		if received.reply.Disposition != dispositionAnswered {
			continue
		}
		// A follower samples the time rarely, so its reading only corrects a router that has been suspended.
		if reading := received.reply.getReading(startedAt); r.router.clock.GetSkew(reading) > clock.MaxLag {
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
	timeout := max(r.viewRoundTrip.getTimeout(), r.router.quorumReadDelay.getDelay())
	return timeout - min(time.Since(startedAt), time.Since(r.callAnsweredAt))
}

func (r *route) waitForLeaderSilence(ctx context.Context, startedAt time.Time) error {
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
	r.viewRoundTrip.addSample(duration)
}

// answerQuorumRead replies with dispositionNotRun if this member's answer may not count.
func (d *driver) answerQuorumRead(ctx context.Context, request callRequest) callReply {
	view, isFound := d.host.views.Load(request.Method)
	if !isFound {
		return callReply{}
	}
	tail, isUsable := d.fetchLogTail(ctx)
	if !isUsable || !d.host.enterTask() {
		return callReply{}
	}
	defer d.host.tasks.Done()
	// The state may be newer than the tail's. The entries that it still lacks are then a part of that tail.
	state := d.host.database.NewSnapshot()
	defer state.Close()
	source := &pebbleSource{reader: state}
	prefix, appliedIndex, err := replica.ReadDataPrefix(source, getTabletPrefix(d.id))
	if err != nil || appliedIndex < tail.Applied {
		return callReply{}
	}
	reader := &recordingReader{reader: &stateReader{source: source, view: kv.View{Source: source, Prefix: prefix}}}
	body, err := view.(viewFunc)(reader, request.Body)
	if source.err != nil {
		d.host.fail(source.err)
		return callReply{}
	}
	if tail.MayChange(&reader.reads) {
		return callReply{}
	}
	return callReply{Disposition: dispositionAnswered, Body: body, Error: errkind.EncodeError(err), Membership: tail.Membership, Fences: tail.Fences}
}

func (d *driver) fetchLogTail(ctx context.Context) (tail replica.LogTail, isUsable bool) {
	tails := make(chan replica.LogTail, 1)
	err := d.submitAction(ctx, func() {
		defer close(tails)
		if tail, isUsable := d.replica.GetLogTail(); isUsable {
			tails <- tail
		}
	})
	if err != nil {
		return tail, false
	}
	select {
	case tail, isUsable = <-tails:
	case <-ctx.Done():
	case <-d.ctx.Done():
	}
	return tail, isUsable
}

// recordingReader adds all that it reads to reads.
type recordingReader struct {
	reader Reader
	reads  kv.ReadSet
}

func (recording *recordingReader) Get(key []byte) ([]byte, uint64, error) {
	recording.reads.AddKey(key)
	return recording.reader.Get(key)
}

// Scan records the range up to the key at which visit stopped.
func (recording *recordingReader) Scan(start, end []byte, visit func(key, value []byte, version uint64) (bool, error)) error {
	visitedEnd := end
	err := recording.reader.Scan(start, end, func(key, value []byte, version uint64) (bool, error) {
		more, err := visit(key, value, version)
		if !more || err != nil {
			visitedEnd = append(bytes.Clone(key), 0)
		}
		return more, err
	})
	recording.reads.AddRange(start, visitedEnd)
	return err
}
