package replica

import (
	"go.etcd.io/raft/v3"
)

// adoptRecordedMembership makes a replica whose disk predates a change of members poll the recorded members.
func (r *Replica) adoptRecordedMembership() {
	recorded, isKnown := r.options.GetRecordedMembership()
	r.hasRecordedMembership = isKnown
	if recorded.Index > r.newestMembership.Index {
		r.newestMembership = recorded
	}
}

// isFormerMember reports whether a committed membership that this replica has not applied excludes it.
func (r *Replica) isFormerMember() bool {
	return r.newestMembership.Index > r.storage.Membership.Index &&
		!containsPeer(r.newestMembership.Peers, r.options.Self.ID)
}

// mayLead reports whether the replica may campaign or keep a leadership.
func (r *Replica) mayLead() bool {
	return r.recovery == nil && !r.isFormerMember() && !r.storage.hasDiverged && !r.storage.hasDiscardedData() &&
		r.tick >= r.abstentionEndTick
}

// stepDownUnlessAllowed ends the leadership or the campaign of a replica that may not lead.
func (r *Replica) stepDownUnlessAllowed() {
	if r.mayLead() {
		return
	}
	r.endLeadership()
	if r.role != raft.StateFollower {
		r.raiseTerm(r.term + 1)
	}
}
