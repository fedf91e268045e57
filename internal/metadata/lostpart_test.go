package metadata

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// The handlers of a cluster without lost nodes.
var (
	isNeverGone               = GoneExtentCheck(func(*Volume, Extent) (bool, bool) { return false, false })
	completeUpload, listParts = isNeverGone.completeUpload, isNeverGone.listParts
)

func TestPartOnGoneNodesIsNeitherListedNorCompleted(t *testing.T) {
	f := newFixture(t)
	upload, goneVolume := f.createUpload("key"), f.volume
	isGone := GoneExtentCheck(func(volume *Volume, _ Extent) (bool, bool) { return volume.ID == goneVolume, false })
	uploadAndComplete := func() error {
		return applyUpdate(f, isGone.completeUpload, CompleteUploadRequest{upload, Completion{Parts: []PartReference{f.uploadPart(upload, 1, 1)}}})
	}
	require.ErrorIs(t, uploadAndComplete(), ErrInvalidPart)
	page, err := runView(f, isGone.listParts, ListPartsRequest{ContentAddress: upload, Limit: 1})
	require.NoError(t, err)
	require.Empty(t, page.Parts)
	f.openVolume()
	require.NoError(t, uploadAndComplete())
}

func TestPartOnNodesThatMayReturnIsListedAndItsCompletionIsRetryable(t *testing.T) {
	f, areNodesLost := newFixture(t), true
	upload := f.createUpload("key")
	isGone := GoneExtentCheck(func(*Volume, Extent) (bool, bool) { return areNodesLost, areNodesLost })
	request := CompleteUploadRequest{upload, Completion{Parts: []PartReference{f.uploadPart(upload, 1, 1)}}}
	require.ErrorIs(t, applyUpdate(f, isGone.completeUpload, request), errkind.Unavailable)
	page, err := runView(f, isGone.listParts, ListPartsRequest{ContentAddress: upload, Limit: 1})
	require.NoError(t, err)
	require.Len(t, page.Parts, 1)
	areNodesLost = false
	require.NoError(t, applyUpdate(f, isGone.completeUpload, request))
}

func TestPartCheckReadsBoundedExtentsUnlessAVolumeIsUnreadable(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const rowsPerPart, partCount = 512, volumeScanThreshold/512 + 2
	f := newFixture(t)
	upload := f.createUpload("key")
	for index := range partCount {
		f.openVolume()
		f.uploadPart(upload, index+1, slices.Repeat([]int64{1}, rowsPerPart)...)
	}
	requireCounts := func(isGone GoneExtentCheck, expectedPartCount, expectedExtentCount int) {
		t.Helper()
		readCounts := map[byte]int{}
		page, err := runView(f, func(reader tablet.Reader, request ListPartsRequest) (PartPage, error) {
			return isGone.listParts(countingReader{reader, readCounts}, request)
		}, ListPartsRequest{ContentAddress: upload, Limit: partCount})
		require.NoError(t, err)
		require.Len(t, page.Parts, expectedPartCount)
		require.Equal(t, expectedExtentCount, readCounts[byte(extentTable)])
	}
	requireCounts(isNeverGone, partCount, volumeScanThreshold)
	const firstLostExtentNumber = (partCount-1)*rowsPerPart + 1
	requireCounts(func(volume *Volume, _ Extent) (bool, bool) { return volume.ID == f.volume, false }, partCount-1, firstLostExtentNumber)
	volume := f.getVolumeState().Volume
	volume.SetUndecodableBlocks(shard.NewRanges(0, reservedBlockCount))
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		volumeTable.Put(transaction, newVolumeKey(volume.ID), volume)
		return nil
	})
	requireCounts(isNeverGone, partCount-1, firstLostExtentNumber)
}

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

func TestContentScanIncludesUnfinishedUploads(t *testing.T) {
	f := newFixture(t)
	f.putObject("z", 1)
	first, second := f.createUpload("a"), f.createUpload("b")
	f.uploadPart(first, 1, 100)
	f.uploadPart(first, 1, 2, 3)
	f.uploadPart(second, 1, 7)
	var visited []string
	f.scanContents(1, func(reader tablet.Reader, content ScannedContent) {
		var lengths []int64
		size, err := content.VisitPieces(reader, func(piece Piece) error {
			lengths = append(lengths, piece.Extent.Length)
			return nil
		})
		require.NoError(t, err)
		for _, length := range lengths {
			visited = append(visited, fmt.Sprintf("%s:%s %d/%d", content.Position.Key, content.UploadID, length, size))
		}
	})
	firstName, secondName := "a:"+first.Content.String(), "b:"+second.Content.String()
	require.Equal(t, []string{firstName + " 2/5", firstName + " 3/5", secondName + " 7/7", "z: 1/1"}, visited)
}
