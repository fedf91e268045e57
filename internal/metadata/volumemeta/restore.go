package volumemeta

import (
	"bytes"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// RestoreEpoch counts the restores of a cluster's metadata. It is the high byte of the volume sequence numbers
// that are issued in it, and of the numbers of the shards that are added to older volumes. No identifier
// that was issued after a backup is therefore issued again.
type RestoreEpoch uint32

const (
	restoreEpochShift = 24
	// MaxRestoreEpoch is the last epoch that fits in an identifier.
	MaxRestoreEpoch RestoreEpoch = 1<<(32-restoreEpochShift) - 1
)

func (epoch RestoreEpoch) getFirstNumber() uint32 { return uint32(epoch) << restoreEpochShift }

// IsLaterThan reports whether id was issued in an earlier epoch.
func (epoch RestoreEpoch) IsLaterThan(id shard.ID) bool {
	return max(id.Volume.GetSequence(), id.Number) < epoch.getFirstNumber()
}

// ShardSurvey knows the shard files that exist at a restore.
type ShardSurvey interface {
	// IsRowLost reports whether a row can no longer be decoded, which is normally because it was freed after the backup.
	// A tablet's live rows are passed in order, then those that an earlier restore has found lost, and then its volumes.
	IsRowLost(id shard.VolumeID, blocks shard.Range, usedSlots int) (bool, error)
	// UpdateVolume records what the survey has found in volume.
	UpdateVolume(volume *Volume)
}

// RestoreRecord returns what a restore in epoch stores for a record of an object tablet. A nil key stores nothing.
func RestoreRecord(record tablet.Record, epoch RestoreEpoch, survey ShardSurvey) (tablet.Record, error) {
	if volume, isVolume, err := VolumeTable.ParseRecord(record); err != nil {
		return record, err
	} else if isVolume {
		return restoreVolume(volume.Record, epoch, survey)
	}
	if row, isRow, err := parseListedRow(record); err != nil {
		return record, err
	} else if isRow {
		isLost, err := survey.IsRowLost(ParseVolumeKey(row.Key), GetRowBlocks(row), row.Record.UsedSlots)
		record.Key = LiveTable.NewKey(row.Key)
		if isLost {
			record.Key = LostTable.NewKey(row.Key)
		}
		return record, err
	}
	if allocationTable.HasKey(record.Key) {
		return tablet.Record{}, nil
	}
	return record, nil
}

// restoreVolume seals the volume, because its cursor has advanced since the backup. It drops the operations, because
// their shards may have been committed or deleted. Every shard has to be audited.
func restoreVolume(volume Volume, epoch RestoreEpoch, survey ShardSurvey) (tablet.Record, error) {
	if max(volume.ID.GetSequence(), volume.ShardCount) >= epoch.getFirstNumber() {
		return tablet.Record{}, errkind.Invalid.Errorf(
			"volume %s with shard count %d exceeds the numbers that precede restore epoch %d",
			volume.ID,
			volume.ShardCount,
			epoch,
		)
	}
	volume.IsSealed, volume.Operation, volume.Suspended, volume.ShardCount = true, nil, nil, epoch.getFirstNumber()
	// The survey may find files from which those blocks decode.
	volume.UndecodableBlocks = nil
	survey.UpdateVolume(&volume)
	for _, entry := range volume.ListAllShards() {
		volume.UpdateShard(entry.Number, func(restored *Shard) { restored.AuditedEpoch, restored.IsTrimmed = 0, false })
	}
	return tablet.Record{Key: VolumeTable.NewKey(NewVolumeKey(volume.ID)), Value: codec.Encode(volume)}, nil
}

// ParseVolumeRecord returns false for a record of another table.
func ParseVolumeRecord(record tablet.Record) (Volume, bool, error) {
	row, isVolume, err := VolumeTable.ParseRecord(record)
	return row.Record, isVolume, err
}

// CheckExtentLost is IsExtentLost on the leader of the extent's tablet.
const CheckExtentLost tablet.Method[shard.Extent, bool] = "metadata.CheckExtentLost"

// IsExtentLost reports whether a restore has found the extent's row to be undecodable.
func IsExtentLost(reader tablet.Reader, extent shard.Extent) (bool, error) {
	version, err := LostTable.GetVersion(reader, GetRowKey(extent))
	return version != 0, err
}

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
	return ListedRow{
		Volume: ParseVolumeKey(row.Key),
		Blocks: GetRowBlocks(row),
		IsLost: LostTable.HasKey(record.Key),
	}, true, nil
}

