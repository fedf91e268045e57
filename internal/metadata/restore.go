package metadata

import (
	"context"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/tablet"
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
	if volume, isVolume, err := volumeTable.ParseRecord(record); err != nil {
		return record, err
	} else if isVolume {
		return restoreVolume(volume.Record, epoch, survey)
	}
	if row, isRow, err := parseListedRow(record); err != nil {
		return record, err
	} else if isRow {
		isLost, err := survey.IsRowLost(parseVolumeKey(row.Key), getRowBlocks(row), row.Record.UsedSlots)
		if record.Key = liveTable.NewKey(row.Key); isLost {
			record.Key = lostTable.NewKey(row.Key)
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
		return tablet.Record{}, errkind.Invalid.Errorf("volume %s with shard count %d exceeds the numbers that precede restore epoch %d", volume.ID, volume.ShardCount, epoch)
	}
	volume.IsSealed, volume.Operation, volume.Suspended, volume.ShardCount = true, nil, nil, epoch.getFirstNumber()
	// The survey may find files from which those blocks decode.
	volume.UndecodableBlocks = nil
	survey.UpdateVolume(&volume)
	for _, entry := range volume.ListAllShards() {
		volume.UpdateShard(entry.Number, func(restored *Shard) { restored.AuditedEpoch, restored.IsTrimmed = 0, false })
	}
	return tablet.Record{Key: volumeTable.NewKey(newVolumeKey(volume.ID)), Value: codec.Encode(volume)}, nil
}

// ParseVolumeRecord returns false for a record of another table.
func ParseVolumeRecord(record tablet.Record) (Volume, bool, error) {
	row, isVolume, err := volumeTable.ParseRecord(record)
	return row.Record, isVolume, err
}

// ParseBucketRecord returns false for a record of another table.
func ParseBucketRecord(record tablet.Record) (Bucket, bool, error) {
	row, isBucket, err := bucketTable.ParseRecord(record)
	return row.Record, isBucket, err
}

// RestoreRecords is a method of any tablet, which a server accepts only during a restore.
const RestoreRecords tablet.Method[RestoreBatch, Empty] = "metadata.RestoreRecords"

// RestoreBatch holds records to store as they are, and buckets. The root's snapshot is the latest of a backup, so its
// buckets replace the markers of the other tablets. A deletion that was in progress is cancelled.
type RestoreBatch struct {
	// Epoch keeps a restore that was suspended from writing into the tablets of a later one.
	Epoch   RestoreEpoch
	Records []tablet.Record
	Buckets []Bucket
	// RecoveredRow follows all Records of its tablet. The first row of a volume that the backup lacks comes with RecoveredVolume.
	RecoveredRow    *RecoveredRow `cbor:",omitempty"`
	RecoveredVolume *Volume       `cbor:",omitempty"`
}

func restoreBatch(transaction *tablet.Transaction, id tablet.ID, batch RestoreBatch) error {
	for _, record := range batch.Records {
		transaction.Put(record.Key, record.Value)
	}
	// The backup may be of records format 1, and a scan of the empty tablet may have finished.
	RestartMemberIndex(transaction)
	resetRecount(transaction)
	for _, bucket := range batch.Buckets {
		if id == RootTablet {
			RestoreBucket(transaction, bucket)
			continue
		}
		// Only a bucket that was created during the backup lacks a marker, and none of its keys has moved.
		stored, _, err := markerTable.Get(transaction, bucket.ID[:])
		if err != nil {
			return err
		}
		restored := marker{DeletionEpoch: bucket.DeletionEpoch, Excluded: stored.Excluded}
		restored.installConfiguration(transaction, MarkerRequest{Bucket: bucket.ID, Configuration: bucket.Configuration, ConfigurationEpoch: bucket.ConfigurationEpoch})
		markerTable.Put(transaction, bucket.ID[:], restored)
	}
	if batch.RecoveredVolume != nil {
		if err := putRecoveredVolume(transaction, *batch.RecoveredVolume); err != nil {
			return err
		}
	}
	if batch.RecoveredRow == nil {
		return nil
	}
	return putRecoveredRow(transaction, *batch.RecoveredRow)
}

func handleRestore(host *tablet.Host) {
	RestoreRecords.Handle(host, func(ctx context.Context, leader *tablet.Leader, id tablet.RequestID, batch RestoreBatch) (Empty, error) {
		if err := leader.CheckRestoreEpoch(uint32(batch.Epoch)); err != nil {
			return Empty{}, err
		}
		// A large batch can be slow to arrive, and a node accepts it only during a restore.
		return tablet.Update(tablet.WithoutDeadline(ctx), leader, id, "", func(transaction *tablet.Transaction) (Empty, error) {
			return Empty{}, restoreBatch(transaction, leader.GetID(), batch)
		})
	})
}

// CheckExtentLost is IsExtentLost on the leader of the extent's tablet.
const CheckExtentLost tablet.Method[Extent, bool] = "metadata.CheckExtentLost"

// IsExtentLost reports whether a restore has found the extent's row to be undecodable.
func IsExtentLost(reader tablet.Reader, extent Extent) (bool, error) {
	version, err := lostTable.GetVersion(reader, getRowKey(extent))
	return version != 0, err
}
