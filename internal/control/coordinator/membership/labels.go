package membership

import (
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// ConfirmLabels gives each node the requested labels, provided that its configuration still has them.
const ConfirmLabels tablet.Method[map[topology.NodeID]cluster.NodeLabels, metadata.Empty] = "coordinator.ConfirmLabels"

func confirmLabels(editor mapstore.Editor, request map[topology.NodeID]cluster.NodeLabels) error {
	next := editor.Config
	for id, labels := range request {
		node, exists := editor.Nodes[id]
		if !exists {
			return errkind.NotFound.Errorf("node %s does not exist", id)
		}
		if node.UnconfirmedLabels == nil || *node.UnconfirmedLabels != labels {
			return errkind.Conflict.Errorf("node %s no longer awaits the confirmation of %s", node.Name, labels)
		}
		next.UnfreezeStricterPolicy(labels.Cohort, node)
		next.InheritVerification(labels.Cohort, node)
		node.Rack, node.Cohort, node.UnconfirmedLabels = labels.Rack, labels.Cohort, nil
		editor.PutNode(node)
	}
	confirmed := editor.PreviewMap()
	for id, labels := range request {
		if cluster.IsSameRack(editor.Nodes[id].Rack, labels.Rack) {
			continue
		}
		if err := checkConfirmedRack(confirmed, confirmed.Nodes[id]); err != nil {
			return err
		}
	}
	next.ProtectionChangeCount++
	editor.PutConfig(next)
	return nil
}
