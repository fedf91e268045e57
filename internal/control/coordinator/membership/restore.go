package membership

import (
	"cmp"
	"context"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/keyring"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/access"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

const (
	// FinishRestore writes the map of a restored cluster, which thereby starts to serve.
	FinishRestore tablet.Method[RestoredMap, metadata.Empty] = "coordinator.FinishRestore"
	// ReleaseQuarantine lets garbage collection reclaim what the restored metadata does not list, and requests one.
	ReleaseQuarantine tablet.Method[ReleaseRequest, metadata.Empty] = "coordinator.ReleaseQuarantine"
)

// ReleaseRequest is zero if no object is unreadable, or if the administrator abandons those objects.
type ReleaseRequest struct {
	// HasSeenNoQuarantine makes the root refuse, because the caller has not checked a quarantine that has begun since.
	HasSeenNoQuarantine  bool
	HasUnreadableObjects bool
	// CheckedNodes are the unsurveyed nodes on which the caller has found no quarantined file.
	CheckedNodes []topology.NodeID
}

// RestoredMap is the map of a backup with new tablets, and the nodes that the restore has reached.
type RestoredMap struct {
	Map          cluster.Delta
	ReachedNodes []cluster.NodeInfo
	// Ring replaces that of the backup, if Map.Config.Restrictions has a later activation of a master key.
	Ring *keyring.Ring `cbor:",omitempty"`
}

// ParseRemovedNodeRecord returns the ID in a record of the root tablet that marks a node as removed.
func ParseRemovedNodeRecord(record tablet.Record) (id topology.NodeID, isRemovedNode bool) {
	if !removedTable.HasKey(record.Key) {
		return 0, false
	}
	return topology.NodeID(table.GetFinalInteger(record.Key)), true
}

func finishRestore(
	ctx context.Context, leader *tablet.Leader, id tablet.RequestID, request RestoredMap,
) (metadata.Empty, error) {
	if err := leader.CheckRestoreEpoch(uint32(new(cluster.Map).ApplyDelta(request.Map).Restore.Epoch)); err != nil {
		return metadata.Empty{}, err
	}
	return tablet.Update(ctx, leader, id, mapstore.LockKey, func(
		transaction *tablet.Transaction,
	) (metadata.Empty, error) {
		if _, exists, err := mapstore.ReadConfig(transaction); exists || err != nil {
			return metadata.Empty{}, cmp.Or(err, errkind.Conflict.Errorf("the cluster is already initialized"))
		}
		return metadata.Empty{}, mapstore.ApplyEdit(new(cluster.Map).ApplyDelta(request.Map), transaction, func(
			editor mapstore.Editor,
		) error {
			if err := access.RepeatRestrictions(transaction, editor.Restrictions, request.Ring); err != nil {
				return err
			}
			return putRestoredMap(editor, request.ReachedNodes)
		})
	})
}

// refuseInterruptedRestore fails in a root that a restore has created and not finished. Its tablets lack records.
func refuseInterruptedRestore(leader *tablet.Leader, reader tablet.Reader) error {
	_, exists, err := mapstore.ReadConfig(reader)
	if err == nil && !exists && leader.GetRestoreEpoch() > 0 {
		return errkind.Conflict.Errorf("a restore of the metadata has not finished: if it was interrupted, empty " +
			"the metadata servers and restore again")
	}
	return err
}

// putRestoredMap counts every node as down, and then registers reachedNodes. Rows that the backup lists may have
// been punched since, so it clears the incarnations, which gives each node a new epoch when it answers.
func putRestoredMap(editor mapstore.Editor, reachedNodes []cluster.NodeInfo) error {
	restored := editor.Config
	if restored.RecordsRollbacks() {
		restored.Rollbacks = append(slices.Clip(restored.Rollbacks),
			cluster.Rollback{BackupTime: restored.Restore.BackupTime, RestoredAt: editor.Transaction.GetTime()})
	}
	editor.PutConfig(restored)
	for _, entry := range editor.Tablets {
		editor.PutTablet(entry)
	}
	for id, node := range editor.Nodes {
		if node.State == cluster.NodeUp {
			node.State, node.DownReason = cluster.NodeDown, cluster.NoAnswer
		}
		node.Incarnation, node.OutageDuration = 0, 0
		node.IsAbsentSinceRestore = true
		editor.Nodes[id] = node
		editor.PutNode(node)
	}
	holders := mapstore.IndexNameHolders(editor.Map)
	for _, info := range reachedNodes {
		if refuseRemovedNode(editor, info.ID) != nil {
			continue
		}
		if err := ClaimName(editor, holders, info); err != nil {
			return err
		}
		// A node without the storage role does not list the shard files that its disk may hold.
		if info.HasRole(config.RoleStorage) {
			surveyed := holders[info.Name]
			surveyed.SurveyedEpoch = editor.Restore.Epoch
			editor.PutNode(surveyed)
		}
	}
	return nil
}

func releaseQuarantine(editor mapstore.Editor, request ReleaseRequest) error {
	if !editor.Restore.HasQuarantine || request.HasSeenNoQuarantine {
		return errkind.Conflict.Errorf("no shard is quarantined")
	}
	for _, node := range editor.ListNodes(editor.Restore.IsUnsurveyed) {
		if request.HasUnreadableObjects && !slices.Contains(request.CheckedNodes, node.ID) {
			return errkind.Conflict.Errorf("node %s has registered during the checks of the release: repeat the "+
				"command", node.Name)
		}
	}
	next := editor.Config
	next.Restore.AwaitsUnsurveyedNodes = request.HasUnreadableObjects
	next.Restore.HasQuarantine, next.Restore.HasLostMoves, next.Restore.QuarantinedBytes = false, false, 0
	next.RequestCollection(editor.Transaction.GetTime())
	editor.PutConfig(next)
	return nil
}

// Methods of every node that serve a restore.
const (
	// AnnounceNode tells a seed about a storage node that the root has stopped probing. A backup may not list that
	// node.
	AnnounceNode rpc.Method[topology.Peer, metadata.Empty] = "restore.AnnounceNode"
	// InspectNode fails if the node's disk does.
	InspectNode rpc.Method[metadata.Empty, RestoreState] = "restore.InspectNode"
	// BeginRestore records the epoch on the node's disk. It fails unless the epoch is new to the node, and the node has
	// no replica.
	BeginRestore rpc.Method[volumemeta.RestoreEpoch, metadata.Empty] = "restore.Begin"
)

// ErrEpochBegun means that an earlier BeginRestore has claimed the metadata server for the same epoch, and has written
// no replica yet.
const ErrEpochBegun errkind.Kind = "restore epoch begun"

// AnnouncementPeriod is the time within which running seeds have heard of every running storage node that can reach one
// of them.
const AnnouncementPeriod = 8 * time.Second

// RestoreOutageTimeout is how long a restore that has claimed the metadata servers waits for a node or a tablet. It
// covers a reboot.
const RestoreOutageTimeout = 10 * time.Minute

// RestoreState is what a restore needs to know about a node.
type RestoreState struct {
	Info          cluster.NodeInfo
	Disk          liveness.DiskIdentity
	HasShardBytes bool
	// MayBeUnmounted means that an upgrade has found the shard directory empty, so its listing proves nothing.
	MayBeUnmounted bool
	Uptime         time.Duration
	// Protection is zero if the node stores none.
	Protection cluster.ProtectionRecord
	// RootMembership is the newest that the node has seen.
	RootMembership tablet.Membership
	// Epoch is the latest one that a restore has begun on the node.
	Epoch volumemeta.RestoreEpoch
	// Refusal is the error with which BeginRestore would fail, or nil.
	Refusal        *errkind.Encoded
	AnnouncedNodes []topology.Peer
}
