package cluster

import (
	"cmp"
	"strings"

	"restripe/internal/base/release"
	"restripe/internal/config"
)

// GetRack returns the rack in which the node's shards and voters count. It differs from the recorded one only while an
// unconfirmed renaming or division makes several recorded racks one; see unifyRacks.
func (node Node) GetRack() string { return cmp.Or(node.unifiedRack, node.Rack) }

// rackPair has the recorded rack of a node and the rack in its file, in lower case.
type rackPair struct{ recorded, configured string }

// getRackPair returns the zero pair for a node that holds neither shards nor voters.
func (node Node) getRackPair() rackPair {
	if node.State == NodeReplaced || !node.HasRole(config.RoleStorage) && !node.HasRole(config.RoleMetadata) {
		return rackPair{}
	}
	return rackPair{strings.ToLower(node.Rack), strings.ToLower(node.getConfiguredRack())}
}

// updateUnifiedRacks sets unifiedRack in the nodes of next, which is previous after delta. It must follow
// updateUnifiedHosts, which copies the node table for a new level.
func updateUnifiedRacks(previous, next *Map, delta Delta) {
	hasChanged := delta.HasAllNodes || next.FormatVersion != previous.FormatVersion
	for _, changed := range delta.Nodes {
		recorded, node := previous.Nodes[changed.ID], next.Nodes[changed.ID]
		hasChanged = hasChanged || recorded.Rack != node.Rack || recorded.getRackPair() != node.getRackPair()
		node.unifiedRack = recorded.unifiedRack
		next.Nodes[node.ID] = node
	}
	if !hasChanged {
		return
	}
	racks := next.unifyRacks()
	for id, node := range next.Nodes {
		if rack := racks[node.Rack]; node.unifiedRack != rack {
			node.unifiedRack = rack
			next.Nodes[id] = node
		}
	}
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

// unifyRacks maps the recorded racks that renamings connect to the least of their names. Counting them as one is safe
// whether the records or the files are right.
//
// For example, the files of the 3 nodes of r0 say "hall1". So does that of a new node, which is recorded in hall1.
// The pair (r0, hall1) is a renaming, so r0 and hall1 count as one rack.
func (current *Map) unifyRacks() map[string]string {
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
	for name := range unified {
		unified[name] = unified.findLeastName(name)
	}
	return unified
}
