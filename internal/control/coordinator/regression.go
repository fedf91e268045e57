package coordinator

import (
	"log/slog"

	"restripe/internal/control/controller"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// Metadata that has lost a move would destroy the only copy of the moved extents as the row of a failed move, or that of a
// replaced data shard as an orphan. So the count of moved bytes goes from a tablet to the root, and from there to a storage node,
// before that node frees an old copy. A group that has a lower count than its witness has regressed, and all shard files are then quarantined.

// reportRegression lowers the accepted count of the claim's tablet, so that the same loss is reported once.
func reportRegression(editor mapEditor, claim controller.LineageClaim) error {
	key := table.AppendInteger(nil, claim.Tablet)
	head, _, err := acceptedLineageTable.Get(editor.transaction, key)
	if err != nil || head.RestoreEpoch != uint32(editor.Restore.Epoch) || !claim.Lineage.HasLostMoves(head) {
		return err
	}
	head.MovedBytes = claim.Lineage.MovedBytes
	acceptedLineageTable.Put(editor.transaction, key, head)
	editor.quarantineShardFiles(claim.Tablet)
	return nil
}

// detectRootRegression requires m.mutex. It belongs in every transaction that records a node as up, so that no volume is
// audited on the news of a witness's return. The transaction is linearized after the replies, so its count is not stale.
func (m *monitor) detectRootRegression(editor mapEditor) error {
	lineage, err := m.readRootLineage(editor.transaction)
	if err != nil {
		return err
	}
	storedBytes := lineage.MovedBytes
	for id, seen := range m.observations {
		if _, isListed := editor.Nodes[id]; isListed && seen.reply != nil && lineage.HasLostMoves(seen.reply.LineageHead) {
			lineage.MovedBytes = seen.reply.LineageHead.MovedBytes
		}
	}
	if lineage.MovedBytes > storedBytes {
		movedBytesTable.Put(editor.transaction, nil, lineage.MovedBytes)
		editor.quarantineShardFiles(m.leader.GetID())
	}
	return nil
}

func (editor mapEditor) quarantineShardFiles(regressed tablet.ID) {
	if editor.Restore.HasLostMoves {
		return
	}
	slog.Error("quarantining the shard files, because the metadata has lost committed moves", "tablet", regressed)
	next := editor.Config
	next.Restore.HasQuarantine, next.Restore.HasLostMoves = true, true
	editor.putConfig(next)
}
