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

// HandleListing is HandleView for a scan whose latency a client sees. Pebble steps over each deleted key until a
// compaction drops it, which only further writes cause, so a range with many of them is compacted in the background.
func (method Method[Request, Response]) HandleListing(host *Host, read func(Reader, Request) (Response, error)) {
	method.HandleView(host, func(reader Reader, request Request) (Response, error) {
		reader.(pebbleReader).getSource().sparseRanges = host.database.sparseRanges
		return read(reader, request)
	})
}

// pebbleReader is implemented by every Reader that a view receives.
type pebbleReader interface{ getSource() *pebbleSource }

func (reader *stateReader) getSource() *pebbleSource { return reader.source }

func (recording *recordingReader) getSource() *pebbleSource { return recording.reader.source }

// CallView is Call for a method of HandleView whose result depends only on its request and on the keys that it reads.
// It does not depend on the leader; see routing.CallView.
func (method Method[Request, Response]) CallView(
	ctx context.Context, router *routing.Router, id ID, request Request,
) (Response, error) {
	return routing.CallView[Response](ctx, router, id, string(method), request)
}

// answerQuorumRead replies with only a position if this member cannot answer.
func (d *driver) answerQuorumRead(ctx context.Context, request wire.CallRequest) wire.CallReply {
	refusal := wire.CallReply{Position: d.status.Load().Position}
	view, isFound := d.host.views.Load(request.Method)
	if !isFound {
		return refusal
	}
	tail, isUsable := d.fetchLogTail(ctx)
	// A tablet that lacks its recorded membership also lacks the writes since.
	isRegressed := d.host.getRecordedMembershipAfter(d.id, tail.Membership.Index).Index != 0
	if !isUsable || isRegressed || !d.host.enterTask() {
		return refusal
	}
	defer d.host.tasks.Done()
	// The state may be newer than the tail's. The entries that it still lacks are then a part of that tail.
	state := d.host.database.NewSnapshot()
	defer state.Close()
	source := &pebbleSource{reader: state}
	prefix, appliedIndex, err := replica.ReadDataPrefix(source, getTabletPrefix(d.id))
	if err != nil || appliedIndex < tail.Applied {
		return refusal
	}
	reader := &recordingReader{reader: &stateReader{source: source, view: kv.View{Source: source, Prefix: prefix}}}
	body, err := view.(viewFunc)(reader, request.Body)
	if source.err != nil {
		d.host.fail(source.err)
		return refusal
	}
	if tail.MayChange(&reader.reads) {
		return refusal
	}
	return wire.CallReply{
		Disposition: wire.DispositionAnswered, Body: body, Error: errkind.EncodeError(err),
		Membership: tail.Membership, Position: tail.Position, Fences: tail.Position.Fences,
	}
}

func (d *driver) fetchLogTail(ctx context.Context) (tail replica.LogTail, isUsable bool) {
	if tail, isUsable := d.status.Load().GetEmptyTail(); isUsable {
		return tail, true
	}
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
	reader *stateReader
	reads  kv.ReadSet
}

func (recording *recordingReader) Get(key []byte) ([]byte, uint64, error) {
	recording.reads.AddKey(key)
	return recording.reader.Get(key)
}

// Scan records the range up to the key at which visit stopped.
func (recording *recordingReader) Scan(
	start, end []byte, visit func(key, value []byte, version uint64) (bool, error),
) error {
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
