package mapstore

import (
	"sync"

	"restripe/internal/base/clock"
	"restripe/internal/base/release"
	"restripe/internal/cluster"
)

// recordFormerHosts sets Node.FormerHost in the nodes that an edit has changed, and records the reboots that they show.
// A new disk continues its predecessor.
func recordFormerHosts(editor Editor) {
	if editor.FormatVersion < release.Level5 {
		return
	}
	getHolders := sync.OnceValue(func() map[string]cluster.Node { return IndexNameHolders(editor.Map) })
	reboots := map[clock.MachineID]clock.MachineID{}
	for id, node := range editor.changes.nodes {
		previous, exists := editor.Nodes[id]
		if !exists {
			previous, exists = getHolders()[node.Name]
		}
		if !exists || node.State == cluster.NodeReplaced {
			continue
		}
		if formerHost := editor.DeriveFormerHost(previous, node.NodeInfo); formerHost != node.FormerHost {
			node.FormerHost = formerHost
			editor.PutNode(node)
		}
		if node.Incarnation != previous.Incarnation && node.GetHost() == previous.GetHost() &&
			node.Machine != previous.Machine && node.Machine != 0 && previous.Machine != 0 {
			reboots[previous.Machine] = node.Machine
		}
	}
	recordReboots(editor, reboots)
}

// recordReboots gives all nodes of each machine in reboots its new boot ID, so that the machine counts once while only
// some of them have restarted. A node that still runs under the former ID corrects its record with its next answer.
// An ID that the map already has belongs to another machine, to which a node has moved.
func recordReboots(editor Editor, reboots map[clock.MachineID]clock.MachineID) {
	if len(reboots) == 0 {
		return
	}
	isKnown := map[clock.MachineID]bool{}
	for _, node := range editor.Nodes {
		isKnown[node.Machine] = true
	}
	for id, node := range editor.Nodes {
		if changed, exists := editor.changes.nodes[id]; exists {
			node = changed
		}
		if next := reboots[node.Machine]; next != 0 && !isKnown[next] && node.State != cluster.NodeReplaced {
			node.Machine = next
			editor.PutNode(node)
		}
	}
}

// HasRackConflict reports whether node, which has answered, must count as down for one of cluster.RackConflicts.
func (editor Editor) HasRackConflict(node cluster.Node) bool {
	return editor.FormatVersion >= release.Level5 && node.State == cluster.NodeUp &&
		editor.GetRackConflicts().HasNode(node)
}

// MarkRackConflict returns next, a result of ApplyInfo for recorded, with the outage of recorded continued or begun.
func MarkRackConflict(recorded, next cluster.Node) cluster.Node {
	next.State, next.DownReason = cluster.NodeDown, cluster.RackConflict
	next.ReturnCount, next.OutageDuration = recorded.ReturnCount, recorded.OutageDuration
	if recorded.State == cluster.NodeLost {
		next.State = cluster.NodeLost
	}
	return next
}
