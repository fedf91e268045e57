package nodeadmin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/adminconn"
	"restripe/internal/admin/describe"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/control/reporting"
)

// maxIntentAttempts bounds the repetitions of a check that other administrators keep outdating.
const maxIntentAttempts = 20

const (
	removalNoticeTimeout = 30 * time.Second
	revocationTimeout    = 10 * time.Second
)

// NodeReport describes some nodes and what they hold.
type NodeReport struct {
	Nodes []NodeEntry `json:"nodes"`
	// Drain holds the volumes that have yet to leave any draining node of the cluster.
	Drain         Backlog `json:"drain"`
	IsRebalancing bool    `json:"rebalancing"`
}

// NodeEntry is one node of a NodeReport.
type NodeEntry struct {
	statusadmin.NodeStatus
	// ShardCount includes the shards that are being built or retired. StoredBytes does not.
	ShardCount   int   `json:"shard_count"`
	StoredBytes  int64 `json:"stored_bytes"`
	ReplicaCount int   `json:"replica_count"`
}

// IsEmpty reports whether no volume and no tablet names the node.
func (entry NodeEntry) IsEmpty() bool { return entry.ShardCount == 0 && entry.ReplicaCount == 0 }

// Backlog counts the volumes that await some work, and names some of those that are blocked.
type Backlog struct {
	VolumeCount int                       `json:"volume_count"`
	Blocked     []reporting.BlockedVolume `json:"blocked"`
	WaitReason  string                    `json:"wait_reason,omitempty"`
}

func newBacklog(backlog reporting.Backlog) Backlog {
	return Backlog{backlog.VolumeCount, append([]reporting.BlockedVolume{}, backlog.Blocked...), backlog.WaitReason}
}

// selection is some nodes under the latest map.
type selection struct {
	*cluster.Map
	nodes []cluster.Node
}

func (client *Client) selectNodes(ctx context.Context, selector cluster.NodeSelector) (selected selection, err error) {
	if selected.Map, err = client.Cluster.SyncMap(ctx); err == nil {
		selected.nodes, err = selected.SelectNodes(selector)
	}
	return selected, err
}

func (selected selection) listIDs() []topology.NodeID { return cluster.ListNodeIDs(selected.nodes) }

// updateMap returns the same nodes under a later map. One that has left the map keeps its record.
func (selected selection) updateMap(clusterMap *cluster.Map) selection {
	nodes := slices.Clone(selected.nodes)
	for index, node := range nodes {
		if latest, exists := clusterMap.Nodes[node.ID]; exists {
			nodes[index] = latest
		}
	}
	return selection{clusterMap, nodes}
}

// ListNodes describes the selected nodes.
func (client *Client) ListNodes(ctx context.Context, selector cluster.NodeSelector) (*NodeReport, error) {
	selected, err := client.selectNodes(ctx, selector)
	if err != nil {
		return nil, err
	}
	usage, err := reporting.CollectNodeUsage(ctx, client.Cluster, selected.Map)
	return newNodeReport(selected, usage), err
}

func newNodeReport(selected selection, usage reporting.UsageReport) *NodeReport {
	report, replicaCounts := &NodeReport{
		Drain: newBacklog(usage.Drain), IsRebalancing: selected.Rebalance.IsRunning(),
	}, selected.CountReplicas()
	for _, node := range selected.nodes {
		held := usage.Nodes[node.ID]
		report.Nodes = append(report.Nodes, NodeEntry{
			statusadmin.NewNodeStatus(node), held.ShardCount, held.StoredBytes, replicaCounts[uint64(node.ID)],
		})
	}
	return report
}

// intentChange describes a change to each of some nodes. Any field may be zero.
type intentChange struct {
	// check is atomic with the change.
	check func(selection) error
	// isOmitted runs after check, and selects the nodes that stay unchanged.
	isOmitted           func(cluster.Node) bool
	apply               func(*cluster.Node)
	maintenanceDuration time.Duration
}

func (client *Client) changeIntents(
	ctx context.Context, selector cluster.NodeSelector, change intentChange,
) (err error) {
	for range maxIntentAttempts {
		if err = client.tryChangeIntents(ctx, selector, change); !errors.Is(err, membership.ErrIntentsChanged) {
			break
		}
	}
	return err
}

func (client *Client) tryChangeIntents(ctx context.Context, selector cluster.NodeSelector, change intentChange) error {
	selected, err := client.selectNodes(ctx, selector)
	if err == nil && change.check != nil {
		err = change.check(selected)
	}
	if err != nil {
		return err
	}
	request := membership.IntentRequest{
		Expected: map[topology.NodeID]cluster.NodeIntent{}, Next: map[topology.NodeID]cluster.NodeIntent{},
		MaintenanceDuration: change.maintenanceDuration,
	}
	for id, node := range selected.Nodes {
		if node.Intent != (cluster.NodeIntent{}) {
			request.Expected[id] = node.Intent
		}
	}
	for _, node := range selected.nodes {
		if change.isOmitted != nil && change.isOmitted(node) {
			continue
		}
		if change.apply != nil {
			change.apply(&node)
		}
		request.Next[node.ID] = node.Intent
	}
	_, err = adminconn.CallRoot(ctx, client.Conn, membership.SetIntents, request)
	return err
}

