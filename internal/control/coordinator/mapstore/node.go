package mapstore

import (
	"cmp"
	"log/slog"
	"slices"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/shard"
)

// IndexNameHolders returns the nodes that have not been replaced, by name.
func IndexNameHolders(clusterMap *cluster.Map) map[string]cluster.Node {
	holders := make(map[string]cluster.Node, len(clusterMap.Nodes))
	for _, node := range clusterMap.Nodes {
		if node.State != cluster.NodeReplaced {
			holders[node.Name] = node
		}
	}
	return holders
}

// HasStateChanged reports whether next differs from node in its state, epoch, down reason or name.
func HasStateChanged(node, next cluster.Node) bool {
	return next.State != node.State || next.Epoch != node.Epoch || next.DownReason != node.DownReason ||
		next.Name != node.Name
}

// UpdateNode relies on the rest of a node's description changing only with its state or epoch.
func (editor Editor) UpdateNode(node, next cluster.Node) {
	if HasStateChanged(node, next) {
		slog.Info("node changed", "node", next.Name, "id", next.ID, "state", next.State, "epoch", next.Epoch, "reason",
			next.DownReason)
	} else if next.FreeBytes == node.FreeBytes && next.RepairFreeBytes == node.RepairFreeBytes &&
		!hasMetadataSpaceChanged(node.NodeInfo, next.NodeInfo) &&
		next.OutageDuration == node.OutageDuration && next.HasSameCertificate(node.NodeInfo) &&
		next.Mounts.Directory == node.Mounts.Directory && next.Machine == node.Machine {
		return
	}
	editor.RevokeReplacedCertificate(node, next.NodeInfo)
	next.KeepOwnCertificate(node)
	editor.PutNode(next)
}

// RevokeReplacedCertificate revokes the own certificate of former if next has the same name and a certificate with
// other roles. deploy issues that one, but cannot reach the cluster. Nothing is revoked if the certificate of next has
// another name or may be a third node's own, or if a third node runs with the replaced one, as after an exchange of
// disks or a copy of the wrong file.
func (editor Editor) RevokeReplacedCertificate(former cluster.Node, next cluster.NodeInfo) {
	replaced := former.GetOwnCertificate()
	if replaced == nil || next.CertificateSerial == replaced.Serial || next.CertificateSerial == "" ||
		next.Name != former.Name || next.HasForeignCertificate() ||
		slices.Equal(replaced.Roles, next.ListCertificateRoles()) {
		return
	}
	for _, nodes := range []map[topology.NodeID]cluster.Node{editor.Nodes, editor.changes.nodes} {
		for id, other := range nodes {
			mayOwnNext := other.CertificateSerial == next.CertificateSerial && !other.HasForeignCertificate()
			if (mayOwnNext || other.CertificateSerial == replaced.Serial) && id != former.ID && id != next.ID &&
				other.State != cluster.NodeReplaced {
				return
			}
		}
	}
	changed := editor.changes.config
	// A late report of the replaced certificate must not revoke its successor.
	if slices.Contains(changed.RevokedSerials.ListSerials(), next.CertificateSerial) {
		return
	}
	changed.RevokedSerials = changed.RevokedSerials.AddSerials(replaced.Serial)
	editor.PutConfig(changed)
}

// recordGatewayDepartures ends every edit.
func recordGatewayDepartures(editor Editor) {
	next := editor.changes.config
	for id, node := range editor.changes.nodes {
		former := editor.Nodes[id]
		if next.FormatVersion >= release.Level5 && former.HasRole(config.RoleGateway) &&
			former.State != cluster.NodeReplaced && node.State == cluster.NodeReplaced {
			next.GatewayLeftAt = editor.Transaction.GetTime()
			editor.PutConfig(next)
			return
		}
	}
}

// spaceChangeFraction is the relative change of free space that is worth a new map version.
const spaceChangeFraction = 8

