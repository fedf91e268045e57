package compactor

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/control/allocator"
	"restripe/internal/control/packing"
	"restripe/internal/control/workload"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

const (
	// memberPageSize is about a row of small objects, so that concurrent moves read from different volumes.
	memberPageSize = 32
	// maxQueuedRows bounds the rows that a pass takes from each queue.
	maxQueuedRows = 1 << 14
	// shareCheckInterval is how often a pass at its limit of moves reads that limit again.
	shareCheckInterval = 100 * time.Millisecond
)

// movePass lists the members that its policy selects, and moves each row as soon as it is full. The lists need no
// quorum, because the commit of a move compares each member.
type movePass struct {
	*Compactor
	policy   packing.Policy
	epoch    uint64
	deadline time.Time
	moves    errgroup.Group
	// endedMoves receives a value for each move that ends. It has room for all running ones.
	endedMoves chan struct{}
	// hasQuarantine limits the pass to damaged rows, whose members lack redundancy. No other move is worth its space
	// while the old copies cannot be punched.
	hasQuarantine bool
	// unreservedBytes estimates the members for which no move has reserved blocks yet.
	unreservedBytes atomic.Int64

	// These fields belong to the goroutine of moveMembers.
	packer  *packing.Packer
	volumes map[shard.VolumeID]*packing.Volume
	// takenRows holds the packed rows whose members have been added, so that no member is added twice.
	takenRows map[volumemeta.RowAddress]bool
	// remainingBytes estimates the members that have yet to be given to a move.
	remainingBytes int64
	// lacksConversionSpace is the result of the function of that name.
	lacksConversionSpace bool
	// runningCount is the number of moves whose end has not been received from endedMoves.
	runningCount int
	// oldCopyBytes includes the moves of this pass. isThrottled means that a move has been omitted because of
	// getCopyAllowance.
	oldCopyBytes int64
	isThrottled  bool
	startedCount int
	hasSurplus   bool
	// omissionErr is not nil if a member has been omitted because an earlier pass could not read it.
	omissionErr error
	// admissionErr is the error of admitMove, which ends the pass.
	admissionErr error

	// outcomeMutex guards the other fields.
	outcomeMutex sync.Mutex
	// fillerRows holds the partial rows that are rewritten only because another row would be partial too.
	fillerRows    map[volumemeta.RowAddress]bool
	hasProgressed bool
	// failureCount counts the moves that have failed since the last success.
	failureCount int
}

func newMovePass(compactor *Compactor, policy packing.Policy, epoch uint64, deadline time.Time) *movePass {
	return &movePass{
		Compactor: compactor, policy: policy, epoch: epoch, deadline: deadline,
		endedMoves: make(chan struct{}, workload.MaxWorkerLimit),
		packer:     packing.NewPacker(policy.Settings), volumes: map[shard.VolumeID]*packing.Volume{},
		takenRows: map[volumemeta.RowAddress]bool{}, fillerRows: map[volumemeta.RowAddress]bool{},
		hasQuarantine: compactor.Cluster.GetMap().Restore.HasQuarantine,
	}
}

func (pass *movePass) getConcurrency() int {
	return pass.Shares.GetLimit(pass.Cluster.GetMap(), workload.MoveWork)
}

// moveMembers returns the first error once all moves have ended. An omitted member is an error too, because it stays
// unpacked, or keeps the deleted bytes of its row.
func (pass *movePass) moveMembers(ctx context.Context) error {
	err := pass.startAllMoves(ctx)
	if err == nil && pass.isThrottled {
		err = errAwaitsOldCopies
	}
	return cmp.Or(pass.moves.Wait(), err, pass.admissionErr, pass.omissionErr)
}

func (pass *movePass) startAllMoves(ctx context.Context) error {
	plan, queues, err := pass.planMoves(ctx)
	if err != nil {
		return err
	}
	if err := pass.addRows(ctx, queues[volumemeta.DirtyRow],
		packing.Candidate{IsUrgent: true, FreesSpace: true}); err != nil {
		return err
	}
	sparseRows := queues[volumemeta.SparseRow]
	if err := pass.addRows(ctx, sparseRows, packing.Candidate{IsUrgent: pass.policy.AreSparseRowsUrgent(sparseRows),
		FreesSpace: true}); err != nil {
		return err
	}
	if err := pass.addVolumes(ctx, plan.Unpacked, true, pass.policy.SelectUnpacked); err != nil {
		return err
	}
	if err := pass.addVolumes(ctx, plan.Sparse, false, packing.SelectCompacted); err != nil {
		return err
	}
	pass.startMoves(ctx, pass.packer.MergeBuckets())
	if err := pass.addPartialRows(ctx, queues[volumemeta.PartialRow], plan.Sparse); err != nil {
		return err
	}
	pass.startMoves(ctx, pass.packer.Finish())
	return nil
}

