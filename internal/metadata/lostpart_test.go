package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

func TestLostPartIsNeitherListedNorCompleted(t *testing.T) {
	f := newFixture(t)
	upload := f.createUpload("key")
	first, second := f.uploadPart(upload, 1, minPartSize, 1), f.uploadPart(upload, 2, 1)
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		rows, err := liveTable.List(transaction, table.Span{}, 2)
		liveTable.Delete(transaction, rows[1].Key)
		lostTable.Put(transaction, rows[1].Key, rows[1].Record)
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
