package cluster

import (
	"cmp"
	"iter"
	"maps"
	"net/netip"
	"slices"

	"restripe/internal/base/clock"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/placement"
)

// GetPlacementNode describes the node to package placement. The names of a host that is being renamed count as one.
func (node Node) GetPlacementNode() placement.Node {
	placed := node.NodeInfo.GetPlacementNode()
	placed.Host, placed.JoinedRack = cmp.Or(node.unifiedHost, placed.Host), node.unifiedRack
	return placed
}

// DeriveFormerHost returns the FormerHost of a node that has the record previous, and now reports info. It is empty if
// the node has moved to a host that the cluster knows as another one. A host on the node's own machine is no other one,
// unless all nodes share that machine, as the containers of a test cluster do.
func (current *Map) DeriveFormerHost(previous Node, info NodeInfo) string {
	host := info.GetHost()
	if host == previous.GetHost() {
		return previous.FormerHost
	}
	isOnOwnMachine := func(node Node) bool {
		return node.Machine != 0 && (node.Machine == previous.Machine || node.Machine == info.Machine)
	}
	hasOtherMachine := len(current.ListNodes(func(node Node) bool {
		return node.State == NodeUp && node.Machine != 0 && !isOnOwnMachine(node)
	})) > 0
	formerHost := previous.GetHost()
	hasTwoNames := previous.unifiedHost != "" && previous.FormerHost != "" && previous.FormerHost != host
	for _, node := range current.Nodes {
		switch {
		case node.State == NodeReplaced:
		case node.State == NodeLost && node.GetHost() == host && !isOnOwnMachine(node):
			// A lost node does not keep its name from passing to another machine.
		case node.GetHost() == host && node.GetPlacementNode().Host != previous.GetPlacementNode().Host &&
			(!hasOtherMachine || !isOnOwnMachine(node)):
			return ""
		case hasTwoNames && node.GetHost() == previous.FormerHost:
			// The host gets a third name while some of its nodes still have the first.
			formerHost = previous.FormerHost
		}
	}
	return formerHost
}

// updateUnifiedHosts sets unifiedHost in the nodes of next, which is previous after delta.
func updateUnifiedHosts(previous, next *Map, delta Delta) {
	hasNewLevel := next.FormatVersion != previous.FormatVersion
	if hasNewLevel {
		// A delta without nodes leaves the table shared with previous.
		next.Nodes = maps.Clone(next.Nodes)
	}
	nodes := next.Nodes
	hasChanged := func(node Node) bool {
		recorded := previous.Nodes[node.ID]
		return recorded.Host != node.Host || recorded.Address != node.Address || recorded.FormerHost != node.FormerHost ||
			!slices.Equal(recorded.Roles, node.Roles) ||
			recorded.Machine != node.Machine || recorded.State != node.State
	}
	setUnifiedHost := func(id topology.NodeID, host string) {
		if node := nodes[id]; node.unifiedHost != host {
			node.unifiedHost = host
			nodes[id] = node
		}
	}
	if !hasNewLevel && !delta.HasAllNodes && !slices.ContainsFunc(delta.Nodes, hasChanged) {
		for _, node := range delta.Nodes {
			setUnifiedHost(node.ID, previous.Nodes[node.ID].unifiedHost)
		}
		return
	}
	machines := indexMachines(nodes, next.FormatVersion)
	unifiedHosts := unifyHostNames(nodes, next.FormatVersion, machines)
	for id, node := range nodes {
		host := unifiedHosts[node.GetHost()]
		if currentName := machines.findCurrentName(node); currentName != "" {
			host = cmp.Or(unifiedHosts[currentName], currentName)
		}
		setUnifiedHost(id, host)
	}
}

// machineIndex has the host names of the storage nodes of each machine.
type machineIndex struct {
	// runningNames are those of the running nodes, in order, and allNames also those of the others. Both have repeats.
	runningNames, allNames map[clock.MachineID][]string
}

// indexMachines returns an empty index before release.Level5, and if all running storage nodes share one machine, as
// the containers of a test cluster do. No placement survives the loss of that machine.
func indexMachines(nodes map[topology.NodeID]Node, level release.Level) machineIndex {
	index := machineIndex{map[clock.MachineID][]string{}, map[clock.MachineID][]string{}}
	addName := func(names map[clock.MachineID][]string, node Node) {
		names[node.Machine] = append(names[node.Machine], node.GetHost())
	}
	for _, node := range nodes {
		if node.Machine != 0 && node.HasRole(config.RoleStorage) && node.IsRunning() {
			addName(index.runningNames, node)
		}
	}
	if level < release.Level5 || len(index.runningNames) < 2 {
		return machineIndex{}
	}
	for _, names := range index.runningNames {
		slices.Sort(names)
	}
	for _, node := range nodes {
		if node.Machine != 0 && node.HasRole(config.RoleStorage) && node.State != NodeReplaced &&
			index.findCurrentName(node) == "" {
			addName(index.allNames, node)
		}
	}
	return index
}

// findCurrentName returns a name of the machine of an absent node, if that machine runs and no longer has the address
// that defines the node's host. Another machine may have it. The result is "" for any other node.
func (index machineIndex) findCurrentName(node Node) string {
	names := index.runningNames[node.Machine]
	if node.Host != "" || node.IsRunning() || len(names) == 0 {
		return ""
	}
	if _, hasName := slices.BinarySearch(names, node.GetHost()); hasName {
		return ""
	}
	return names[0]
}

