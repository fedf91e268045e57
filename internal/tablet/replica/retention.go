package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
)

const (
	sampleCount = 12
	// maxLogBytes bounds the applied part of the log, as MaxLogEntries does.
	maxLogBytes = 64 << 20
	// catchUpFactor multiplies both bounds while a follower needs the log after its snapshot.
	catchUpFactor = 16
	// The log takes 1/allowanceDivisor of Disk.GetLogAllowance unless a follower needs it.
	allowanceDivisor = 4
)

// retention ages out request outcomes and log entries. It counts ticks, so a pause only keeps them
// longer, and no answer depends on it.
type retention struct {
	// appliedSamples holds the applied index at even intervals over the last RetentionTicks.
	appliedSamples []uint64
	// elapsedTicks includes the ticks that were skipped in idleness.
	elapsedTicks uint64
}

func (r *Replica) tickRetention() {
	r.storage.evictEntries()
	r.elapsedTicks++
	var expiredIndex uint64
	if interval := (r.options.RetentionTicks + sampleCount - 1) / sampleCount; r.elapsedTicks%interval == 0 {
		r.appliedSamples = append(r.appliedSamples, r.storage.Applied)
		if len(r.appliedSamples) > sampleCount {
			expiredIndex, r.appliedSamples = r.appliedSamples[0], r.appliedSamples[1:]
			r.proposeHorizon(expiredIndex)
		}
	}
	if r.exceedsLogBounds(r.storage.Truncated.Index, 1, r.options.Disk.GetLogAllowance()/allowanceDivisor) {
		// Dropping half makes truncations, and thus range tombstones, rare.
		expiredIndex = max(expiredIndex, (r.storage.Truncated.Index+r.storage.Applied+1)/2)
	}
	if expiredIndex > r.storage.Truncated.Index {
		if index := min(expiredIndex, r.findNeededIndex()); index > r.storage.Truncated.Index {
			r.storage.truncateLog(index)
		}
	}
}

// expireRefusedEntry makes Raft send a snapshot to a follower that has discarded its data, which it does only if the log
// lacks the follower's next entry, at index. The leader whose snapshot caused that discard had expired the entry too.
func (r *Replica) expireRefusedEntry(index uint64) {
	if r.role == raft.StateLeader && r.storage.Truncated.Index < index && index <= r.storage.Applied {
		r.storage.truncateLog(index)
	}
}

func (r *Replica) proposeHorizon(horizon uint64) {
	if r.isLeading() && (kv.View{Source: r.options.Store, Prefix: r.GetDataPrefix()}).HasOutcomesBelow(horizon) {
		r.Propose(&kv.Command{Horizon: horizon}, func(kv.Result) {})
	}
}

// exceedsLogBounds measures the applied entries after index.
func (r *Replica) exceedsLogBounds(index, factor, allowedBytes uint64) bool {
	s := r.storage
	return index < s.Applied &&
		(s.Applied-index > factor*r.options.MaxLogEntries ||
			s.getSlot(s.Applied).endOffset-s.getSlot(index+1).endOffset > min(factor*maxLogBytes, allowedBytes))
}

// findNeededIndex returns the highest index up to which the log can go without sending a snapshot, or a second one, to
// a follower that responds and accepts entries.
func (r *Replica) findNeededIndex() uint64 {
	needed := r.storage.Applied
	if r.leaderState == nil {
		return needed
	}
	retainAfter := func(id topology.NodeID, index uint64) {
		if r.isResponsive(id) && index >= r.storage.Truncated.Index &&
			!r.exceedsLogBounds(index, catchUpFactor, r.options.Disk.GetLogAllowance()) {
			needed = min(needed, index)
		}
	}
	for id, snapshot := range r.leaderState.snapshots {
		if snapshot.isRunning {
			retainAfter(id, snapshot.index)
		}
	}
	if !r.isLeading() {
		return needed
	}
	r.node.WithProgress(func(progressID uint64, _ raft.ProgressType, progress tracker.Progress) {
		id, index := topology.NodeID(progressID), max(progress.Match, progress.PendingSnapshot)
		if progress.State == tracker.StateProbe {
			index = progress.Next - 1
		}
		// After a change of the term, Raft takes the index of its own, later request for that of the snapshot.
		if snapshot := r.leaderState.snapshots[id]; progress.Match < snapshot.index &&
			snapshot.index >= r.storage.Truncated.Index {
			index = min(index, snapshot.index)
		}
		if r.isReceiving(id) {
			retainAfter(id, index)
		}
	})
	return needed
}
