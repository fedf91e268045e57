package cluster

import (
	"maps"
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
	conflicts := RackConflicts{byConfiguredRack: recordedRacks{}, byHost: recordedRacks{}}
	isStorage := func(node Node) bool { return node.State != NodeReplaced && node.HasRole(config.RoleStorage) }
	hostSizes, storageCount := map[string]int{}, 0
	for _, node := range current.Nodes {
		if isStorage(node) {
			conflicts.byConfiguredRack.addRack(strings.ToLower(node.getConfiguredRack()), node.Rack)
			hostSizes[node.GetHost()]++
			storageCount++
		}
	}
	for _, node := range current.Nodes {
		if isStorage(node) && node.IsRunning() && !node.hasLoopbackHost() && !conflicts.joinsOtherRack(node) {
			conflicts.byHost.addRack(node.GetHost(), node.Rack)
		}
	}
	// A host with most storage nodes is a test cluster, which simulates its racks.
	maps.DeleteFunc(conflicts.byHost, func(host string, _ []string) bool { return 2*hostSizes[host] > storageCount })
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
	return node.HasRole(config.RoleStorage) &&
		(conflicts.joinsOtherRack(node) || conflicts.byHost.hasOtherRack(node.GetHost(), node.Rack))
}

// IsUpOrInRackConflict reports whether the node answers all calls, although it may count as down.
func (node Node) IsUpOrInRackConflict() bool {
	return node.State == NodeUp || node.IsExcluded() && node.DownReason == RackConflict
}