// unifyHostNames maps all names of each host that has several to the least of them. A node's host and its FormerHost
// are one host while another node on the same machine still has the former name. From level 5 on, so are a declared host
// and its address, while a storage node on that machine and address declares none. Other roles do not count, because a
// test cluster declares several hosts on one address for its storage nodes only. Such a node also joins all names of its
// machine in machines.
func unifyHostNames(nodes map[topology.NodeID]Node, level release.Level, machines machineIndex) map[string]string {
	type machineHost struct {
		machine clock.MachineID
		host    string
	}
	newHosts, declaredHosts := map[machineHost][]string{}, map[machineHost][]string{}
	hostMachines := map[string][]clock.MachineID{}
	for _, node := range nodes {
		if node.Machine == 0 || node.State == NodeReplaced {
			continue
		}
		if node.State != NodeLost {
			hostMachines[node.GetHost()] = append(hostMachines[node.GetHost()], node.Machine)
		}
		if node.FormerHost != "" {
			key := machineHost{node.Machine, node.FormerHost}
			newHosts[key] = append(newHosts[key], node.GetHost())
		}
		if address := node.getAddressHost(); level >= release.Level5 && node.GetHost() != address {
			key := machineHost{node.Machine, address}
			declaredHosts[key] = append(declaredHosts[key], node.Host)
		}
	}
	unified, isJoined := hostUnion{}, map[clock.MachineID]bool{}
	for _, node := range nodes {
		// The name of a lost node may have passed to another machine.
		isOtherMachine := func(machine clock.MachineID) bool { return machine != node.Machine }
		if node.State == NodeReplaced || machines.findCurrentName(node) != "" ||
			node.State == NodeLost && slices.ContainsFunc(hostMachines[node.GetHost()], isOtherMachine) {
			continue
		}
		key := machineHost{node.Machine, node.GetHost()}
		otherNames := newHosts[key]
		if node.Host == "" && node.HasRole(config.RoleStorage) {
			otherNames = slices.Concat(otherNames, declaredHosts[key])
			// These names include the node's, so one node joins them for all.
			if !isJoined[node.Machine] {
				otherNames, isJoined[node.Machine] = append(otherNames, machines.allNames[node.Machine]...), true
			}
		}
		for _, newHost := range otherNames {
			unified.joinNames(newHost, node.GetHost())
		}
	}
	return unified.resolveNames()
}

// hostUnion maps each name of a host or rack that has several to a lesser one, and the least to itself.
type hostUnion map[string]string

func (union hostUnion) findLeastName(name string) string {
	if lesser := union[name]; lesser != "" && lesser != name {
		union[name] = union.findLeastName(lesser)
		return union[name]
	}
	return name
}

// resolveNames maps each name to the least of its set, and returns union.
func (union hostUnion) resolveNames() map[string]string {
	for name := range union {
		union[name] = union.findLeastName(name)
	}
	return union
}

func (union hostUnion) joinNames(first, second string) {
	if first, second = union.findLeastName(first), union.findLeastName(second); first != second {
		union[first], union[second] = min(first, second), min(first, second)
	}
}

// isCountedInRack reports whether the node's rack decides where shards or voters are placed.
func (node Node) isCountedInRack() bool {
	return (!node.State.NeedsRebuild() || node.IsExcluded()) &&
		(node.HasRole(config.RoleStorage) || node.HasRole(config.RoleMetadata))
}

// hasLoopbackHost reports whether only a loopback address defines the node's host.
func (info NodeInfo) hasLoopbackHost() bool {
	if info.Host != "" || info.SharesLink {
		return false
	}
	host := info.GetHost()
	address, _ := netip.ParseAddr(host)
	return address.IsLoopback() || host == "localhost"
}

// ListHostPeers returns those of nodes with which the node of info must share its rack, because they share its host.
// The racks of a test cluster need no hosts, so the result is empty if all nodes have one host, or if only a loopback
// address makes it one.
func ListHostPeers(nodes iter.Seq[Node], info NodeInfo) (peers []Node) {
	host, hasOtherHost := info.GetHost(), false
	if info.hasLoopbackHost() || !(Node{NodeInfo: info}).isCountedInRack() {
		return nil
	}
	for node := range nodes {
		if node.GetHost() != host {
			hasOtherHost = true
		} else if node.ID != info.ID && node.Name != info.Name && node.isCountedInRack() {
			peers = append(peers, node)
		}
	}
	if !hasOtherHost {
		return nil
	}
	slices.SortFunc(peers, func(a, b Node) int { return cmp.Compare(a.Name, b.Name) })
	return peers
}

// GroupHostsInSeveralRacks returns the nodes of each host whose nodes are recorded in more than one rack. It is empty
// if all nodes have one host.
func (current *Map) GroupHostsInSeveralRacks() map[string][]Node {
	hostNodes := map[string][]Node{}
	for _, node := range current.ListNodes(Node.isCountedInRack) {
		host := node.GetPlacementNode().Host
		hostNodes[host] = append(hostNodes[host], node)
	}
	isSingleHost := len(hostNodes) == 1
	maps.DeleteFunc(hostNodes, func(_ string, nodes []Node) bool {
		return isSingleHost || !slices.ContainsFunc(nodes, func(node Node) bool {
			return node.GetRack() != nodes[0].GetRack()
		})
	})
	return hostNodes
}

// HasUncertainHosts reports whether all running storage nodes share one machine, while an absent one has another. That
// is a test cluster after a reboot, whose addresses are hosts, or a cluster whose other machines are down.
func (current *Map) HasUncertainHosts() bool {
	runningMachines, allMachines := map[clock.MachineID]bool{}, map[clock.MachineID]bool{}
	for _, node := range current.Nodes {
		if node.Machine != 0 && node.IsPermanentStorage() {
			allMachines[node.Machine] = true
			if node.IsRunning() {
				runningMachines[node.Machine] = true
			}
		}
	}
	return current.FormatVersion >= release.Level5 && len(runningMachines) == 1 && len(allMachines) > 1
}