// RemoveNodes removes nodes for good, and revokes their certificates.
// Each must be drained or, with areDead, down. The shards of dead nodes are then
// rebuilt at once, so they are refused if some volume cannot be decoded without them and the unresponsive nodes. Unless
// allowsOtherCohorts is set, they are also refused if their cohort would become too small.
func (client *Client) RemoveNodes(
	ctx context.Context, selector cluster.NodeSelector, areDead, allowsOtherCohorts bool,
) error {
	check := func(selected selection) error {
		selected, unresponsive, err := client.probeSelection(ctx, selected)
		if err != nil {
			return err
		}
		usage, err := reporting.CollectNodeUsage(ctx, client.Cluster, selected.Map)
		if err != nil {
			return err
		}
		for _, node := range newNodeReport(selected, usage).Nodes {
			isUp := node.State == cluster.NodeUp.String()
			switch {
			case node.IsEmpty() && (node.IsDraining || !isUp), areDead && !isUp:
			case areDead:
				return errkind.Conflict.Errorf("node %s is up: drain it, or stop it first", node.Name)
			case node.IsEmpty():
				return errkind.Conflict.Errorf("node %s may get new data at any moment: drain it first", node.Name)
			default:
				return errkind.Conflict.Errorf("node %s holds %s and %s: drain it, or pass --dead if it will never "+
					"return",
					node.Name, english.Plural(node.ShardCount, "shard", ""), english.Plural(node.ReplicaCount,
						"tablet replica", ""))
			}
		}
		if deficits := listCohortDeficits(selected); len(deficits) > 0 && !allowsOtherCohorts {
			return errkind.Conflict.Errorf("the removal is refused: %s",
				deficits[0].describeRefusal(sharingConsequence))
		}
		stopped := slices.Concat(selected.listIDs(), unresponsive,
			cluster.ListNodeIDs(selected.ListNodes(cluster.Node.IsInMaintenance)))
		reasons, err := client.fetchGatewayRefusals(ctx, selected.PreviewNodes(stopped, markStopped), selected.nodes)
		if err != nil {
			return err
		}
		if len(reasons) > 0 {
			return errkind.Conflict.Errorf("the removal is refused: %s", describe.JoinReasons(reasons))
		}
		if err := client.RefuseSharedCertificates(ctx, selected.PreviewUnresponsiveNodes(unresponsive),
			selected.nodes); err != nil {
			return err
		}
		preview, err := reporting.CollectPreviews(ctx, client.Cluster, selected.Map,
			reporting.PreviewRequest{Nodes: selected.listIDs(), AlsoStopped: unresponsive})
		if err == nil && preview.Refusals.VolumeCount > 0 {
			err = errkind.Conflict.Errorf("without these nodes, %s",
				describeRefusals(preview.Refusals, "cannot be decoded"))
		}
		probed := selected.PreviewUnresponsiveNodes(unresponsive)
		if reasons := listToleranceRefusals(probed,
			probed.PreviewNodes(selected.listIDs(), cluster.NewDrainChange(false))); err == nil && len(reasons) > 0 {
			err = errkind.Conflict.Errorf("the removal is refused: %s", describe.JoinReasons(reasons))
		}
		return err
	}
	gateways := map[topology.NodeID]cluster.Node{}
	err := client.changeIntents(ctx, selector, intentChange{check: check, apply: func(node *cluster.Node) {
		node.Intent = (cluster.NodeIntent{IsRemoved: true})
		if isUpGateway(*node) {
			gateways[node.ID] = *node
		}
	}})
	if err != nil {
		return err
	}
	for _, node := range gateways {
		err = errors.Join(err, client.notifyRemovedGateway(ctx, node))
	}
	if err == nil {
		// The removal stands without these confirmations, because the root keeps sending the revocation.
		ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
		defer cancel()
		if err := client.WaitForRevocations(ctx); err != nil {
			slog.Warn("not all nodes have confirmed the revocation of the removed nodes' certificates", "error", err)
		}
	}
	return err
}

// notifyRemovedGateway returns once node refuses requests, because it has the map with its removal or has exited.
func (client *Client) notifyRemovedGateway(ctx context.Context, node cluster.Node) error {
	ctx, cancel := context.WithTimeout(ctx, removalNoticeTimeout)
	defer cancel()
	return client.WaitUntil(ctx, func() (string, error) {
		_, err := liveness.ProbeNode.Call(ctx, client.Cluster.RPC, node.GetPeer(),
			liveness.ProbeRequest{MustSyncMap: true})
		if err == nil || errors.Is(err, syscall.ECONNREFUSED) {
			return "", nil
		}
		return fmt.Sprintf("node %s is removed, but its gateway may serve until you stop it (%v)", node.Name, err), nil
	})
}

// describeRefusals gives the reason of the first volume only, as the others usually share it.
func describeRefusals(refusals reporting.Backlog, predicate string) string {
	return fmt.Sprintf("%s %s (volume %s: %s)", english.Plural(refusals.VolumeCount, "volume", ""), predicate,
		refusals.Blocked[0].Volume, refusals.Blocked[0].Reason)
}
