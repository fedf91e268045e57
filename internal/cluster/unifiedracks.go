package cluster

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"restripe/internal/base/release"
	"restripe/internal/config"
	"restripe/internal/placement"
)

// GetRack returns the node's joined rack. It differs from the recorded one only while an unconfirmed renaming or
// division makes several recorded racks one; see unifyRacks. Planners compare layouts by placement.RankSlots instead.
func (node Node) GetRack() string { return cmp.Or(node.unifiedRack, node.Rack) }

// HasJoinedRacks reports whether GetRack makes any recorded racks one.
func (current *Map) HasJoinedRacks() bool {
	type key struct{}
	return DeriveFromMembership(current, key{}, func() bool {
		return len(current.SelectNodeIDs(func(node Node) bool { return node.unifiedRack != "" })) > 0
	})
}

// rackPair has the recorded rack of a node and the rack in its file, in lower case.
type rackPair struct{ recorded, configured string }

// getRackPair returns the zero pair for a node that holds neither shards nor voters.
func (node Node) getRackPair() rackPair {
	if node.State == NodeReplaced || !node.HasRole(config.RoleStorage) && !node.HasRole(config.RoleMetadata) {
		return rackPair{}
	}
	return rackPair{strings.ToLower(node.Rack), strings.ToLower(node.getConfiguredRack())}
}

// updateUnifiedRacks sets unifiedRack in the nodes of next, which is previous after delta. It reports whether that has
// changed any node's value.
func updateUnifiedRacks(previous, next *Map, delta Delta) (hasChangedRacks bool) {
	hasChanged := delta.HasAllNodes || delta.Config != nil
	for _, changed := range delta.Nodes {
		recorded, node := previous.Nodes[changed.ID], next.Nodes[changed.ID]
		hasChanged = hasChanged || recorded.Rack != node.Rack || recorded.getRackPair() != node.getRackPair() ||
			recorded.IsPermanentStorage() != node.IsPermanentStorage()
		node.unifiedRack = recorded.unifiedRack
		next.Nodes[node.ID] = node
	}
	if !hasChanged {
		return false
	}
	racks, nodes := next.unifyRacks(), next.Nodes
	for id, node := range nodes {
		if rack := racks[node.Rack]; node.unifiedRack != rack {
			if !hasChangedRacks {
				// A delta without nodes leaves the table shared with previous.
				next.Nodes, hasChangedRacks = maps.Clone(nodes), true
			}
			node.unifiedRack = rack
			next.Nodes[id] = node
		}
	}
	return hasChangedRacks
}

// findRackRenamings returns the pairs whose two names denote one rack: those that most nodes with either name have,
// whatever their roles. Any other change is a move of some nodes. The result depends only on the present records, so the
// order of restarts, registrations and confirmations is irrelevant.
func (current *Map) findRackRenamings() map[rackPair]bool {
	pairCounts, recordedCounts, configuredCounts := map[rackPair]int{}, map[string]int{}, map[string]int{}
	for _, node := range current.Nodes {
		if pair := node.getRackPair(); pair != (rackPair{}) {
			pairCounts[pair]++
			recordedCounts[pair.recorded]++
			configuredCounts[pair.configured]++
		}
	}
	renamings := map[rackPair]bool{}
	for pair, nodeCount := range pairCounts {
		if pair.recorded != pair.configured &&
			2*nodeCount > min(recordedCounts[pair.recorded], configuredCounts[pair.configured]) {
			renamings[pair] = true
		}
	}
	return renamings
}

// unifyRacks is joinRenamedRacks, unless no write could be placed on the result. Files that are right would then mean
// that the cluster has no rack tolerance to keep, so the records decide.
func (current *Map) unifyRacks() map[string]string {
	if joined := current.joinRenamedRacks(); !current.preventsWrites(joined) {
		return joined
	}
	return nil
}

// preventsWrites reports whether the narrowest write of a policy survives the loss of a recorded rack, as FailureDomain
// requires, but not the loss of a rack of joined.
func (current *Map) preventsWrites(joined map[string]string) bool {
	if len(joined) == 0 || current.FailureDomain != placement.RackDomain {
		return false
	}
	recordedSizes := map[string]int{}
	for _, node := range current.Nodes {
		if node.IsPermanentStorage() {
			recordedSizes[node.Rack]++
		}
	}
	policies := append(slices.Collect(maps.Values(current.Policies)), Policy{Profile: current.Settings.DefaultProfile})
	return slices.ContainsFunc(policies, func(policy Policy) bool {
		profiles := ListWriteProfiles(policy.Profile)
		narrowest := profiles[len(profiles)-1]
		return preventsPlacement(recordedSizes, joined, narrowest.GetWidth(), narrowest.ParityCount)
	})
}

// preventsPlacement reports whether racks of rackSizes have nodeCount nodes with at most rackLimit in each, and no longer
// have them once joined is applied.
func preventsPlacement(rackSizes map[string]int, joined map[string]string, nodeCount, rackLimit int) bool {
	return countPlaceableNodes(rackSizes, joined, rackLimit) < nodeCount &&
		nodeCount <= countPlaceableNodes(rackSizes, nil, rackLimit)
}

// countPlaceableNodes returns how many nodes racks of rackSizes have with at most rackLimit in each rack of joined.
func countPlaceableNodes(rackSizes map[string]int, joined map[string]string, rackLimit int) (nodeCount int) {
	joinedSizes := map[string]int{}
	for rack, size := range rackSizes {
		joinedSizes[cmp.Or(joined[rack], rack)] += size
	}
	for _, size := range joinedSizes {
		nodeCount += min(size, rackLimit)
	}
	return nodeCount
}

// HasTooFewConfiguredRacks reports whether unconfirmed racks are ignored, because no write or no tablet could be placed
// so that it is safe under both names.
func (current *Map) HasTooFewConfiguredRacks() bool {
	return current.preventsWrites(current.joinRenamedRacks()) || current.preventsVoters(current.joinServerRacks())
}

// joinRenamedRacks maps the recorded racks that renamings connect to the least of their names. Counting them as one is safe
// whether the records or the files are right.
//
// For example, the files of the 3 nodes of r0 say "hall1". So does that of a new node, which is recorded in hall1.
// The pair (r0, hall1) is a renaming, so r0 and hall1 count as one rack.
func (current *Map) joinRenamedRacks() map[string]string {
	renamings := current.findRackRenamings()
	if current.FormatVersion < release.Level5 || len(renamings) == 0 {
		return nil
	}
	unified, firstRacks := hostUnion{}, map[string]string{}
	for _, node := range current.Nodes {
		if pair := node.getRackPair(); renamings[pair] || pair != (rackPair{}) && pair.recorded == pair.configured {
			firstRacks[pair.configured] = cmp.Or(firstRacks[pair.configured], node.Rack)
			unified.joinNames(firstRacks[pair.configured], node.Rack)
		}
	}
	return unified.resolveNames()
}
