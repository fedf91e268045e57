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
	members := slices.Clone(current)
	compareLoad := func(left, right Node) int {
		return cmp.Or(
			cmp.Compare(countInRack(members, left.Rack), countInRack(members, right.Rack)),
			cmp.Compare(replicaCounts[left.ID], replicaCounts[right.ID]),
			cmp.Compare(left.ID, right.ID))
	}
	rackLimit := (count - 1) / 2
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
		if countInRack(members, removed.Rack) <= rackLimit || countInRack(members, added.Rack) >= rackLimit {
			return members
		}
		members[slices.Index(members, removed)] = added
	}
}
