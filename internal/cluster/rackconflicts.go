package cluster

import (
	"cmp"
	"slices"
	"strings"

	"restripe/internal/config"
)

// RackConflicts finds the storage nodes whose recorded rack may let a stripe have more chunks in one real rack or host
// than it has parities. Either of two contradicting names may be the mistake, so from release.Level5 on such a node
// counts as down, which is safe in both cases.
type RackConflicts struct {
	// byConfiguredRack lists the recorded racks of the nodes that have a rack in their files. Its keys are lower case.
	byConfiguredRack recordedRacks
	// byHost lists the recorded racks of the running nodes of a host, except for those with a conflict of their own.
	byHost recordedRacks
	// hostKeys maps each name of a host to its key in byHost.
	hostKeys map[string]string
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
	isStorage := func(node Node) bool { return node.State != NodeReplaced && node.HasRole(config.RoleStorage) }
	hostSizes, unifiedSizes, storageCount := map[string]int{}, map[string]int{}, 0
	for _, node := range current.Nodes {
		if isStorage(node) {
			conflicts.byConfiguredRack.addRack(strings.ToLower(node.getConfiguredRack()), node.Rack)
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
			conflicts.byHost.addRack(key, node.Rack)
		}
	}
	return conflicts
}

// joinsOtherRack reports whether the node's file puts it beside a node of another recorded rack. A rack that is only
// renamed or divided keeps the protection of the recorded ones.
func (conflicts RackConflicts) joinsOtherRack(node Node) bool {
	rack := node.getConfiguredRack()
	return !IsSameRack(rack, node.Rack) && conflicts.byConfiguredRack.hasOtherRack(strings.ToLower(rack), node.Rack)
}

// HasNode reports whether node, which may be newer than the map, has a conflict.
func (conflicts RackConflicts) HasNode(node Node) bool {
	return node.HasRole(config.RoleStorage) && conflicts.joinsOtherRack(node) || conflicts.HasOtherRackOnHost(node)
}

// HasOtherRackOnHost reports whether node is a storage node whose host runs one of another recorded rack.
func (conflicts RackConflicts) HasOtherRackOnHost(node Node) bool {
	key := cmp.Or(conflicts.hostKeys[node.GetHost()], node.GetHost())
	return node.HasRole(config.RoleStorage) && conflicts.byHost.hasOtherRack(key, node.Rack)
}

// FindRecordedRack returns the rack that is recorded for all storage nodes whose files have configuredRack. That is
// another one while a renaming or division is unconfirmed. It returns configuredRack if there is none, or several.
func (conflicts RackConflicts) FindRecordedRack(configuredRack string) string {
	if racks := conflicts.byConfiguredRack[strings.ToLower(configuredRack)]; len(racks) == 1 {
		return racks[0]
	}
	return configuredRack
}

// ListRenamedRackNodes returns the nodes that share the unconfirmed renaming or division of a storage node's rack,
// including node. A confirmation of only some would record one rack as two, which is a conflict for the others.
func (current *Map) ListRenamedRackNodes(node Node) []Node {
	rack := node.getConfiguredRack()
	if !node.HasRole(config.RoleStorage) || IsSameRack(rack, node.Rack) ||
		!IsSameRack(current.GetRackConflicts().FindRecordedRack(rack), node.Rack) {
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
