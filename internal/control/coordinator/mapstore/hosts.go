package mapstore

import (
	"sync"

	"restripe/internal/base/release"
	"restripe/internal/cluster"
)

// recordFormerHosts sets Node.FormerHost in the nodes that an edit has changed. A new disk continues its predecessor.
func recordFormerHosts(editor Editor) {
	if editor.FormatVersion < release.Level5 {
		return
	}
	getHolders := sync.OnceValue(func() map[string]cluster.Node { return IndexNameHolders(editor.Map) })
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
