package replica

import (
	"restripe/internal/base/topology"
)

// This file decides from poll replies alone whether a recovery may go on. A member is stale if its disk has lost
// acknowledged state and it has not recovered since. Any unrecovered member may be stale, so the rule discounts the
// largest number of stale members that it has to tolerate. docs/metadata.md has the safety argument.

// maxSmallVoterCount is 2r+2 for the largest parity count r, which is 4.
const maxSmallVoterCount = 10

// GetFaultTolerance returns the number of faulty voters with which a tablet of voterCount voters keeps its writes and starts
// without an operator. Up to maxSmallVoterCount it is the largest minority. Above that it is a quarter, which lets a
// recovery discount that many stale voters while as many others are absent.
func GetFaultTolerance(voterCount int) int {
	if voterCount <= maxSmallVoterCount {
		return (voterCount - 1) / 2
	}
	return (voterCount + 3) / 4
}

// replySet is what one recovery knows about the members.
type replySet struct {
	// replies holds each member's latest reply, direct or relayed. A reply is a durable promise, so it never expires.
	replies map[topology.NodeID]PollReply
	// minTerm is the term that a member must have reached for its reply to count.
	minTerm uint64
	// isLost reports whether a member counts against the fault tolerance.
	isLost   func(topology.NodeID) bool
	absences map[topology.NodeID]absence
	// assumesNoOldDisk is the operator's override. It applies once only lost and empty voters are uncounted.
	assumesNoOldDisk bool
}

func (set replySet) isCounted(id topology.NodeID) bool {
	return set.replies[id].Last.Index > 0 && set.replies[id].Term >= set.minTerm
}

func (set replySet) isEmpty(id topology.NodeID) bool {
	reply, isFound := set.replies[id]
	return isFound && reply.Last.Index == 0
}

// getMaxStaleCount returns the number of unrecovered voters that are assumed to be stale: the fault tolerance less the
// known faults, but at least 1, and at least what the voters can afford while the tolerated number of them is absent.
// Silence never lowers that minimum, which is 3 for 12 voters. A declaration lowers it as far as the other voters need.
// Without the override the result is 0 only if so many voters are empty that all others must reply.
func (set replySet) getMaxStaleCount(voters []uint64) int {
	emptyCount, lostCount, declaredCount, awaitedCount := 0, 0, 0, 0
	for _, voter := range voters {
		switch id := topology.NodeID(voter); {
		case set.isEmpty(id):
			emptyCount++
		case set.isLost(id):
			lostCount++
			if set.absences[id].isDeclaredLost {
				declaredCount++
			}
		case !set.isCounted(id):
			awaitedCount++
		}
	}
	if set.assumesNoOldDisk && lostCount > 0 && awaitedCount == 0 {
		return 0
	}
	faultTolerance := GetFaultTolerance(len(voters))
	minStaleCount := max(1, len(voters)/2-max(faultTolerance, emptyCount+declaredCount))
	staleCount := max(minStaleCount, faultTolerance-emptyCount-lostCount)
	return min(staleCount, max(0, len(voters)/2-emptyCount))
}

// intersectsEveryQuorum reports whether every quorum of voters has a member that is not stale and has replied with a log
// of at most limit, whichever staleCount of the unrecovered voters are stale.
func (set replySet) intersectsEveryQuorum(voters []uint64, staleCount int, limit EntryID) bool {
	recoveredCount, unrecoveredCount := 0, 0
	for _, voter := range voters {
		switch reply := set.replies[topology.NodeID(voter)]; {
		case !set.isCounted(topology.NodeID(voter)) || limit.isBefore(reply.Last):
		case reply.IsRecovered:
			recoveredCount++
		default:
			unrecoveredCount++
		}
	}
	return recoveredCount+max(0, unrecoveredCount-staleCount) >= (len(voters)+1)/2
}

// findFloor returns the lowest log for which the replies at or below it intersect every quorum of both voter lists.
// The replies are complete if there is such a log.
func (set replySet) findFloor(membership Membership) (floor EntryID, isComplete bool) {
	staleCount, outgoingStaleCount := set.getMaxStaleCount(membership.Voters), set.getMaxStaleCount(membership.OutgoingVoters)
	for _, reply := range set.replies {
		isLower := !isComplete || reply.Last.isBefore(floor)
		if isLower && set.intersectsEveryQuorum(membership.Voters, staleCount, reply.Last) &&
			set.intersectsEveryQuorum(membership.OutgoingVoters, outgoingStaleCount, reply.Last) {
			floor, isComplete = reply.Last, true
		}
	}
	return floor, isComplete
}
