package membership

import (
	"context"
	"log/slog"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

const intentCheckInterval = 500 * time.Millisecond

// removedTable holds the name of each removed node, by node ID. It is not part of the map.
const removedTable table.Table[string] = 'X'

// ErrNodeRemoved refuses the registration of a node that an administrator has removed.
const ErrNodeRemoved errkind.Kind = "node removed"

// ErrIntentsChanged means that a check has been outdated by another administrator's change, and must be repeated.
const ErrIntentsChanged errkind.Kind = "node intents changed"

// SetIntents changes what administrators ask of nodes.
const SetIntents tablet.Method[IntentRequest, metadata.Empty] = "coordinator.SetIntents"

// IntentRequest gives nodes the intents in Next, provided that Expected still holds every intent that is not zero.
// Two administrators therefore cannot both act on checks that overlook each other.
type IntentRequest struct {
	Expected, Next map[topology.NodeID]cluster.NodeIntent
	// MaintenanceDuration, if positive, sets the expiry of each of Next by the cluster time.
	MaintenanceDuration time.Duration
}

// ApplyIntents is the edit of SetIntents.
func ApplyIntents(editor mapstore.Editor, request IntentRequest) error {
	for id, node := range editor.Nodes {
		if node.Intent != request.Expected[id] {
			return ErrIntentsChanged.Errorf("the state of node %s has changed since the check", node.Name)
		}
	}
	next := editor.PreviewNodes(nil, nil)
	for id, intent := range request.Next {
		node, exists := editor.Nodes[id]
		if !exists || node.Intent.IsRemoved {
			return errkind.NotFound.Errorf("node %s does not exist", id)
		}
		if intent.IsRemoved {
			if err := editor.Restore.RefuseRemoval(node); err != nil {
				return err
			}
			node.State = cluster.NodeReplaced
			if node.IsPlannedOutage() {
				node.DownReason = 0
			}
			removedTable.Put(editor.Transaction, table.AppendInteger(nil, id), node.Name)
		}
		if request.MaintenanceDuration > 0 {
			intent.MaintenanceExpiry = editor.Transaction.GetTime().Add(
				request.MaintenanceDuration).Add(time.Second - 1).Unix()
		}
		node.Intent = intent
		editor.PutNode(node)
		next.Nodes[id] = node
	}
	revokeRemovedNodes(editor, next, request.Next)
	// A policy or a rack may have changed since the administrator's check.
	return reconfig.CheckRequiredDomains(next, editor.Map)
}

// refuseRemovedNode returns ErrNodeRemoved if the node id has been removed.
func refuseRemovedNode(editor mapstore.Editor, id topology.NodeID) error {
	name, isRemoved, err := removedTable.Get(editor.Transaction, table.AppendInteger(nil, id))
	if isRemoved {
		return ErrNodeRemoved.Errorf("node %s has been removed from the cluster: empty its directory to join as a "+
			"new node", name)
	}
	return err
}

func (r *Registrar) expireMaintenance(ctx context.Context, clusterMap *cluster.Map) error {
	isExpired := func(node cluster.Node) bool {
		return node.IsInMaintenance() && node.Intent.MaintenanceExpiry <= r.root.GetTime().Unix()
	}
	if len(clusterMap.ListNodes(isExpired)) == 0 {
		return nil
	}
	return r.root.EditMap(ctx, func(editor mapstore.Editor) error {
		for _, node := range editor.ListNodes(isExpired) {
			slog.Info("maintenance expired", "node", node.Name)
			node.Intent.MaintenanceExpiry = 0
			editor.PutNode(node)
		}
		return nil
	})
}
