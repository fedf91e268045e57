package storage

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"restripe/internal/base/topology"
	"restripe/internal/rpc"
)

// maxRunningPieces bounds the pieces from the first unfinished one on, which is the work that a failure can waste.
const maxRunningPieces = 12

// Dispatcher runs the consecutive pieces of one volume's build, each on the first node that admits it. No shard
// bytes pass through it. Its methods must not be called concurrently.
type Dispatcher struct {
	client *Client
	ctx    context.Context
	// running holds the pieces that follow the built ones, in order.
	running    []*runningPiece
	builtCount int

	offers chan offer
	// isAsked holds the nodes with an admission call in flight, and hasRefused those whose call has failed.
	isAsked, hasRefused map[topology.NodeID]bool
	admissionCtx        context.Context
	stopAdmission       context.CancelFunc
	admissionCalls      sync.WaitGroup

	mutex  sync.Mutex
	report BuildReport
	err    error
}

type runningPiece struct {
	finished chan struct{}
	err      error
}

// offer is the result of an admission call. Its ticket is 0 if the call has failed.
type offer struct {
	peer   topology.Peer
	ticket buildTicket
}

// NewDispatcher returns a dispatcher whose pieces run until ctx ends. The caller must call WaitForPieces.
func (client *Client) NewDispatcher(ctx context.Context) *Dispatcher {
	d := &Dispatcher{client: client, ctx: ctx, offers: make(chan offer), isAsked: map[topology.NodeID]bool{}, hasRefused: map[topology.NodeID]bool{}}
	d.admissionCtx, d.stopAdmission = context.WithCancel(rpc.ExpectLongCalls(ctx, new(atomic.Int64)))
	return d
}

// StartPiece starts to build the rows of request, unless waitCtx ends before a node has room for them.
// Nodes prefer the highest priority, from 0 to 1. It returns the error of any earlier piece that has failed.
func (d *Dispatcher) StartPiece(waitCtx context.Context, request BuildRequest, priority float64) (isStarted bool, err error) {
	if d.CountBuiltPieces(); len(d.running) >= maxRunningPieces {
		select {
		case <-d.running[0].finished:
		case <-waitCtx.Done():
			return false, d.getError()
		}
	}
	division, err := divideBuild(request)
	if err != nil {
		return false, err
	}
	accepted, isAdmitted := d.waitForOffer(waitCtx, request, priority, division.computeNodes)
	if err := d.getError(); err != nil || !isAdmitted {
		d.declineOffer(accepted)
		return false, err
	}
	piece := &runningPiece{finished: make(chan struct{})}
	d.running = append(d.running, piece)
	go func() {
		defer close(piece.finished)
		piece.err = d.client.buildPiece(d.ctx, request, division, accepted, d.addReport)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.err = cmp.Or(d.err, piece.err)
	}()
	return true, nil
}

// waitForOffer returns the zero offer if no node of candidates can be asked. The calls to the other nodes stay in
// flight, and keep their position in each node's queue for the next piece.
func (d *Dispatcher) waitForOffer(waitCtx context.Context, request BuildRequest, priority float64, candidates []topology.NodeID) (accepted offer, isAdmitted bool) {
	for slices.ContainsFunc(candidates, func(node topology.NodeID) bool { return !d.hasRefused[node] }) {
		for _, node := range candidates {
			if !d.isAsked[node] && !d.hasRefused[node] {
				peer, _ := request.findPeer(node)
				d.isAsked[node] = true
				d.admissionCalls.Go(func() { d.requestOffer(peer, admissionRequest{request.Class, priority}) })
			}
		}
		select {
		case received := <-d.offers:
			d.isAsked[received.peer.ID], d.hasRefused[received.peer.ID] = false, received.ticket == 0
			if received.ticket != 0 && slices.Contains(candidates, received.peer.ID) {
				return received, true
			}
			d.declineOffer(received)
		case <-waitCtx.Done():
			return offer{}, false
		}
	}
	return offer{}, true
}

func (d *Dispatcher) requestOffer(peer topology.Peer, request admissionRequest) {
	ticket, _ := admitMethod.Call(d.admissionCtx, d.client.rpc, peer, request)
	select {
	case d.offers <- offer{peer, ticket}:
	case <-d.admissionCtx.Done():
		d.declineOffer(offer{peer, ticket})
	}
}

// declineOffer does not wait for the node, whose ticket expires if the call fails.
func (d *Dispatcher) declineOffer(declined offer) {
	if declined.ticket != 0 {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(d.ctx), ticketTimeout)
			defer cancel()
			_, _ = declineMethod.Call(ctx, d.client.rpc, declined.peer, declined.ticket)
		}()
	}
}

func (d *Dispatcher) addReport(report BuildReport) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.report.addCorruptSources(report.CorruptSources...)
	// The node is reported together with the first error, which must be its own.
	if d.err == nil && report.FailedTarget != 0 {
		d.report.FailedTarget, d.err = report.FailedTarget, report.Failure.DecodeError()
	}
}

func (d *Dispatcher) getError() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return cmp.Or(d.err, d.ctx.Err())
}

// HasCorruptSources reports whether a piece has met a source that failed its checksums.
func (d *Dispatcher) HasCorruptSources() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.report.CorruptSources) > 0
}

// CountBuiltPieces returns the number of pieces, from the first on, that are durable in all targets.
func (d *Dispatcher) CountBuiltPieces() int {
	for ; len(d.running) > 0; d.running, d.builtCount = d.running[1:], d.builtCount+1 {
		select {
		case <-d.running[0].finished:
			if d.running[0].err != nil {
				return d.builtCount
			}
		default:
			return d.builtCount
		}
	}
	return d.builtCount
}

// WaitForPieces returns once all started pieces have ended, with the first error. The report is valid even then.
func (d *Dispatcher) WaitForPieces() (BuildReport, error) {
	d.stopAdmission()
	d.admissionCalls.Wait()
	for _, piece := range d.running {
		<-piece.finished
	}
	return d.report, d.err
}