// ApplyInfo returns the record of a node that has answered with info.
func ApplyInfo(node cluster.Node, info cluster.NodeInfo, level release.Level) cluster.Node {
	switch {
	// A node that was never listed has epoch 0. The record of a replaced one may lack its description.
	case node.Epoch == 0 || node.State == cluster.NodeReplaced || node.Incarnation != info.Incarnation ||
		node.DiskFailureCount != info.DiskFailureCount:
		node.Epoch++
	case node.State != cluster.NodeUp:
		node.ReturnCount++
	case !hasAnySpaceChanged(node.NodeInfo, info) && node.HasSameCertificate(info) &&
		node.Mounts.Directory == info.Mounts.Directory && node.Machine == info.Machine:
		return node
	}
	node.State, node.DownReason, node.OutageDuration, node.HasWorkingDisk = cluster.NodeUp, 0, 0, false
	node.HasLostStorageRole = (node.HasLostStorageRole || node.HasRole(config.RoleStorage)) &&
		!info.HasRole(config.RoleStorage) && !node.Intent.IsDraining
	// Only ClaimName changes a name, so that no two nodes have the same.
	info.Name = cmp.Or(node.Name, info.Name)
	info.ConfirmedLabels = selectConfirmedLabels(node, info, level)
	node.SetInfo(info)
	return node
}

// selectConfirmedLabels limits the stored labels of a node whose file agrees with its record. Either the file or those
// labels are then outdated. Only a rack conflict, which needs release.Level5, is safe in both cases.
func selectConfirmedLabels(node cluster.Node, info cluster.NodeInfo, level release.Level) cluster.NodeLabels {
	switch {
	case node.GetLabels() != info.GetLabels():
		return info.ConfirmedLabels
	case level >= release.Level5 && node.IsAbsentSinceRestore && info.ConfirmedLabels.Rack != "":
		return cluster.NodeLabels{Rack: info.ConfirmedLabels.Rack, Cohort: node.Cohort}
	default:
		return cluster.NodeLabels{}
	}
}

func hasAnySpaceChanged(recorded, actual cluster.NodeInfo) bool {
	for use := range shard.SpaceUseCount {
		if hasSpaceChanged(recorded.GetFreeBytes(use), actual.GetFreeBytes(use)) {
			return true
		}
	}
	return hasMetadataSpaceChanged(recorded, actual) || recorded.BuildRates.IsFarFrom(actual.BuildRates)
}

func hasMetadataSpaceChanged(recorded, actual cluster.NodeInfo) bool {
	// The offset keeps changes of up to 1 MiB out of the map.
	const offsetBytes = spaceChangeFraction << 20
	return recorded.MetadataSpace != actual.MetadataSpace ||
		hasSpaceChanged(recorded.MetadataBytes+offsetBytes, actual.MetadataBytes+offsetBytes) ||
		hasSpaceChanged(recorded.MetadataCapacityBytes+offsetBytes, actual.MetadataCapacityBytes+offsetBytes)
}

func hasSpaceChanged(recorded, actual int64) bool {
	return max(recorded-actual, actual-recorded) > recorded/spaceChangeFraction
}

// ResumeQuarantineIfUnsurveyed belongs in the transaction that registers or updates node, whose disk has joined before,
// so that no sweep precedes it.
func (editor Editor) ResumeQuarantineIfUnsurveyed(node cluster.Node) {
	// The release has checked only the nodes that the map listed as unsurveyed storage nodes.
	isChecked := editor.Restore.IsUnsurveyed(editor.Nodes[node.ID])
	if restore := editor.Restore; restore.AwaitsUnsurveyedNodes && !restore.HasQuarantine && !isChecked &&
		restore.IsUnsurveyed(node) {
		slog.Warn("resuming the quarantine, because the restore has not seen the shard files of a node", "node",
			node.Name)
		next := editor.Config
		next.Restore.HasQuarantine = true
		editor.PutConfig(next)
	}
}
