package replica

import (
	"slices"

	"restripe/internal/base/topology"
)

// A lost voter uses up one of the tolerated faults, so a recovery assumes one stale disk fewer. It always assumes one,
// or three of 12 voters, unless an operator overrides that. Silence therefore cannot lose a write to that many old disks.

// replacedDelayTicks takes the place of the repair delay for a replaced member. It leaves the time to find one that has only moved.
const replacedDelayTicks = 50

// absence describes a member since its latest reply. Any reply resets it.
type absence struct {
	// silentTickCount counts only the ticks at which a quorum was replying. Otherwise an isolated replica would count
	// every member as lost, and would recover from the first replies after the partition.
	silentTickCount uint64
	isDeclaredLost  bool
	// isReplaced means that another node has taken the member's name.
	isReplaced bool
}

// LossDeclaration is an operator's statement that servers will not return soon.
type LossDeclaration struct {
	Addresses []string `cbor:"1,keyasint"`
	// AssumesNoOldDisk lets a bare majority of an odd number of voters recover. If one of them has an old disk,
	// acknowledged writes can be lost.
	AssumesNoOldDisk bool `cbor:"2,keyasint,omitempty"`
}

// DeclareLost counts members as lost without the repair delay, until they reply or the current recovery ends.
func (r *Replica) DeclareLost(declaration LossDeclaration) {
	if r.recovery == nil {
		return
	}
	for _, peer := range r.getNewestMembership().Peers {
		if slices.Contains(declaration.Addresses, peer.Address) {
			r.recovery.absences[peer.ID] = absence{isDeclaredLost: true}
			r.recovery.assumesNoOldDisk = declaration.AssumesNoOldDisk
		}
	}
}

// ReportReplaced says that another node of the cluster has the name of a member, as it does after the loss of that member's directory.
func (r *Replica) ReportReplaced(id topology.NodeID) {
	if r.recovery != nil {
		current := r.recovery.absences[id]
		current.isReplaced = true
		r.recovery.absences[id] = current
	}
}

func (r *Replica) tickAbsences() {
	rec, membership := r.recovery, r.getNewestMembership()
	if !membership.HasQuorum(r.isReplying) {
		return
	}
	for _, peer := range membership.Peers {
		current := rec.absences[peer.ID]
		current.silentTickCount++
		rec.absences[peer.ID] = current
	}
}

func (r *Replica) isReplying(id topology.NodeID) bool {
	tick, isFound := r.recovery.replyTicks[id]
	return isFound && r.tick-tick <= responsiveTicks
}

// isLost requires the recorded membership, because silence is also what former members hear from each other.
func (r *Replica) isLost(id topology.NodeID) bool {
	current, delayTicks := r.recovery.absences[id], r.options.GetRepairDelayTicks()
	if current.isReplaced {
		delayTicks = min(delayTicks, replacedDelayTicks)
	}
	return r.hasRecordedMembership && (current.isDeclaredLost || current.silentTickCount > max(delayTicks, responsiveTicks))
}

// listAbsentVoters returns the voters that a recovery is polling without success.
func (r *Replica) listAbsentVoters() []topology.Peer {
	if r.recovery == nil {
		return nil
	}
	membership := r.getNewestMembership()
	return slices.DeleteFunc(slices.Clone(membership.Peers), func(peer topology.Peer) bool { return !membership.isVoter(peer.ID) || r.isReplying(peer.ID) })
}
