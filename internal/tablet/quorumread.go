package tablet

import (
	"bytes"
	"context"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/wire"
)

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

// CallView is Call for a method of HandleView whose result depends only on its request and on the keys that it reads.
// It does not depend on the leader; see routing.CallView.
func (method Method[Request, Response]) CallView(
	ctx context.Context, router *routing.Router, id ID, request Request,
) (Response, error) {
	return routing.CallView[Response](ctx, router, id, string(method), request)
}

// answerQuorumRead replies with wire.DispositionNotRun if this member's answer may not count.
func (d *driver) answerQuorumRead(ctx context.Context, request wire.CallRequest) wire.CallReply {
	view, isFound := d.host.views.Load(request.Method)
	if !isFound {
		return wire.CallReply{}
	}
	tail, isUsable := d.fetchLogTail(ctx)
	if !isUsable || !d.host.enterTask() {
		return wire.CallReply{}
	}
	defer d.host.tasks.Done()
	// The state may be newer than the tail's. The entries that it still lacks are then a part of that tail.
	state := d.host.database.NewSnapshot()
	defer state.Close()
	source := &pebbleSource{reader: state}
	prefix, appliedIndex, err := replica.ReadDataPrefix(source, getTabletPrefix(d.id))
	if err != nil || appliedIndex < tail.Applied {
		return wire.CallReply{}
	}
	reader := &recordingReader{reader: &stateReader{source: source, view: kv.View{Source: source, Prefix: prefix}}}
	body, err := view.(viewFunc)(reader, request.Body)
	if source.err != nil {
		d.host.fail(source.err)
		return wire.CallReply{}
	}
	if tail.MayChange(&reader.reads) {
		return wire.CallReply{}
	}
	return wire.CallReply{Disposition: wire.DispositionAnswered, Body: body, Error: errkind.EncodeError(err), Membership: tail.Membership, Fences: tail.Fences}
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