// planMoves takes three reads if there is no work, however many volumes and rows the tablet has.
func (pass *movePass) planMoves(
	ctx context.Context,
) (plan packing.Plan, queues map[volumemeta.RewriteReason][]volumemeta.RewritableRow, err error) {
	indexed, err := volumemeta.IndexMembers(ctx, pass.Leader, pass.policy.ChunkSize, func() bool {
		return pass.isInterrupted(ctx)
	})
	pass.Index.NoteChanges(slices.Collect(maps.Keys(indexed))...)
	if err != nil || pass.isInterrupted(ctx) {
		return plan, nil, err
	}
	volumes, err := pass.listVolumes(ctx)
	if err != nil {
		return plan, nil, err
	}
	for index := range volumes {
		pass.volumes[volumes[index].ID] = &volumes[index]
		pass.oldCopyBytes += volumes[index].Usage.OldCopyBytes
	}
	if !pass.hasQuarantine {
		plan, pass.hasSurplus = pass.policy.PlanPass(volumes), len(pass.selectSurplus(volumes)) > 0
	}
	// Compaction frees no space, so it must leave the clients theirs. In the background it also waits for repair.
	if len(plan.Sparse) > 0 && (!allocator.HasEnoughSpace(pass.Cluster.GetMap(), shard.GrowthUse) ||
		!pass.deadline.IsZero() && pass.Shares.HasDueRepairs()) {
		plan.Sparse, plan.SparseBytes = nil, 0
	}
	clusterMap := pass.Cluster.GetMap()
	pass.remainingBytes = plan.UnpackedBytes + plan.SparseBytes
	conversionShare := pass.Shares.GetShare(clusterMap, workload.Kind(qos.ClassConversion))
	pass.lacksConversionSpace = lacksConversionSpace(clusterMap, volumes, conversionShare)
	queues, err = tablet.View(ctx, pass.Leader, pass.readQueues)
	for _, row := range queues[volumemeta.SparseRow] {
		if !pass.policy.IsOverdue(row) {
			pass.remainingBytes += row.LiveBytes
		}
	}
	for _, row := range queues[volumemeta.DirtyRow] {
		pass.remainingBytes += row.LiveBytes
	}
	pass.unreservedBytes.Store(pass.remainingBytes)
	return plan, queues, err
}

// selectSurplus keeps the packed volumes open that the next pass needs for remainingBytes.
func (pass *movePass) selectSurplus(volumes []packing.Volume) []shard.VolumeID {
	getKeptCount := func(kind volumemeta.VolumeKind) int {
		return pass.Allocator.CountKeptVolumes(kind, pass.policy.Settings)
	}
	return pass.policy.SelectSurplus(volumes, getKeptCount,
		pass.policy.GetOpenTarget(pass.remainingBytes, pass.getConcurrency()))
}

// readQueues returns the rows of each queue that may be rewritten. An operation does not delay the removal of deleted
// bytes.
func (pass *movePass) readQueues(
	reader tablet.Reader,
) (map[volumemeta.RewriteReason][]volumemeta.RewritableRow, error) {
	queues := map[volumemeta.RewriteReason][]volumemeta.RewritableRow{}
	for _, reason := range []volumemeta.RewriteReason{
		volumemeta.DirtyRow, volumemeta.SparseRow, volumemeta.PartialRow,
	} {
		err := volumemeta.ScanRewritableRows(reader, reason, func(row volumemeta.RewritableRow) (bool, error) {
			if pass.hasQuarantine && (reason != volumemeta.DirtyRow || !row.IsDamaged) {
				return false, nil
			}
			if reason == volumemeta.DirtyRow && !pass.policy.IsOverdue(row) ||
				reason == volumemeta.SparseRow && !pass.policy.IsDue(row.Since) {
				return false, nil
			}
			volume := pass.volumes[row.Volume]
			if volume != nil && (volume.IsMovable() || reason == volumemeta.DirtyRow && !volume.IsUnreadable) {
				queues[reason] = append(queues[reason], row)
			}
			return len(queues[reason]) < maxQueuedRows, nil
		})
		if err != nil {
			return nil, err
		}
		// A move may have to keep the profile of its sources, so few should mix profiles. Wide ones are last, as their
		// copies may grow.
		if reason != volumemeta.PartialRow {
			slices.SortStableFunc(queues[reason], func(a, b volumemeta.RewritableRow) int {
				return cmp.Compare(pass.volumes[b.Volume].Profile.GetOverhead(),
					pass.volumes[a.Volume].Profile.GetOverhead())
			})
		}
	}
	return queues, nil
}

