package cluster

import (
	"cmp"
	"slices"
	"strings"

	"restripe/internal/config"
)

// RackConflicts finds the storage nodes whose recorded rack may let a stripe have more chunks in one real rack or host
// than it has parities. Either of two contradicting names may be the mistake, so from release.Level5 on such a node
// counts as down, which is safe in both cases. Recorded racks are compared by Node.GetRack.
type RackConflicts struct {
	// byConfiguredRack lists the recorded racks of the nodes that have a rack in their files. Its keys are lower case.
	byConfiguredRack recordedRacks
	// byHost lists the recorded racks of the running nodes of a host, except for those with a conflict of their own.
	byHost recordedRacks
	// hostKeys maps each name of a host to its key in byHost.
	hostKeys map[string]string
	// renamings and unifiedRacks are the results of Map.findRackRenamings and Map.unifyRacks.
	renamings    map[rackPair]bool
	unifiedRacks map[string]string
}

type recordedRacks map[string][]string

func (racks recordedRacks) addRack(key, rack string) {
	if !slices.Contains(racks[key], rack) {
		racks[key] = append(racks[key], rack)
	}
}

func (racks recordedRacks) hasOtherRack(key, rack string) bool {
	return slices.ContainsFunc(racks[key], func(other string) bool { return !IsSameRack(other, rack) })
}

func (node Node) getConfiguredRack() string {
	if node.UnconfirmedLabels != nil {
		return node.UnconfirmedLabels.Rack
	}
	return node.Rack
}

// GetRackConflicts returns the conflicts with the nodes of current.
func (current *Map) GetRackConflicts() RackConflicts {
	type key struct{}
	return DeriveFromMembership(current, key{}, current.indexRackConflicts)
}

func (current *Map) indexRackConflicts() RackConflicts {
	conflicts := RackConflicts{byConfiguredRack: recordedRacks{}, byHost: recordedRacks{}, hostKeys: map[string]string{}}
	conflicts.renamings, conflicts.unifiedRacks = current.findRackRenamings(), current.unifyRacks()
	isStorage := func(node Node) bool { return node.State != NodeReplaced && node.HasRole(config.RoleStorage) }
	hostSizes, unifiedSizes, storageCount := map[string]int{}, map[string]int{}, 0
	for _, node := range current.Nodes {
		if isStorage(node) {
			conflicts.byConfiguredRack.addRack(strings.ToLower(node.getConfiguredRack()), node.GetRack())
			hostSizes[node.GetHost()]++
			unifiedSizes[node.unifiedHost]++
			storageCount++
		}
	}
	// A host with most storage nodes is a test cluster, which simulates its racks.
	isTestCluster := func(hostSize int) bool { return 2*hostSize > storageCount }
	for _, node := range current.Nodes {
		if !isStorage(node) || node.hasLoopbackHost() || isTestCluster(hostSizes[node.GetHost()]) {
			continue
		}
		key := node.GetHost()
		if node.unifiedHost != "" && !isTestCluster(unifiedSizes[node.unifiedHost]) {
			key = node.unifiedHost
		}
		// The address of an absent node may have passed to another machine.
		if conflicts.hostKeys[node.GetHost()] == "" || node.IsRunning() {
			conflicts.hostKeys[node.GetHost()] = key
		}
		if node.IsRunning() && !conflicts.joinsOtherRack(node) {
			conflicts.byHost.addRack(key, node.GetRack())
		}
	}
	return conflicts
}

// getRack is Node.GetRack for a node that may be newer than the map.
func (conflicts RackConflicts) getRack(node Node) string {
	return cmp.Or(conflicts.unifiedRacks[node.Rack], node.Rack)
}

// joinsOtherRack reports whether the node's file puts it beside a node of another recorded rack. A rack that is only
// renamed or divided keeps the protection of the recorded ones.
func (conflicts RackConflicts) joinsOtherRack(node Node) bool {
	rack := node.getConfiguredRack()
	return !IsSameRack(rack, node.Rack) && !conflicts.renamings[node.getRackPair()] &&
		conflicts.byConfiguredRack.hasOtherRack(strings.ToLower(rack), conflicts.getRack(node))
}

// HasNode reports whether node, which may be newer than the map, has a conflict.
func (conflicts RackConflicts) HasNode(node Node) bool {
	return node.HasRole(config.RoleStorage) && conflicts.joinsOtherRack(node) || conflicts.HasOtherRackOnHost(node)
}

// HasOtherRackOnHost reports whether node is a storage node whose host runs one of another recorded rack.
func (conflicts RackConflicts) HasOtherRackOnHost(node Node) bool {
	key := cmp.Or(conflicts.hostKeys[node.GetHost()], node.GetHost())
	return node.HasRole(config.RoleStorage) && conflicts.byHost.hasOtherRack(key, conflicts.getRack(node))
}

// ListRenamedRackNodes returns the nodes that share the unconfirmed renaming or division of a storage node's rack,
// including node. A confirmation of only some would record one rack as two, which can be a conflict for the others.
func (current *Map) ListRenamedRackNodes(node Node) []Node {
	rack := node.getConfiguredRack()
	if !node.HasRole(config.RoleStorage) || IsSameRack(rack, node.Rack) ||
		current.GetRackConflicts().joinsOtherRack(node) {
		return nil
	}
	return current.ListNodes(func(other Node) bool {
		return other.State != NodeReplaced && IsSameRack(other.Rack, node.Rack) &&
			IsSameRack(other.getConfiguredRack(), rack)
	})
}

// IsUpOrInRackConflict reports whether the node answers all calls, although it may count as down.
func (node Node) IsUpOrInRackConflict() bool {
	return node.State == NodeUp || node.IsExcluded() && node.DownReason == RackConflict
}

// IsExpectedToAnswer reports whether the node is neither replaced nor lost, or is lost only for a rack conflict.
func (node Node) IsExpectedToAnswer() bool {
	return !node.State.NeedsRebuild() || node.IsUpOrInRackConflict()
}
