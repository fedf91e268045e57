package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
)

// maxSuspendedTicks is how long a leader that lost its term keeps trying to win the next one.
const maxSuspendedTicks = 30

// targetBatchBytes is the size at which a batch takes no further command.
const targetBatchBytes = maxAppendBytes

// A leadership is a run of terms led by one replica, between which no other leader committed an entry.
// The leader's log only grows during it, so a batch's index identifies it. A member's restart
// ends the term but, normally, not the leadership.
type leaderState struct {
	isStarted bool
	// suspendedTick is when the last term ended, and campaignTerm the term of the last retry.
	suspendedTick, campaignTerm uint64
	// termStartIndex is that of the current term's empty entry, which was applied at termStartTick.
	termStartIndex, termStartTick uint64
	lastIndex                     uint64
	responseTicks                 map[topology.NodeID]uint64
	// divergedIDs holds the members whose latest response was Message.HasDiverged.
	divergedIDs map[topology.NodeID]bool

	queuedProposals []proposal
	// batchCompletions report the results of the one batch in flight, which is the entry at batchIndex.
	batchCompletions []func()
	batchIndex       uint64
	// snapshots holds the latest snapshot of each member, unless it has failed.
	snapshots map[topology.NodeID]sentSnapshot

	change *membershipChange
	// changeIndex is that of the last proposed membership change.
	changeIndex uint64
}

type proposal struct {
	command  *kv.Command
	complete func(kv.Result)
}

// isLeading reports whether Raft would accept proposals now.
func (r *Replica) isLeading() bool {
	return r.leaderState != nil && r.role == raft.StateLeader && r.storage.Applied >= r.leaderState.termStartIndex
}

// HasLeadership reports whether a leadership has started and not ended.
func (r *Replica) HasLeadership() bool { return r.leaderState != nil && r.leaderState.isStarted }

// Propose executes command after all earlier proposals, and calls complete once its changes are committed and
// applied. It requires a started leadership, and lapses with it. The caller must not modify command.
func (r *Replica) Propose(command *kv.Command, complete func(kv.Result)) {
	if r.leaderState != nil {
		r.extendActivePeriod(writeActiveTicks)
		r.leaderState.queuedProposals = append(r.leaderState.queuedProposals, proposal{command: command, complete: complete})
	}
}

func (r *Replica) startTerm() {
	if r.leaderState == nil {
		r.leaderState = &leaderState{
			responseTicks: map[topology.NodeID]uint64{}, divergedIDs: map[topology.NodeID]bool{},
			snapshots: map[topology.NodeID]sentSnapshot{},
		}
	}
	// Raft has just appended the term's empty entry. A candidate's earlier entries are all stored.
	r.leaderState.termStartIndex = r.storage.getLastID().Index + 1
	r.leaderState.lastIndex = r.leaderState.termStartIndex
	r.pacing, r.raftTickCount = pacing{}, 0
	r.noteLeaderContact()
}

func (r *Replica) suspendLeadership() {
	r.noteLeaderContact()
	if t := r.leaderState; t != nil {
		t.suspendedTick, t.campaignTerm = r.tick, 0
	}
}

func (r *Replica) endLeadership() {
	if r.HasLeadership() {
		r.output.IsLeadershipEnded, r.output.IsLeadershipStarted = true, false
	}
	r.leaderState = nil
}

func (r *Replica) tickLeadership() {
	switch {
	case r.leaderState == nil || r.role == raft.StateLeader:
	case r.tick-r.leaderState.suspendedTick > maxSuspendedTicks:
		r.endLeadership()
	case r.role != raft.StateCandidate && r.tick%heartbeatTicks == 0:
		r.startCampaign()
	}
}

// advanceLeadership hands queued work to Raft, or campaigns once in each term while suspended.
func (r *Replica) advanceLeadership() {
	t := r.leaderState
	if t != nil && r.role != raft.StateLeader && r.role != raft.StateCandidate && t.campaignTerm != r.term {
		t.campaignTerm = r.term
		r.startCampaign()
	}
	if !r.isLeading() {
		if t != nil {
			t.termStartTick = r.tick
		}
		return
	}
	if !t.isStarted {
		t.isStarted, r.output.IsLeadershipStarted = true, true
	}
	r.submitProposals()
}

// submitProposals requires isLeading. Once the previous batch is applied, the stored state is the one that the next
// entry will find. The proposals that have queued up meanwhile share that entry, its messages and its syncs.
func (r *Replica) submitProposals() {
	t := r.leaderState
	if len(t.queuedProposals) == 0 || len(t.batchCompletions) > 0 || !r.mayAppend() ||
		r.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	batch := kv.NewBatch(r.storage.store, r.GetDataPrefix(), t.lastIndex+1)
	var completions []func()
	for _, queued := range t.queuedProposals {
		result := batch.AddCommand(queued.command)
		completions = append(completions, func() { queued.complete(result) })
		if batch.GetWrittenBytes() >= targetBatchBytes {
			break
		}
	}
	entries := []*raftpb.Entry{{Data: batch.EncodeEntry()}}
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(r.options.Self.ID)), Entries: entries}
	if r.node.Step(message) != nil {
		return
	}
	t.lastIndex++
	t.batchCompletions, t.batchIndex = completions, t.lastIndex
	r.chargeAppend(len(entries[0].GetData()))
	t.queuedProposals = slices.Delete(t.queuedProposals, 0, len(completions))
}

// completeProposals follows the application of the entry at index.
func (r *Replica) completeProposals(index uint64) {
	if t := r.leaderState; t != nil && t.batchIndex == index {
		r.deliveryBackoff = 0
		r.output.Completions = append(r.output.Completions, t.batchCompletions...)
		t.batchCompletions = nil
	}
}
