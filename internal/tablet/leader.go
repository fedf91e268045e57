package tablet

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/transport"
)

// ErrLeadershipLost is the kind of error that a Leader returns once its leadership has ended. An
// Update that returns it may still commit.
const ErrLeadershipLost errkind.Kind = "leadership lost"

// maxProposedBytes bounds the commands that are proposed and not yet applied. Each counts as at
// least transport.MessageOverheadBytes.
const maxProposedBytes = 4 * MaxBatchBytes

// Member is a leader's view of one member of its tablet.
type Member = replica.Member

// Leader is one uninterrupted leadership of a tablet. It can span several Raft terms, but nothing
// commits through it after another leader has committed anything.
type Leader struct {
	driver *driver
	prefix kv.Prefix
	// firstTerm is the Raft term in which the leadership began.
	firstTerm uint64
	ctx       context.Context
	cancel    context.CancelFunc

	members       atomic.Pointer[[]Member]
	reads         *readConfirmer
	locks         keyLocks
	ranges        rangeLocks
	calls         callMeter
	releases      pendingReleases
	proposedBytes *semaphore.Weighted
	changeSlot    *semaphore.Weighted
	// holds counts the calls of HoldLeadership that have not been released.
	holds *semaphore.Weighted
}

func newLeader(d *driver) *Leader {
	leader := &Leader{
		driver: d, prefix: d.replica.GetDataPrefix(), firstTerm: d.replica.GetStatus().Term,
		proposedBytes: semaphore.NewWeighted(maxProposedBytes), changeSlot: semaphore.NewWeighted(1),
		holds: semaphore.NewWeighted(maxHoldCount), reads: newReadConfirmer(d),
	}
	leader.ctx, leader.cancel = context.WithCancel(d.ctx)
	leader.members.Store(new(d.replica.ListMembers()))
	return leader
}

// GetID returns the ID of the tablet.
func (leader *Leader) GetID() ID { return leader.driver.id }

// GetFirstTerm returns a number that is higher for each later leader of the tablet within one restore epoch.
func (leader *Leader) GetFirstTerm() uint64 { return leader.firstTerm }

// GetNodeID returns the ID of the node on which the leader runs.
func (leader *Leader) GetNodeID() topology.NodeID { return leader.driver.host.options.Self.ID }

// ListMembers returns the voters and learners, as of at most one tick ago.
func (leader *Leader) ListMembers() []Member { return slices.Clone(*leader.members.Load()) }

// GetByteCount returns the size of the tablet's live keys and values, request outcomes included.
func (leader *Leader) GetByteCount() (byteCount int64, err error) {
	err = leader.readState(func(reader *stateReader) { byteCount = reader.view.GetByteCount() })
	return byteCount, err
}

// ChangeMembers makes desired the voters and only members. New ones join as learners, and are
// promoted by joint consensus once all have caught up. Concurrent calls run one after another. After
// a cancellation or a leader change, any later call resumes from the step that was reached.
func (leader *Leader) ChangeMembers(ctx context.Context, desired []topology.Peer) error {
	if err := checkMembers(desired); err != nil {
		return err
	}
	ctx, cancel := leader.bindContext(ctx)
	defer cancel()
	if err := leader.changeSlot.Acquire(ctx, 1); err != nil {
		return leader.explainError(err)
	}
	defer leader.changeSlot.Release(1)
	d, desired := leader.driver, slices.Clone(desired)
	err := leader.awaitAction(ctx, func(complete func()) {
		d.replica.ChangeMembers(desired, func() {
			d.publishMembers()
			complete()
		})
	})
	if err != nil {
		_ = leader.submitAction(leader.ctx, func() { d.replica.ChangeMembers(nil, nil) })
	}
	return err
}

// TransferLeadership starts a handover to the voter successor. It does not wait for the result.
func (leader *Leader) TransferLeadership(ctx context.Context, successor topology.NodeID) error {
	return leader.submitAction(ctx, func() {
		leader.driver.delayedAppends.ExpediteAll()
		leader.driver.replica.TransferLeadership(successor)
	})
}

