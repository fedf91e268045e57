package replica

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/topology"
)

// A recovering replica waits for a log at its floor, and broken links can keep each holder of one from winning an
// election. So members without a leader copy higher logs from each other. docs/design/metadata.md has the safety
// argument.

const (
	// logCopyDelayTicks is the time without a leader after which copying starts. It leaves time for an election.
	logCopyDelayTicks = 20
	logRequestTicks   = 5
)

func (r *Replica) tickLogCopy() {
	if !r.canAcceptLogCopy() {
		r.leaderlessTicks = 0
		clear(r.partialCopies)
		return
	}
	r.leaderlessTicks++
	if r.leaderlessTicks < logCopyDelayTicks || r.leaderlessTicks%logRequestTicks != 0 {
		return
	}
	membership, request := r.getNewestMembership(), &LogRequest{Last: r.storage.getLastID(), Commit: r.storage.Commit}
	request.PartialEnds = slices.SortedFunc(maps.Keys(r.partialCopies), func(a, b EntryID) int {
		return cmp.Or(cmp.Compare(b.Term, a.Term), cmp.Compare(b.Index, a.Index))
	})
	for _, peer := range membership.Peers {
		if membership.isVoter(peer.ID) {
			r.sendPoll(peer, Message{LogRequest: request, Unreached: r.listRelayTargets(peer.ID)})
		}
	}
}

// receiveLogRequest relays the request, and answers it if this replica's log is higher than the requester's.
func (r *Replica) receiveLogRequest(from topology.NodeID, message Message) {
	if r.leaderID != 0 {
		return
	}
	request := message.LogRequest
	r.relayRequest(from, message)
	if !request.Last.isBefore(r.storage.getLastID()) {
		return
	}
	previousIndex := max(request.Commit, r.storage.Truncated.Index)
	if r.storage.containsEntry(request.Last) {
		previousIndex = request.Last.Index
	} else if index := slices.IndexFunc(request.PartialEnds, r.storage.containsEntry); index >= 0 {
		previousIndex = request.PartialEnds[index].Index
	} else if previousIndex > request.Last.Index {
		return
	}
	r.sendLogCopy(from, message.Poller, previousIndex)
}

// sendLogCopy sends up to maxAppendBytes of the entries after previousIndex. The recipient forwards them to a non-zero
// requester.
func (r *Replica) sendLogCopy(to, requester topology.NodeID, previousIndex uint64) {
	s := r.storage
	entries, err := s.Entries(previousIndex+1, s.getLastID().Index+1, maxAppendBytes)
	if err != nil {
		r.options.Logger.Warn("read entries for a log copy", "previous_index", previousIndex, "error", err)
	}
	if len(entries) == 0 {
		return
	}
	r.sendResponse(to, Message{Poller: requester, Raft: &RaftMessage{Body: &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(s.CurrentTerm), Commit: new(s.Commit),
		Index: &previousIndex, LogTerm: new(s.getID(previousIndex).Term), Entries: entries,
	}}})
}

// routeLogCopy forwards the answer to a relayed LogRequest, and queues any other copy for Flush.
func (r *Replica) routeLogCopy(message Message) {
	if message.Poller == 0 {
		r.logCopies = append(r.logCopies, message.Raft.Body)
	} else if _, isKnown := r.addresses[message.Poller]; isKnown {
		r.sendMessage(message.Poller, Message{Raft: message.Raft})
	}
}

// canAcceptLogCopy requires the fence, so that lastLeaderTerm covers every acknowledgement of the current term.
func (r *Replica) canAcceptLogCopy() bool {
	rec := r.recovery
	isFenced := rec == nil || rec.stage == stageCatchUp && r.term >= rec.minTerm
	return isFenced && r.leaderID == 0 && r.leaderState == nil && !r.storage.isEmpty() && !r.storage.hasDiscardedData()
}

// appendLogCopies requires that storage holds all of Raft's state, and preserves that.
func (r *Replica) appendLogCopies() error {
	logCopies := r.logCopies
	r.logCopies = nil
	for _, logCopy := range logCopies {
		r.appendLogCopy(logCopy)
		if err := r.processReady(); err != nil {
			return err
		}
	}
	return nil
}

// joinPartialCopy returns logCopy with the partial copy that it continues, if any, in front. The sender's log contains
// the last entry of that copy, and so by Raft's log matching all of it.
func (r *Replica) joinPartialCopy(logCopy *raftpb.Message) *raftpb.Message {
	previous := EntryID{Term: logCopy.GetLogTerm(), Index: logCopy.GetIndex()}
	partial := r.partialCopies[previous]
	if partial == nil {
		return logCopy
	}
	delete(r.partialCopies, previous)
	return &raftpb.Message{
		Term: logCopy.Term, Commit: logCopy.Commit, Index: partial.Index, LogTerm: partial.LogTerm,
		Entries: slices.Concat(partial.GetEntries(), logCopy.GetEntries()),
	}
}

// appendLogCopy changes the log only once the copy makes it higher by Raft's election rule.
func (r *Replica) appendLogCopy(logCopy *raftpb.Message) {
	if !r.canAcceptLogCopy() || logCopy.GetTerm() > r.term || len(logCopy.GetEntries()) == 0 ||
		!r.admitAppend(logCopy) {
		return
	}
	logCopy = r.joinPartialCopy(logCopy)
	entries, last := logCopy.GetEntries(), r.storage.getLastID()
	if end := getEntryID(entries[len(entries)-1]); !last.isBefore(end) {
		r.partialCopies[end] = logCopy
		return
	}
	clear(r.partialCopies)
	// The entries up to retainedIndex must not change: they are committed, or the current term's leader may count them as
	// matched.
	retainedIndex := r.storage.Commit
	if r.lastLeaderTerm == r.term {
		retainedIndex = last.Index
	}
	previous := EntryID{Term: logCopy.GetLogTerm(), Index: logCopy.GetIndex()}
	for len(entries) > 0 && previous.Index < retainedIndex {
		previous, entries = getEntryID(entries[0]), entries[1:]
	}
	if len(entries) == 0 {
		return
	}
	// Raft appends only if the log contains previous. The message has no sender, so sendRaft drops the acknowledgement.
	r.stepNode(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(r.term), Commit: new(logCopy.GetCommit()),
		Index: &previous.Index, LogTerm: &previous.Term, Entries: entries,
	})
}

func getEntryID(entry *raftpb.Entry) EntryID {
	return EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
}
