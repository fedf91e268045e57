package cluster

import (
	"maps"
	"slices"
	"sort"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// MayOverstateHostTolerance reports whether the host tolerance of profile could depend on hosts that are listed at two addresses.
func (current *Map) MayOverstateHostTolerance(profile erasure.Profile) bool {
	// Hosts that hold two stripes hold one even if each of them counts twice.
	doubled := erasure.Profile{DataCount: profile.DataCount + profile.GetWidth(), ParityCount: profile.ParityCount}
	return current.GetRequiredDomain(profile) == placement.HostDomain && !current.RequiresHostTolerance(doubled)
}

// OmitNodes returns the map in which none of ids is permanent.
func (current *Map) OmitNodes(ids []topology.NodeID) *Map {
	return current.PreviewNodes(ids, NewDrainChange(false))
}

// ListSpareNodes returns the longest prefix of ids without which profile remains host tolerant.
func (current *Map) ListSpareNodes(ids []topology.NodeID, profile erasure.Profile) []topology.NodeID {
	return ids[:sort.Search(len(ids), func(index int) bool { return !current.OmitNodes(ids[:index+1]).RequiresHostTolerance(profile) })]
}

// ListNodesOfUnchangedHosts returns the sorted IDs of the nodes that satisfy isSelected, on the hosts that have the same permanent
// nodes in previous.
func (current *Map) ListNodesOfUnchangedHosts(previous *Map, isSelected func(Node) bool) (ids []topology.NodeID) {
	changedHosts := map[string]bool{}
	for id, node := range current.Nodes {
		if former := previous.Nodes[id]; former.GetHost() != node.GetHost() || former.IsPermanent() != node.IsPermanent() {
			changedHosts[former.getHostDomainName()], changedHosts[node.getHostDomainName()] = true, true
		}
	}
	for id, node := range current.Nodes {
		if isSelected(node) && !changedHosts[node.getHostDomainName()] {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (node Node) getHostDomainName() string {
	return node.GetPlacementNode().GetDomainName(placement.HostDomain)
}

// listDiscountedNodes returns the nodes that must not count towards the host tolerance of profile, as far as that of previousProfile in
// previous can spare them. They are not up, so they may be listed at the former address of a host that counts already.
func (current *Map) listDiscountedNodes(profile erasure.Profile, previous *Map, previousProfile erasure.Profile) []topology.NodeID {
	if !current.MayOverstateHostTolerance(profile) {
		return nil
	}
	return previous.ListSpareNodes(current.ListNodesOfUnchangedHosts(previous, current.newOvercountFilter(profile)), previousProfile)
}

// checkSilentHosts fails if the host tolerance of profile depends on listDiscountedNodes.
func (current *Map) checkSilentHosts(profile erasure.Profile, previous *Map, previousProfile erasure.Profile) error {
	ids := current.listDiscountedNodes(profile, previous, previousProfile)
	if len(ids) == 0 || current.OmitNodes(ids).RequiresHostTolerance(profile) {
		return nil
	}
	return errkind.Conflict.Errorf(
		"%s would survive the loss of a host only with nodes that are not up, such as %s, which may be listed at a former address: start them, add nodes, or use a narrower profile",
		profile, current.Nodes[ids[0]].Name)
}

// checkRemovalBesideSilentHosts is checkSilentHosts for nodes that are permanent only in previous. That check exempts the hosts of those
// nodes, so it is repeated for each silent one, and for all of them, as if an earlier command had removed their nodes.
func (current *Map) checkRemovalBesideSilentHosts(profile erasure.Profile, previous *Map) error {
	if err := current.checkSilentHosts(profile, previous, profile); err != nil || !current.MayOverstateHostTolerance(profile) {
		return err
	}
	removedIDsByHost := map[string][]topology.NodeID{}
	for _, node := range previous.ListNodes(previous.newOvercountFilter(profile)) {
		if host := node.getHostDomainName(); !current.Nodes[node.ID].IsPermanent() {
			removedIDsByHost[host] = append(removedIDsByHost[host], node.ID)
		}
	}
	for _, host := range slices.Sorted(maps.Keys(removedIDsByHost)) {
		if err := current.checkSilentHosts(profile, previous.OmitNodes(removedIDsByHost[host]), profile); err != nil {
			return err
		}
	}
	return current.checkSilentHosts(profile, previous.OmitNodes(slices.Concat(slices.Collect(maps.Values(removedIDsByHost))...)), profile)
}

// newOvercountFilter selects the permanent storage nodes of each host on which none is up, if they would exceed profile.ParityCount
// together with the nodes of another host of the rack.
func (current *Map) newOvercountFilter(profile erasure.Profile) func(Node) bool {
	hostSizesByRack, hasUpNode := map[string]map[string]int{}, map[string]bool{}
	for _, node := range current.ListNodes(Node.isPermanentStorage) {
		if hostSizesByRack[node.Rack] == nil {
			hostSizesByRack[node.Rack] = map[string]int{}
		}
		hostSizesByRack[node.Rack][node.getHostDomainName()]++
		if node.State == NodeUp {
			hasUpNode[node.getHostDomainName()] = true
		}
	}
	return func(node Node) bool {
		host, hostSizes := node.getHostDomainName(), hostSizesByRack[node.Rack]
		if !node.isPermanentStorage() || hasUpNode[host] {
			return false
		}
		for otherHost, nodeCount := range hostSizes {
			if otherHost != host && nodeCount+hostSizes[host] > profile.ParityCount {
				return true
			}
		}
		return false
	}
}