// bindContext returns a context that also ends with the leadership.
func (leader *Leader) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(leader.ctx, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// explainError returns ErrLeadershipLost if the leadership has ended, and otherwise err.
func (leader *Leader) explainError(err error) error {
	if leader.ctx.Err() != nil {
		return ErrLeadershipLost.Errorf("node %s no longer leads tablet %d", leader.driver.host.options.Self.Address, leader.GetID())
	}
	return err
}

// submitAction runs action in the driver's goroutine, unless the leadership has ended by then.
func (leader *Leader) submitAction(ctx context.Context, action func()) error {
	d := leader.driver
	return d.submitAction(ctx, func() {
		if d.leader.Load() == leader && d.replica.HasLeadership() {
			action()
		}
	})
}

// awaitAction runs start in the driver's goroutine, and waits for it to call complete.
func (leader *Leader) awaitAction(ctx context.Context, start func(complete func())) error {
	results := make(chan struct{}, 1)
	if err := leader.submitAction(ctx, func() { start(func() { results <- struct{}{} }) }); err != nil {
		return leader.explainError(err)
	}
	_, err := awaitResult(ctx, leader, results)
	return err
}

func awaitResult[T any](ctx context.Context, leader *Leader, results <-chan T) (result T, err error) {
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
	case <-leader.ctx.Done():
	}
	if len(results) > 0 {
		return <-results, nil
	}
	return result, leader.explainError(ctx.Err())
}

// ConfirmRead returns once the state holds every write that was committed before the call.
func (leader *Leader) ConfirmRead(ctx context.Context) error {
	results := make(chan struct{}, 1)
	leader.reads.addRead(func() { results <- struct{}{} })
	_, err := awaitResult(ctx, leader, results)
	return err
}

// proposeCommand requires a ctx from bindContext. Unless the leadership ends first, it calls release once the command has
// been applied or cannot be, which may be after it has returned.
func (leader *Leader) proposeCommand(ctx context.Context, command *kv.Command, release func()) (kv.Result, error) {
	size := command.MeasureSize()
	if size > MaxBatchBytes {
		release()
		return kv.Result{}, errkind.Invalid.Errorf(
			"transaction of %d bytes exceeds the limit of %d", size, MaxBatchBytes)
	}
	weight := int64(size + transport.MessageOverheadBytes)
	if err := leader.proposedBytes.Acquire(ctx, weight); err != nil {
		release()
		return kv.Result{}, leader.explainError(err)
	}
	// Only completion releases the weight, so the proposal is submitted even if the caller gives up.
	type completion struct {
		result kv.Result
		err    error
	}
	completions, deadline := make(chan completion, 1), getDeadline(ctx, command.Request)
	complete := func(result kv.Result, err error) {
		leader.proposedBytes.Release(weight)
		release()
		completions <- completion{result, err}
	}
	err := leader.submitAction(leader.ctx, func() {
		// The driver's goroutine fixes the order of the log, so no later write can pass between this check and the proposal.
		if err := leader.checkDeadline(deadline); err != nil {
			complete(kv.Result{}, err)
			return
		}
		leader.proposeReleases()
		leader.driver.replica.Propose(command, func(result kv.Result) { complete(result, nil) })
	})
	if err != nil {
		return kv.Result{}, leader.explainError(err)
	}
	completed, err := awaitResult(ctx, leader, completions)
	return completed.result, cmp.Or(err, completed.err)
}

// readState runs read on a consistent snapshot of the applied state.
func (leader *Leader) readState(read func(*stateReader)) error {
	host := leader.driver.host
	if !host.enterTask() {
		<-leader.ctx.Done()
		return leader.explainError(nil)
	}
	defer host.tasks.Done()
	state := host.database.NewSnapshot()
	defer state.Close()
	// Only a snapshot taken during the leadership is sure to hold the generation under prefix.
	if err := leader.explainError(nil); err != nil {
		return err
	}
	source := &pebbleSource{reader: state}
	read(&stateReader{source: source, view: kv.View{Source: source, Prefix: leader.prefix}})
	if source.err != nil {
		host.fail(source.err)
		return leader.explainError(source.err)
	}
	return nil
}
