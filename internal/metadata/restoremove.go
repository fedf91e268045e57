package metadata

import (
	"bytes"

	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// ListedRow is an entry of a volume's live or lost list.
type ListedRow struct {
	Volume shard.VolumeID
	Blocks shard.Range
	IsLost bool
}

// ParseRowRecord returns false for a record of another table.
func ParseRowRecord(record tablet.Record) (ListedRow, bool, error) {
	row, isRow, err := parseListedRow(record)
	if !isRow || err != nil {
		return ListedRow{}, isRow, err
	}
	return ListedRow{Volume: parseVolumeKey(row.Key), Blocks: getRowBlocks(row), IsLost: lostTable.HasKey(record.Key)}, true, nil
}

func parseListedRow(record tablet.Record) (table.Row[rowRecord], bool, error) {
	if lostTable.HasKey(record.Key) {
		return lostTable.ParseRecord(record)
	}
	return liveTable.ParseRecord(record)
}

// ParseExtentRecord returns false for an old copy, and for a record of another table. It sets Key and Extent.
func ParseExtentRecord(record tablet.Record) (Member, bool, error) {
	row, isExtent, err := extentTable.ParseRecord(record)
	return Member{Key: row.Key, Extent: row.Record}, isExtent && !IsOldCopyKey(row.Key), err
}

// RecoveredRow is a row that a move wrote after a backup, and in which the restore has verified copies of extents.
type RecoveredRow struct {
	// Members are those that the backup lists at an older position.
	Members []MovedMember
	// TotalBytes sums all members of the row's index. The others are dead, so a rewrite removes them once the quarantine ends.
	TotalBytes int64
}

// NewRecoveredVolume returns the record of a packed volume that the backup does not list, as yet without profile and
// shards. It is sealed, and it has never been scrubbed. Its next shard number belongs to epoch.
func NewRecoveredVolume(id shard.VolumeID, code erasure.Code, epoch RestoreEpoch) Volume {
	return Volume{ID: id, Kind: PackedVolume, Code: code, IsSealed: true, ShardCount: epoch.getFirstNumber()}
}

func putRecoveredVolume(transaction *tablet.Transaction, volume Volume) error {
	sequence, err := GetLastVolumeSequence(transaction)
	sequenceTable.Put(transaction, nil, max(sequence, volume.ID.GetSequence()))
	volumeTable.Put(transaction, newVolumeKey(volume.ID), volume)
	return err
}

// putRecoveredRow is the counterpart of CommitMove. It keeps no old copies, because no reader exists during a restore,
// and an audit or a repair must not spend time on what is left of their rows.
func putRecoveredRow(transaction *tablet.Transaction, recovered RecoveredRow) error {
	if err := (Move{Members: recovered.Members}).checkMembers(); err != nil {
		return err
	}
	counts, sources := movedRow{ReferenceCount: len(recovered.Members), TotalBytes: recovered.TotalBytes}, rowChanges{}
	for _, member := range recovered.Members {
		current, _, err := extentTable.Get(transaction, member.Key)
		if err != nil {
			return err
		}
		if !bytes.Equal(newMemberKey(current), newMemberKey(member.Extent)) {
			return errkind.Conflict.Errorf("extent %x is not at block %d of volume %s", member.Key, member.Extent.Block, member.Extent.Volume)
		}
		if err := swapExtent(transaction, member.Key, current, member.NewExtent); err != nil {
			return err
		}
		addCounter(transaction, current.Volume, logicalBytesIndex, -current.Length)
		sources.subtractFromRow(current, current.Length, 1)
		counts.LiveBytes += current.Length
	}
	destination := recovered.Members[0].NewExtent
	// A cluster that was restored from an older backup may have revived a row that this backup lists as freed.
	freedTable.Delete(transaction, getRowKey(destination))
	putLiveRow(transaction, destination, rowRecord{ChunkBlocks: destination.Shape.ChunkBlocks, UsedSlots: destination.Shape.UsedSlots})
	storeMovedRow(transaction, destination, movedRow{}, counts)
	return sources.applyChanges(transaction)
}
