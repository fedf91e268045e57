package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
	"restripe/internal/tablet/table"
)

const (
	purgeInterval = 5 * time.Second
	// A check for a purge visits every volume, so a large cluster waits longer between two of them.
	purgeIntervalPerNode = 25 * time.Millisecond
)

const (
	// purgeTable's single record is rewritten whenever a node leaves the map.
	purgeTable table.Table[metadata.Empty] = 'Y'
	// replacedTable holds, by node ID, the record with which a replaced node left the map. Unlike a removed node, that
	// one may return. The table is not part of the map.
	replacedTable table.Table[cluster.Node] = 'Z'
)

// purgeReplacedNodes takes the replaced and removed nodes that no volume or tablet names out of the map.
func (c *coordinator) purgeReplacedNodes(ctx context.Context, clusterMap *cluster.Map) error {
	replicaCounts := clusterMap.CountReplicas()
	nodes := clusterMap.ListNodes(func(node cluster.Node) bool {
		return node.State == cluster.NodeReplaced && replicaCounts[uint64(node.ID)] == 0
	})
	if len(nodes) == 0 {
		return nil
	}
	// A node's failure and the duration of its repair can be recorded only while it is in the map.
	err := c.updateCohortRecords(ctx, func(record *cohortRecord) bool {
		nodes = slices.DeleteFunc(nodes, func(node cluster.Node) bool {
			entry, exists := record.Outages[node.ID]
			return exists && !entry.IsRepaired
		})
		return false
	})
	if err != nil || len(nodes) == 0 {
		return err
	}
	usage, err := reporting.CollectNodeUsage(ctx, c.cluster, clusterMap)
	if nodes = slices.DeleteFunc(nodes, func(node cluster.Node) bool { return usage.Nodes[node.ID].ShardCount > 0 }); err != nil || len(nodes) == 0 {
		return errors.Join(err, clock.Sleep(ctx, time.Duration(len(clusterMap.Nodes))*purgeIntervalPerNode))
	}
	return c.editMap(ctx, c.leader, func(editor mapEditor) error {
		editor.purgeNodes(nodes)
		return nil
	})
}

// purgeNodes keeps the nodes that have returned, or that a tablet has published as members, since the check.
func (editor mapEditor) purgeNodes(checked []cluster.Node) {
	replicaCounts := editor.CountReplicas()
	for _, expected := range checked {
		node, key := editor.Nodes[expected.ID], table.AppendInteger(nil, expected.ID)
		if node.State != cluster.NodeReplaced || node.Epoch != expected.Epoch || replicaCounts[uint64(node.ID)] > 0 {
			continue
		}
		if !node.Intent.IsRemoved {
			replacedTable.Put(editor.transaction, key, node)
		}
		nodeTable.Delete(editor.transaction, key)
		sweepTable.Delete(editor.transaction, key)
	}
	purgeTable.Put(editor.transaction, nil, metadata.Empty{})
	versionTable.Put(editor.transaction, nil, metadata.Empty{})
}

// findNode returns the record of the node id from the map, or else from replacedTable.
func (editor mapEditor) findNode(id topology.NodeID) (node cluster.Node, exists bool, err error) {
	if node, exists = editor.Nodes[id]; exists {
		return node, true, nil
	}
	return replacedTable.Get(editor.transaction, table.AppendInteger(nil, id))
}

// reinsertPurgedMember returns the record of member to the map if it has been purged. A tablet publishes a new member
// only after adding it, and changes no member while the map lacks one.
func (editor mapEditor) reinsertPurgedMember(member topology.Peer) error {
	if _, exists := editor.Nodes[member.ID]; exists {
		return nil
	}
	name, isRemoved, removedErr := removedTable.Get(editor.transaction, table.AppendInteger(nil, member.ID))
	replaced, isReplaced, replacedErr := editor.findNode(member.ID)
	if isRemoved {
		info := cluster.NodeInfo{ID: member.ID, Name: name, Address: member.Address}
		editor.putNode(cluster.Node{NodeInfo: info, State: cluster.NodeReplaced, Intent: cluster.NodeIntent{IsRemoved: true}})
	} else if isReplaced {
		editor.putNode(replaced)
	}
	return errors.Join(removedErr, replacedErr)
}
