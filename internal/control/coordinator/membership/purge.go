package membership

import (
	"context"
	"errors"
	"slices"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/sweep"
	"restripe/internal/control/reporting"
	"restripe/internal/tablet/table"
)

const (
	purgeInterval = 5 * time.Second
	// A check for a purge visits every volume, so a large cluster waits longer between two of them.
	purgeIntervalPerNode = 25 * time.Millisecond
)

// replacedTable holds, by node ID, the record with which a replaced node left the map. Unlike a removed node, that
// one may return. The table is not part of the map.
const replacedTable table.Table[cluster.Node] = 'Z'

// purgeReplacedNodes takes the replaced and removed nodes that no volume or tablet names out of the map.
func (r *Registrar) purgeReplacedNodes(ctx context.Context, clusterMap *cluster.Map) error {
	replicaCounts := clusterMap.CountReplicas()
	nodes := clusterMap.ListNodes(func(node cluster.Node) bool {
		return node.State == cluster.NodeReplaced && replicaCounts[uint64(node.ID)] == 0
	})
	if len(nodes) == 0 {
		return nil
	}
	// A node's failure and the duration of its repair can be recorded only while it is in the map.
	isUnrepaired, err := r.repairs.ListUnrepairedNodes(ctx)
	nodes = slices.DeleteFunc(nodes, func(node cluster.Node) bool { return isUnrepaired[node.ID] })
	if err != nil || len(nodes) == 0 {
		return err
	}
	usage, err := reporting.CollectNodeUsage(ctx, r.root.Client, clusterMap)
	nodes = slices.DeleteFunc(nodes, func(node cluster.Node) bool { return usage.Nodes[node.ID].ShardCount > 0 })
	if err != nil || len(nodes) == 0 {
		return errors.Join(err, clock.Sleep(ctx, time.Duration(len(clusterMap.Nodes))*purgeIntervalPerNode))
	}
	return r.root.EditMap(ctx, func(editor mapstore.Editor) error {
		purgeNodes(editor, nodes)
		return nil
	})
}

// purgeNodes keeps the nodes that have returned, or that a tablet has published as members, since the check.
func purgeNodes(editor mapstore.Editor, checked []cluster.Node) {
	replicaCounts := editor.CountReplicas()
	for _, expected := range checked {
		node, key := editor.Nodes[expected.ID], table.AppendInteger(nil, expected.ID)
		if node.State != cluster.NodeReplaced || node.Epoch != expected.Epoch || replicaCounts[uint64(node.ID)] > 0 {
			continue
		}
		if !node.Intent.IsRemoved {
			replacedTable.Put(editor.Transaction, key, node)
		}
		editor.DeleteNode(node.ID)
		sweep.DeleteRecord(editor.Transaction, node.ID)
	}
}

// findNode returns the record of the node id from the map, or else from replacedTable.
func findNode(editor mapstore.Editor, id topology.NodeID) (node cluster.Node, exists bool, err error) {
	node, exists = editor.Nodes[id]
	if exists {
		return node, true, nil
	}
	return replacedTable.Get(editor.Transaction, table.AppendInteger(nil, id))
}

// reinsertPurgedMember returns the record of member to the map if it has been purged. A tablet publishes a new member
// only after adding it, and changes no member while the map lacks one.
func reinsertPurgedMember(editor mapstore.Editor, member topology.Peer) error {
	if _, exists := editor.Nodes[member.ID]; exists {
		return nil
	}
	name, isRemoved, removedErr := removedTable.Get(editor.Transaction, table.AppendInteger(nil, member.ID))
	replaced, isReplaced, replacedErr := findNode(editor, member.ID)
	if isRemoved {
		info := cluster.NodeInfo{ID: member.ID, Name: name, Address: member.Address}
		editor.PutNode(cluster.Node{
			NodeInfo: info, State: cluster.NodeReplaced, Intent: cluster.NodeIntent{IsRemoved: true},
		})
	} else if isReplaced {
		editor.PutNode(replaced)
	}
	return errors.Join(removedErr, replacedErr)
}