// errAwaitsAudit follows the restart of many nodes. A request waits for the audit, which may make a volume readable.
var errAwaitsAudit = errors.New("an unreadable volume awaits an audit")

// checkSkippedVolumes fails if the pass has left deleted bytes or small rows in a volume because it is unreadable.
func (pass *movePass) checkSkippedVolumes() (err error) {
	for _, volume := range pass.volumes {
		if volume.IsUnreadable && volume.IsAuditing {
			return errAwaitsAudit
		}
		if volume.IsUnreadable && volume.Usage.UnpackedBytes+volume.Usage.DeadBytes > 0 {
			err = errkind.Unavailable.Errorf("volume %s has too few healthy shards to be read", volume.ID)
		}
	}
	return err
}

// addRows adds the members of packed rows, with the flags of template.
func (pass *movePass) addRows(ctx context.Context, rows []volumemeta.RewritableRow, template packing.Candidate) error {
	for _, row := range rows {
		if pass.takenRows[row.RowAddress] || pass.isPastDeadline() || pass.isInterrupted(ctx) {
			continue
		}
		members, err := tablet.ViewUnconfirmed(pass.Leader, func(reader tablet.Reader) ([]volumemeta.Member, error) {
			return volumemeta.ListRowMembers(reader, row.Volume, row.Block)
		})
		if err != nil {
			return err
		}
		candidates := make([]packing.Candidate, len(members))
		for index, member := range members {
			candidates[index] = template
			candidates[index].Member = member
			candidates[index].DeadRatio = float64(row.TotalBytes-row.LiveBytes) / float64(max(1, row.LiveBytes))
		}
		pass.addMembers(ctx, candidates)
		pass.takenRows[row.RowAddress] = true
	}
	return nil
}

// addPartialRows keeps a tablet from collecting partial rows. Those of compacted volumes have been added already.
func (pass *movePass) addPartialRows(
	ctx context.Context, rows []volumemeta.RewritableRow, compacted []shard.VolumeID,
) error {
	rows = slices.DeleteFunc(rows, func(row volumemeta.RewritableRow) bool {
		return pass.takenRows[row.RowAddress] || slices.Contains(compacted, row.Volume)
	})
	if !pass.policy.MustMergePartialRows(rows) {
		if !pass.packer.HasUrgentRemainder() {
			return nil
		}
		pass.outcomeMutex.Lock()
		for _, row := range rows {
			pass.fillerRows[row.RowAddress] = true
		}
		pass.outcomeMutex.Unlock()
	}
	return pass.addRows(ctx, rows, packing.Candidate{IsUrgent: true, FreesSpace: true})
}

// AddVolumes takes a page from each of the first volumes in turn, and leaves a volume once an operation has begun on
// it.
func (pass *movePass) addVolumes(
	ctx context.Context, ids []shard.VolumeID, onlyUnpacked bool,
	selectMembers func([]volumemeta.Member) []packing.Candidate,
) error {
	var queries []volumemeta.MemberQuery
	for len(ids)+len(queries) > 0 && !pass.isPastDeadline() && !pass.isInterrupted(ctx) {
		for len(ids) > 0 && len(queries) < pass.getConcurrency() {
			queries = append(queries, volumemeta.MemberQuery{
				Volume: ids[0], Limit: memberPageSize, OnlyUnpacked: onlyUnpacked,
			})
			ids = ids[1:]
		}
		query := queries[0]
		queries = queries[1:]
		page, err := tablet.ViewUnconfirmed(pass.Leader, func(reader tablet.Reader) (volumemeta.MemberPage, error) {
			volume, err := volumemeta.ReadVolume(reader, query.Volume)
			if errors.Is(err, errkind.NotFound) || err == nil && packing.HasOperation(&volume.Volume) {
				return volumemeta.MemberPage{IsLast: true}, nil
			} else if err != nil {
				return volumemeta.MemberPage{}, err
			}
			return volumemeta.ListMembers(reader, query)
		})
		if err != nil {
			return err
		}
		pass.addMembers(ctx, selectMembers(page.Members))
		if !page.IsLast {
			query.StartBlock = page.NextBlock
			queries = append(queries, query)
		}
	}
	return nil
}

