package membership

import (
	"cmp"
	"context"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/reporting"
	"restripe/internal/rpc"
)

// ErrUnformattedNode refuses a new node ID under the name of a listed node, whose disk may only be unmounted.
const ErrUnformattedNode errkind.Kind = "unformatted node"

// CountExpectedBytes makes a metadata server return the size of the shards that the volumes place on a node.
const CountExpectedBytes rpc.Method[topology.NodeID, int64] = "coordinator.CountExpectedBytes"

// ValidateReplacement decides whether a node with an unknown ID may replace holder, which has its name.
// holder is zero if the name is free. A gateway has nothing that an unmounted disk could hide.
func ValidateReplacement(disk liveness.DiskIdentity, holder cluster.NodeInfo) error {
	storesData := holder.HasRole(config.RoleStorage) || holder.HasRole(config.RoleMetadata)
	if disk.HasJoined || disk.IsReplacement || !storesData {
		return nil
	}
	return ErrUnformattedNode.Errorf("the cluster lists node %s with another disk than this empty one: "+
		"mount that disk, or run `restripe format` if it has been replaced", holder.Name)
}

// admitNode decides whether the node of reply may claim its name. holderReply is the latest reply of the
// node that has this name, or nil.
func admitNode(
	editor mapstore.Editor, holders map[string]cluster.Node, holderReply, reply *liveness.ProbeReply,
) error {
	node, isKnown, err := findNode(editor, reply.Info.ID)
	if err != nil {
		return err
	}
	holder := holders[reply.Info.Name]
	isHeld := holder.State == cluster.NodeUp && holder.ID != reply.Info.ID && holder.Address != reply.Info.Address
	// Otherwise two running nodes that have exchanged their names would wait for each other.
	if isKnown && holderReply != nil {
		isHeld = isHeld && holderReply.Info.Name == holder.Name
	}
	if isHeld {
		return errkind.Conflict.Errorf("the node at %s is up and already has the name %q", holder.Address, holder.Name)
	}
	if node.State == cluster.NodeReplaced && holder.ID != 0 && holder.ID != node.ID && node.Name != holder.Name {
		return errkind.Conflict.Errorf("this is the replaced disk of node %s, and another node has the name %q",
			node.Name, holder.Name)
	}
	former := holder
	if isKnown {
		former = node
	}
	if err := ValidateUncheckedMounts(reply.DiskIdentity, former.NodeInfo); err != nil {
		return err
	}
	if err := checkJoinedHost(holders, node, reply); err != nil || isKnown {
		return err
	}
	if holder.ID == 0 && !reply.HasJoined {
		if err := checkJoinedMachine(editor, holders, reply.Info); err != nil {
			return err
		}
	}
	// Only a restore forgets a node of this cluster. Any other is from an init whose volume IDs this one reuses.
	mayFollowBackup := editor.Restore.Epoch > 0 && reply.InitializationID == editor.InitializationID
	if reply.HasJoined && reply.Info.HasRole(config.RoleStorage) && !mayFollowBackup {
		return errkind.Conflict.Errorf("node %s holds shards from before the latest init: "+
			"restore the metadata, or empty its directory", reply.Info.Name)
	}
	return ValidateReplacement(reply.DiskIdentity, holder.NodeInfo)
}

// findNameHolder returns the entry of recorded in holders, which an earlier claim of the same edit may have renamed.
func findNameHolder(holders map[string]cluster.Node, recorded cluster.Node) (cluster.Node, bool) {
	if recorded.ID == 0 {
		return recorded, false
	}
	if holder := holders[recorded.Name]; holder.ID == recorded.ID {
		return holder, true
	}
	for _, holder := range holders {
		if holder.ID == recorded.ID {
			return holder, true
		}
	}
	return recorded, false
}

// ClaimName gives an admitted node its name. One that has another name exchanges the two with the holder, because no
// disk has been replaced. One without a name is a new disk, or the disk that such a one has replaced.
func ClaimName(editor mapstore.Editor, holders map[string]cluster.Node, info cluster.NodeInfo) error {
	node, isKnown, err := findNode(editor, info.ID)
	if err != nil {
		return err
	}
	holder, isHeld := holders[info.Name]
	node, hasName := findNameHolder(holders, node)
	if hasName {
		delete(holders, node.Name)
	}
	switch {
	case !isHeld || holder.ID == info.ID:
	case hasName:
		holder.Name = node.Name
		holders[holder.Name] = holder
		editor.PutNode(holder)
	case isKnown:
		editor.UpdateNode(holder, newDisplacedNode(holder))
	default:
		// The inherited rack and cohort keep an empty disk from bypassing their confirmation.
		node.Rack, node.Cohort = holder.Rack, holder.Cohort
		hadStorageRole := holder.HasLostStorageRole || holder.HasRole(config.RoleStorage)
		node.HasLostStorageRole = hadStorageRole && !holder.Intent.IsDraining
		replaced := newReplacedNode(holder)
		if editor.FormatVersion >= release.Level5 {
			replaced.FormerIntent = holder.Intent
		}
		editor.UpdateNode(holder, replaced)
		editor.RevokeReplacedCertificate(holder, info)
		if info.HasForeignCertificate() {
			node.Name, node.LastOwnCertificate = holder.Name, holder.GetOwnCertificate()
		}
	}
	node.Intent, node.FormerIntent = cmp.Or(node.Intent, node.FormerIntent), cluster.NodeIntent{}
	next := mapstore.ApplyInfo(node, info, editor.FormatVersion)
	next.Name = info.Name
	if editor.HasRackConflict(next) {
		next = mapstore.MarkRackConflict(node, next)
	}
	holders[info.Name] = next
	editor.UpdateNode(node, next)
	return nil
}

// newReplacedNode returns the record of a node whose name a new disk has taken.
func newReplacedNode(node cluster.Node) cluster.Node {
	return cluster.Node{
		NodeInfo: node.NodeInfo, State: cluster.NodeReplaced, Epoch: node.Epoch, ReturnCount: node.ReturnCount,
		HasWorkingDisk: node.Intent.IsDraining && node.DownReason != cluster.DiskFailed,
	}
}

// newDisplacedNode returns the record of a node whose predecessor has returned. No new disk has replaced its own; see
// cluster.Node.MayReturnWithDisk.
func newDisplacedNode(node cluster.Node) cluster.Node {
	displaced := newReplacedNode(node)
	displaced.Intent, displaced.HasWorkingDisk = node.Intent, node.DownReason != cluster.DiskFailed
	if !displaced.HasWorkingDisk {
		displaced.DownReason = cluster.DiskFailed
	}
	return displaced
}

func (relay *registrationRelay) countExpectedBytes(ctx context.Context, id topology.NodeID) (int64, error) {
	collectUsage := func(ctx context.Context, _ []struct{}) (reporting.UsageReport, error) {
		clusterMap, err := relay.client.SyncMap(ctx)
		if err != nil {
			return reporting.UsageReport{}, err
		}
		return reporting.CollectNodeUsage(ctx, relay.client, clusterMap)
	}
	usage, err := relay.usageRequests.SubmitRequest(ctx, struct{}{}, collectUsage)
	return usage.Nodes[id].StoredBytes, err
}
