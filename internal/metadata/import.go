package metadata

import (
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// The functions in this file serve tablet.ImportRecords.

// ImportObject writes the records that CommitObject would. It sets request.VolumeCreatedAt itself.
func ImportObject(transaction *tablet.Transaction, request CommitObjectRequest) error {
	if request.Extent != nil {
		volume, err := volumemeta.ReadVolume(transaction, request.Extent.Volume)
		if err != nil {
			return err
		}
		request.VolumeCreatedAt = volume.CreatedAt
	}
	_, err := commitObject(transaction, request)
	return err
}

// ImportUsage counts rowCount rows of rowLength bytes in a volume, but lists none as live. The controller plans and
// runs every step of such a volume, and no step needs shard data.
func ImportUsage(transaction *tablet.Transaction, volume *volumemeta.Volume, rowLength, rowCount int64) {
	row := volumemeta.NewRowRecord(volume, shard.Extent{Length: rowLength})
	volumemeta.AddCounter(transaction, volume.ID, volumemeta.LogicalBytesIndex, rowCount*rowLength)
	volumemeta.AddCounter(transaction, volume.ID, row.UsedSlots, rowCount*row.ChunkBlocks)
}
