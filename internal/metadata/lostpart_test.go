package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

func TestLostPartIsNeitherListedNorCompleted(t *testing.T) {
	checkLostPart(t, func(transaction *tablet.Transaction, volume *Volume, row table.Row[rowRecord]) {
		liveTable.Delete(transaction, row.Key)
		lostTable.Put(transaction, row.Key, row.Record)
		volume.HasLostRows = true
	})
}

func TestUndecodablePartIsNeitherListedNorCompleted(t *testing.T) {
	checkLostPart(t, func(_ *tablet.Transaction, volume *Volume, row table.Row[rowRecord]) {
		volume.SetUndecodableBlocks(shard.Ranges{getRowBlocks(row)})
	})
}

// checkLostPart applies loseRow to the last row of the first of two parts.
func checkLostPart(t *testing.T, loseRow func(*tablet.Transaction, *Volume, table.Row[rowRecord])) {
	f := newFixture(t)
	upload := f.createUpload("key")
	first, second := f.uploadPart(upload, 1, minPartSize, 1), f.uploadPart(upload, 2, 1)
	volume := f.getVolumeState().Volume
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		rows, err := liveTable.List(transaction, table.Span{}, 2)
		loseRow(transaction, &volume, rows[1])
		volumeTable.Put(transaction, newVolumeKey(volume.ID), volume)
		return err
	})
	_, err := f.completeUpload(upload, first, second)
	require.ErrorIs(t, err, ErrInvalidPart)
	page, err := runView(f, listParts, ListPartsRequest{ContentAddress: upload, Limit: 1})
	require.NoError(t, err)
	require.Len(t, page.Parts, 1)
	require.Equal(t, second.Number, page.Parts[0].Number)
	require.False(t, page.IsTruncated)

	_, err = f.completeUpload(upload, f.uploadPart(upload, 1, minPartSize), second)
	require.NoError(t, err)
}
