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