func parseListedRow(record tablet.Record) (table.Row[RowRecord], bool, error) {
	if LostTable.HasKey(record.Key) {
		return LostTable.ParseRecord(record)
	}
	return LiveTable.ParseRecord(record)
}

// ParseExtentRecord returns false for an old copy, and for a record of another table. It sets Key and Extent.
func ParseExtentRecord(record tablet.Record) (Member, bool, error) {
	row, isExtent, err := ExtentTable.ParseRecord(record)
	return Member{Key: row.Key, Extent: row.Record}, isExtent && !IsOldCopyKey(row.Key), err
}

// RecoveredRow is a row that a move wrote after a backup, and in which the restore has verified copies of extents.
type RecoveredRow struct {
	// Members are those that the backup lists at an older position.
	Members []MovedMember
	// TotalBytes sums all members of the row's index. The others are dead, so a rewrite removes them once the
	// quarantine ends.
	TotalBytes int64
}

// NewRecoveredVolume returns the record of a packed volume that the backup does not list, as yet without profile and
// shards. It is sealed, and it has never been scrubbed. Its next shard number belongs to epoch.
func NewRecoveredVolume(id shard.VolumeID, code erasure.Code, epoch RestoreEpoch) Volume {
	return Volume{ID: id, Kind: PackedVolume, Code: code, IsSealed: true, ShardCount: epoch.getFirstNumber()}
}

// PutRecoveredVolume stores a result of NewRecoveredVolume, whose sequence number is then never issued.
func PutRecoveredVolume(transaction *tablet.Transaction, volume Volume) error {
	sequence, err := GetLastVolumeSequence(transaction)
	SequenceTable.Put(transaction, nil, max(sequence, volume.ID.GetSequence()))
	VolumeTable.Put(transaction, NewVolumeKey(volume.ID), volume)
	return err
}

// PutRecoveredRow is the counterpart of CommitMove. It keeps no old copies, because no reader exists during a restore,
// and an audit or a repair must not spend time on what is left of their rows.
func PutRecoveredRow(transaction *tablet.Transaction, recovered RecoveredRow) error {
	if err := (Move{Members: recovered.Members}).checkMembers(); err != nil {
		return err
	}
	counts, sources := movedRow{ReferenceCount: len(recovered.Members), TotalBytes: recovered.TotalBytes}, RowChanges{}
	for _, member := range recovered.Members {
		current, _, err := ExtentTable.Get(transaction, member.Key)
		if err != nil {
			return err
		}
		if !bytes.Equal(NewMemberKey(current), NewMemberKey(member.Extent)) {
			return errkind.Conflict.Errorf(
				"extent %x is not at block %d of volume %s",
				member.Key,
				member.Extent.Block,
				member.Extent.Volume,
			)
		}
		if err := swapExtent(transaction, member.Key, current, member.NewExtent); err != nil {
			return err
		}
		AddCounter(transaction, current.Volume, LogicalBytesIndex, -current.Length)
		sources.subtractFromRow(current, current.Length, 1)
		counts.LiveBytes += current.Length
	}
	destination := recovered.Members[0].NewExtent
	// A cluster that was restored from an older backup may have revived a row that this backup lists as freed.
	FreedTable.Delete(transaction, GetRowKey(destination))
	putLiveRow(
		transaction,
		destination,
		RowRecord{ChunkBlocks: destination.Shape.ChunkBlocks, UsedSlots: destination.Shape.UsedSlots},
	)
	StoreMovedRow(transaction, destination, movedRow{}, counts)
	return sources.ApplyChanges(transaction)
}
