package rootlineage

import (
	"iter"
	"log/slog"

	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/fencing"
	"restripe/internal/metadata"
	"restripe/internal/storage"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// Metadata that has lost a move would destroy the only copy of the moved extents as the row of a failed move, or that
// of a replaced data shard as an orphan. So the count of moved bytes goes from a tablet to the root, and from there to
// a storage node, before that node frees an old copy. A group that has a lower count than its witness has regressed,
// and all shard files are then quarantined.

// reportRegression lowers the accepted count of the claim's tablet, so that the same loss is reported once.
func reportRegression(editor mapstore.Editor, claim fencing.LineageClaim) error {
	key := table.AppendInteger(nil, claim.Tablet)
	head, _, err := acceptedLineageTable.Get(editor.Transaction, key)
	if err != nil || head.RestoreEpoch != uint32(editor.Restore.Epoch) || !claim.Lineage.HasLostMoves(head) {
		return err
	}
	head.MovedBytes = claim.Lineage.MovedBytes
	acceptedLineageTable.Put(editor.Transaction, key, head)
	quarantineShardFiles(editor, claim.Tablet)
	return nil
}

// IsRefusedByMajority counts only those of heads that have a token.
func IsRefusedByMajority(lineage storage.Lineage, heads iter.Seq2[string, storage.Lineage]) bool {
	refusalCount, acceptanceCount := 0, 0
	for _, head := range heads {
		if !lineage.Extends(head) {
			refusalCount++
		} else if len(head.Tokens) > 0 {
			acceptanceCount++
		}
	}
	return refusalCount > acceptanceCount
}

func quarantineShardFiles(editor mapstore.Editor, regressed tablet.ID) {
	if editor.Restore.HasLostMoves {
		return
	}
	slog.Error("quarantining the shard files, because the metadata has lost committed moves", "tablet", regressed)
	next := editor.Config
	next.Restore.HasQuarantine, next.Restore.HasLostMoves = true, true
	editor.PutConfig(next)
}

// DetectRegression compares the root with the heads that nodes have reported. It belongs in every transaction that
// records a node as up, so that no volume is audited on the news of a witness's return. The transaction is linearized
// after the replies, so its count is not stale.
func (ledger *Ledger) DetectRegression(editor mapstore.Editor, heads iter.Seq[storage.Lineage]) error {
	lineage, err := ledger.ReadRootLineage(editor.Transaction)
	if err != nil {
		return err
	}
	storedBytes := lineage.MovedBytes
	for head := range heads {
		if lineage.HasLostMoves(head) {
			lineage.MovedBytes = head.MovedBytes
		}
	}
	if lineage.MovedBytes > storedBytes {
		movedBytesTable.Put(editor.Transaction, nil, lineage.MovedBytes)
		quarantineShardFiles(editor, metadata.RootTablet)
	}
	return nil
}
