package metadata

import (
	"context"

	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/tablet"
)

// RestoreRecords is a method of any tablet, which a server accepts only during a restore.
const RestoreRecords tablet.Method[RestoreBatch, Empty] = "metadata.RestoreRecords"

// RestoreBatch holds records to store as they are, and buckets. The root's snapshot is the latest of a backup, so its
// buckets replace the markers of the other tablets. A deletion that was in progress is cancelled.
type RestoreBatch struct {
	// Epoch keeps a restore that was suspended from writing into the tablets of a later one.
	Epoch   volumemeta.RestoreEpoch
	Records []tablet.Record
	Buckets []bucketmeta.Bucket
	// RecoveredRow follows all Records of its tablet. The first row of a volume that the backup lacks comes with
	// RecoveredVolume.
	RecoveredRow    *volumemeta.RecoveredRow `cbor:",omitempty"`
	RecoveredVolume *volumemeta.Volume       `cbor:",omitempty"`
}

func restoreBatch(transaction *tablet.Transaction, id tablet.ID, batch RestoreBatch) error {
	for _, record := range batch.Records {
		transaction.Put(record.Key, record.Value)
	}
	// The backup may be of records format 1, and a scan of the empty tablet may have finished.
	volumemeta.RestartMemberIndex(transaction)
	resetRecount(transaction)
	for _, bucket := range batch.Buckets {
		if id == RootTablet {
			bucketmeta.RestoreBucket(transaction, bucket)
			continue
		}
		// Only a bucket that was created during the backup lacks a marker, and none of its keys has moved.
		stored, _, err := markerTable.Get(transaction, bucket.ID[:])
		if err != nil {
			return err
		}
		restored := marker{DeletionEpoch: bucket.DeletionEpoch, Excluded: stored.Excluded, ImportState: stored.ImportState}
		err = restored.installConfiguration(
			transaction,
			MarkerRequest{Bucket: bucket.ID, Configuration: bucket.Configuration, ConfigurationEpoch: bucket.ConfigurationEpoch},
		)
		if err != nil {
			return err
		}
		markerTable.Put(transaction, bucket.ID[:], restored)
	}
	if batch.RecoveredVolume != nil {
		if err := volumemeta.PutRecoveredVolume(transaction, *batch.RecoveredVolume); err != nil {
			return err
		}
	}
	if batch.RecoveredRow == nil {
		return nil
	}
	return volumemeta.PutRecoveredRow(transaction, *batch.RecoveredRow)
}

func handleRestore(host *tablet.Host) {
	// A large batch can be slow to arrive, and a node accepts it only during a restore.
	RestoreRecords.HandleWithoutDeadline(
		host,
		func(ctx context.Context, leader *tablet.Leader, id tablet.RequestID, batch RestoreBatch) (Empty, error) {
			if err := leader.CheckRestoreEpoch(uint32(batch.Epoch)); err != nil {
				return Empty{}, err
			}
			return tablet.Update(
				ctx,
				leader,
				id,
				"",
				func(transaction *tablet.Transaction) (Empty, error) {
					return Empty{}, restoreBatch(transaction, leader.GetID(), batch)
				},
			)
		},
	)
}
