package placement

import (
	"cmp"
	"slices"
)

// PlaceMembers returns the Raft voters of a tablet. It adds candidates to current until there are count members
// or no candidates, each from a rack with the fewest members, then with the lowest replica count, then the lowest
// ID. It replaces a member of current only to move it from a rack with more than (count-1)/2 members, whose loss
// would lose the quorum, to a rack with fewer than that.
func PlaceMembers(current, candidates []Node, count int, replicaCounts map[uint64]int) []Node {
	rackLimit := (count - 1) / 2
	shouldMove := func(sourceCount, targetCount int) bool { return sourceCount > rackLimit && targetCount < rackLimit }
	return placeMembers(current, candidates, count, replicaCounts, shouldMove)
}

// SpreadMembers replaces members in racks that have more than rackLimit by candidates, while that evens out the racks.
func SpreadMembers(members, candidates []Node, rackLimit int, replicaCounts map[uint64]int) []Node {
	shouldMove := func(sourceCount, targetCount int) bool { return sourceCount > max(rackLimit, targetCount+1) }
	return placeMembers(members, candidates, len(members), replicaCounts, shouldMove)
}

// placeMembers passes shouldMove the member counts of the largest rack, and of the smallest that has a candidate.
func placeMembers(
	current, candidates []Node, count int, replicaCounts map[uint64]int, shouldMove func(int, int) bool,
) []Node {
	members := slices.Clone(current)
	compareLoad := func(left, right Node) int {
		return cmp.Or(
			cmp.Compare(countInRack(members, left.Rack), countInRack(members, right.Rack)),
			cmp.Compare(replicaCounts[left.ID], replicaCounts[right.ID]),
			cmp.Compare(left.ID, right.ID))
	}
	remaining := slices.Clone(candidates)
	for {
		remaining = slices.DeleteFunc(remaining, func(node Node) bool { return countOnNode(members, node.ID) > 0 })
		if len(remaining) == 0 || count < 1 {
			return members
		}
		added := slices.MinFunc(remaining, compareLoad)
		if len(members) < count {
			members = append(members, added)
			continue
		}
		removed := slices.MaxFunc(members, compareLoad)
		if !shouldMove(countInRack(members, removed.Rack), countInRack(members, added.Rack)) {
			return members
		}
		members[slices.Index(members, removed)] = added
	}
}
