package cluster

import (
	"slices"
	"strings"

	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// HasDisputedRack reports whether node is configured with another rack than the recorded one, in a cluster that has been restored.
// The restore may have undone the confirmation of that rack, so either of the two can be the real one.
func (current *Config) HasDisputedRack(node Node) bool {
	return current.Restore.Epoch > 0 && node.State != NodeReplaced && node.UnconfirmedLabels != nil && !IsSameRack(node.UnconfirmedLabels.Rack, node.Rack)
}

// GetReportedRack returns the rack that the node id would have if all disputed racks were confirmed, in lower case.
func (current *Map) GetReportedRack(id topology.NodeID) string {
	node := current.Nodes[id]
	if current.HasDisputedRack(node) {
		return strings.ToLower(node.UnconfirmedLabels.Rack)
	}
	return strings.ToLower(node.Rack)
}

// ApplyReportedRacks returns the map as if all disputed racks were confirmed, or nil if there is none.
func (current *Map) ApplyReportedRacks() *Map {
	nodes := current.ListNodes(current.HasDisputedRack)
	if len(nodes) == 0 {
		return nil
	}
	for index, node := range nodes {
		nodes[index].Rack = node.UnconfirmedLabels.Rack
	}
	return current.ApplyDelta(Delta{Version: current.Version, Nodes: nodes})
}

// GetReportedTolerance is placement.GetToleratedDomain with each of slots in its GetReportedRack.
func (current *Map) GetReportedTolerance(dataSlots int, profile erasure.Profile, slots []placement.Node) placement.Domain {
	slots = slices.Clone(slots)
	for index, slot := range slots {
		slots[index].Rack = current.GetReportedRack(topology.NodeID(slot.ID))
	}
	return placement.GetToleratedDomain(dataSlots, profile, slots)
}

// GetRequiredReportedDomain returns the least GetReportedTolerance of a new volume under policy. Like NarrowPolicies after a
// confirmation, it keeps recordedDomain if a narrower profile can. It is NodeDomain unless a storage node has a disputed rack.
func (current *Map) GetRequiredReportedDomain(policy erasure.Profile, recordedDomain placement.Domain) placement.Domain {
	if current.Restore.Epoch == 0 || len(current.ListNodes(func(node Node) bool { return current.HasDisputedRack(node) && node.isPermanentStorage() })) == 0 {
		return placement.NodeDomain
	}
	nodes, profiles := current.ListNodes(Node.isPermanentStorage), ListWriteProfiles(policy)
	for index := range nodes {
		nodes[index].Rack = current.GetReportedRack(nodes[index].ID)
	}
	return max(GetAttainableDomain(nodes, policy), min(recordedDomain, GetAttainableDomain(nodes, profiles[len(profiles)-1])))
}