func (pass *movePass) addMembers(ctx context.Context, members []packing.Candidate) {
	pass.stateMutex.Lock()
	deleteExpired(pass.unreadableMembers)
	members = slices.DeleteFunc(members, func(member packing.Candidate) bool {
		isUnreadable := !pass.unreadableMembers[string(member.Key)].IsZero()
		if isUnreadable && pass.omissionErr == nil {
			pass.omissionErr = wrapReadError(member.Extent,
				errkind.Corrupt.Errorf("an earlier move could not decode or verify the extent at offset %d",
					member.Extent.Offset))
		}
		return isUnreadable || pass.takenRows[volumemeta.GetRowAddress(member.Extent)]
	})
	pass.stateMutex.Unlock()
	pass.startMoves(ctx, pass.packer.AddMembers(members))
}

// startMoves waits while the pass has as many moves running as it may.
func (pass *movePass) startMoves(ctx context.Context, rows []packing.Row) {
	for _, row := range rows {
		pass.waitForWorker()
		clusterMap := pass.Cluster.GetMap()
		pass.isThrottled = pass.oldCopyBytes >= getCopyAllowance(clusterMap,
			pass.Shares.GetShare(clusterMap, workload.MoveWork))
		if pass.isInterrupted(ctx) {
			return
		}
		releaseHold, err := pass.admitMove(ctx)
		if err != nil {
			pass.admissionErr = err
			return
		}
		pass.oldCopyBytes += row.GetByteCount()
		row.KeepsProfile = pass.lacksConversionSpace
		takeOpenTarget := pass.deferOpenTarget(row)
		pass.remainingBytes -= row.GetByteCount()
		pass.startedCount++
		pass.runningCount++
		pass.moves.Go(func() error {
			defer func() { pass.endedMoves <- struct{}{} }()
			defer releaseHold()
			// The move may end without a reservation.
			defer takeOpenTarget()
			moved, err := pass.moveRow(ctx, row, takeOpenTarget)
			pass.recordOutcome(moved, err)
			return err
		})
	}
}

// deferOpenTarget returns a function whose first call counts row as reserved, and computes its open target. Moves reserve
// in any order. With the target of its start, a move that reserves last would open a volume that no row is left to fill.
func (pass *movePass) deferOpenTarget(row packing.Row) func() int {
	return sync.OnceValue(func() int {
		byteCount := row.GetByteCount()
		return pass.policy.GetOpenTarget(pass.unreservedBytes.Add(-byteCount)+byteCount, pass.getConcurrency())
	})
}

// waitForWorker returns once a move has ended or the tablet's share has grown, if the pass is at its limit. The backlog
// includes the running moves, or the share would shrink while rows still wait.
func (pass *movePass) waitForWorker() {
	for {
		for ; len(pass.endedMoves) > 0; pass.runningCount-- {
			<-pass.endedMoves
		}
		waitingCount := max(1, pass.remainingBytes/pass.policy.GetRowSize())
		pass.Shares.SetBacklog(pass.Cluster.GetMap(), workload.MoveWork, waitingCount+int64(pass.runningCount))
		if pass.runningCount < pass.getConcurrency() {
			return
		}
		select {
		case <-pass.endedMoves:
			pass.runningCount--
		case <-time.After(shareCheckInterval):
		}
	}
}

// admitMove waits for a turn of the budget. No planned handover discards the move until releaseHold is called.
func (pass *movePass) admitMove(ctx context.Context) (releaseHold func(), err error) {
	if !pass.deadline.IsZero() {
		if err := pass.progress.storeBacklog(ctx, true); err != nil {
			return nil, err
		}
	}
	if err := pass.Budget.WaitForTurn(ctx, budget.MoveWork); err != nil {
		return nil, err
	}
	return pass.Leader.HoldLeadership(ctx)
}

func (pass *movePass) recordOutcome(moved []volumemeta.MovedMember, err error) {
	pass.outcomeMutex.Lock()
	defer pass.outcomeMutex.Unlock()
	for _, member := range moved {
		pass.hasProgressed = pass.hasProgressed || !pass.fillerRows[volumemeta.GetRowAddress(member.Extent)]
	}
	if len(moved) > 0 {
		pass.failureCount = 0
	} else if err != nil {
		pass.failureCount++
	}
}

func (pass *movePass) isPastDeadline() bool {
	return !pass.deadline.IsZero() && time.Now().After(pass.deadline)
}

// isInterrupted also ends a pass in which more moves have failed in a row than one fault can hit at once.
func (pass *movePass) isInterrupted(ctx context.Context) bool {
	pass.outcomeMutex.Lock()
	defer pass.outcomeMutex.Unlock()
	return ctx.Err() != nil || pass.admissionErr != nil || pass.isThrottled ||
		pass.failureCount > pass.getConcurrency() ||
		!pass.deadline.IsZero() && pass.Cluster.GetMap().CollectionEpoch != pass.epoch
}
