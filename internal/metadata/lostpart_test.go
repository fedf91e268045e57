package metadata

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/metadatatest"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// The handlers of a cluster without lost nodes.
var (
	isNeverUnreadable = UnreadableExtentCheck(
		func(*volumemeta.Volume, shard.Extent) (bool, bool) { return false, false },
	)
	completeUpload, listParts = isNeverUnreadable.completeUpload, isNeverUnreadable.listParts
)

func TestPartOnGoneNodesIsNeitherListedNorCompleted(t *testing.T) {
	f := newFixture(t)
	upload, goneVolume := f.createUpload("key"), f.volume
	isUnreadable := UnreadableExtentCheck(
		func(volume *volumemeta.Volume, _ shard.Extent) (bool, bool) { return volume.ID == goneVolume, false },
	)
	uploadAndComplete := func() error {
		return applyUpdate(
			f,
			isUnreadable.completeUpload,
			CompleteUploadRequest{upload, Completion{Parts: []PartReference{f.uploadPart(upload, 1, 1)}}},
		)
	}
	require.ErrorIs(t, uploadAndComplete(), ErrInvalidPart)
	page, err := runView(f, isUnreadable.listParts, ListPartsRequest{ContentAddress: upload, Limit: 1})
	require.NoError(t, err)
	require.Empty(t, page.Parts)
	f.openVolume()
	require.NoError(t, uploadAndComplete())
}

func TestPartOnNodesThatMayReturnIsListedAndItsCompletionIsRetryable(t *testing.T) {
	f, areNodesLost := newFixture(t), true
	upload := f.createUpload("key")
	isUnreadable := UnreadableExtentCheck(
		func(*volumemeta.Volume, shard.Extent) (bool, bool) { return areNodesLost, areNodesLost },
	)
	request := CompleteUploadRequest{upload, Completion{Parts: []PartReference{f.uploadPart(upload, 1, 1)}}}
	require.ErrorIs(t, applyUpdate(f, isUnreadable.completeUpload, request), errkind.Unavailable)
	page, err := runView(f, isUnreadable.listParts, ListPartsRequest{ContentAddress: upload, Limit: 1})
	require.NoError(t, err)
	require.Len(t, page.Parts, 1)
	areNodesLost = false
	require.NoError(t, applyUpdate(f, isUnreadable.completeUpload, request))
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
	requireCounts := func(isUnreadable UnreadableExtentCheck, expectedPartCount, expectedExtentCount int) {
		t.Helper()
		readCounts := map[byte]int{}
		page, err := runView(f, func(reader tablet.Reader, request ListPartsRequest) (PartPage, error) {
			return isUnreadable.listParts(metadatatest.CountingReader{Reader: reader, ReadCounts: readCounts}, request)
		}, ListPartsRequest{ContentAddress: upload, Limit: partCount})
		require.NoError(t, err)
		require.Len(t, page.Parts, expectedPartCount)
		require.Equal(t, expectedExtentCount, readCounts[byte(volumemeta.ExtentTable)])
	}
	requireCounts(isNeverUnreadable, partCount, volumeScanThreshold)
	const firstLostExtentNumber = (partCount-1)*rowsPerPart + 1
	requireCounts(
		func(volume *volumemeta.Volume, _ shard.Extent) (bool, bool) { return volume.ID == f.volume, false },
		partCount-1,
		firstLostExtentNumber,
	)
	volume := f.getVolumeState().Volume
	volume.SetUndecodableBlocks(shard.NewRanges(0, reservedBlockCount))
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		volumemeta.VolumeTable.Put(transaction, volumemeta.NewVolumeKey(volume.ID), volume)
		return nil
	})
	requireCounts(isNeverUnreadable, partCount-1, firstLostExtentNumber)
}

func TestLostPartIsNeitherListedNorCompleted(t *testing.T) {
	checkLostPart(
		t,
		func(transaction *tablet.Transaction, volume *volumemeta.Volume, row table.Row[volumemeta.RowRecord]) {
			volumemeta.LiveTable.Delete(transaction, row.Key)
			volumemeta.LostTable.Put(transaction, row.Key, row.Record)
			volume.HasLostRows = true
		},
	)
}

func TestUndecodablePartIsNeitherListedNorCompleted(t *testing.T) {
	checkLostPart(t, func(_ *tablet.Transaction, volume *volumemeta.Volume, row table.Row[volumemeta.RowRecord]) {
		volume.SetUndecodableBlocks(shard.Ranges{volumemeta.GetRowBlocks(row)})
	})
}

// checkLostPart applies loseRow to the last row of the first of two parts.
func checkLostPart(
	t *testing.T,
	loseRow func(*tablet.Transaction, *volumemeta.Volume, table.Row[volumemeta.RowRecord]),
) {
	f := newFixture(t)
	upload := f.createUpload("key")
	first, second := f.uploadPart(upload, 1, minPartSize, 1), f.uploadPart(upload, 2, 1)
	volume := f.getVolumeState().Volume
	f.requireUpdate(func(transaction *tablet.Transaction) error {
		rows, err := volumemeta.LiveTable.List(transaction, table.Span{}, 2)
		loseRow(transaction, &volume, rows[1])
		volumemeta.VolumeTable.Put(transaction, volumemeta.NewVolumeKey(volume.ID), volume)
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

const largePartRowCount, largePartCount = 512, volumeScanThreshold/512 + 2

// largeUpload has more extents than volumeScanThreshold, and each part in a volume of its own.
type largeUpload struct {
	*fixture
	address ContentAddress
	parts   []PartReference
	// volumes[0] holds only another object, and volumes[n] holds part n and another object.
	volumes []shard.VolumeID
}

func newLargeUpload(t *testing.T) *largeUpload {
	f := newFixture(t)
	upload := &largeUpload{fixture: f, address: f.createUpload("key"), volumes: []shard.VolumeID{f.volume}}
	f.putObject("other", 1)
	for index := range largePartCount {
		f.openVolume()
		upload.parts = append(
			upload.parts,
			f.uploadPart(upload.address, index+1, append(slices.Repeat([]int64{1}, largePartRowCount-1), minPartSize)...),
		)
		upload.volumes = append(upload.volumes, f.volume)
		f.putObject(f.volume.String(), 1)
	}
	_, err := volumemeta.IndexMembers(t.Context(), f.leader, 0, isNeverInterrupted)
	require.NoError(t, err)
	return upload
}

// listPartsAndCountExtents returns the number of listed parts, and that of the extent records read.
func (upload *largeUpload) listPartsAndCountExtents(isUnreadable UnreadableExtentCheck) (partCount, extentCount int) {
	readCounts := map[byte]int{}
	page, err := runView(upload.fixture, func(reader tablet.Reader, request ListPartsRequest) (PartPage, error) {
		return isUnreadable.listParts(metadatatest.CountingReader{Reader: reader, ReadCounts: readCounts}, request)
	}, ListPartsRequest{ContentAddress: upload.address, Limit: largePartCount})
	require.NoError(upload.t, err)
	return len(page.Parts), readCounts[byte(volumemeta.ExtentTable)]
}

func newUnreadableVolumeCheck(id shard.VolumeID, mayRecover bool) UnreadableExtentCheck {
	return func(volume *volumemeta.Volume, _ shard.Extent) (bool, bool) { return volume.ID == id, mayRecover }
}

func TestPartCheckIgnoresUnrelatedUnreadableVolume(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	upload := newLargeUpload(t)
	partCount, extentCount := upload.listPartsAndCountExtents(newUnreadableVolumeCheck(upload.volumes[0], false))
	require.Equal(t, largePartCount, partCount)
	require.Equal(t, volumeScanThreshold, extentCount)
}

func TestPartCheckFindsGonePartOfLargeUploadByItsMembers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	upload := newLargeUpload(t)
	lastVolume, request := upload.volumes[largePartCount], CompleteUploadRequest{
		upload.address,
		Completion{Parts: upload.parts},
	}
	partCount, extentCount := upload.listPartsAndCountExtents(newUnreadableVolumeCheck(lastVolume, false))
	require.Equal(t, largePartCount-1, partCount)
	require.Equal(t, volumeScanThreshold+1, extentCount)
	require.ErrorIs(
		t,
		applyUpdate(upload.fixture, newUnreadableVolumeCheck(lastVolume, false).completeUpload, request),
		ErrInvalidPart,
	)
	require.ErrorIs(
		t,
		applyUpdate(upload.fixture, newUnreadableVolumeCheck(lastVolume, true).completeUpload, request),
		errkind.Unavailable,
	)
	// The members of a replaced part stay until its garbage is freed.
	upload.openVolume()
	upload.parts[largePartCount-1] = upload.uploadPart(upload.address, largePartCount, 1)
	require.NoError(t, applyUpdate(upload.fixture, newUnreadableVolumeCheck(lastVolume, false).completeUpload, request))
}

func TestPartCheckFindsUnreadableRowOfLargeUploadByItsMembers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, loseRow := range map[string]func(*tablet.Transaction, *volumemeta.Volume, table.Row[volumemeta.RowRecord]){
		"lost": func(transaction *tablet.Transaction, volume *volumemeta.Volume, row table.Row[volumemeta.RowRecord]) {
			volumemeta.LiveTable.Delete(transaction, row.Key)
			volumemeta.LostTable.Put(transaction, row.Key, row.Record)
			volume.HasLostRows = true
		},
		"undecodable": func(_ *tablet.Transaction, volume *volumemeta.Volume, row table.Row[volumemeta.RowRecord]) {
			volume.SetUndecodableBlocks(volume.UndecodableBlocks.AddRanges(shard.NewRanges(volumemeta.GetRowBlocks(row).GetEnd()-1, 1)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			upload := newLargeUpload(t)
			// The first of these rows belongs to the other object, and the second to the last part.
			for lostPartCount, rowIndex := range []int{largePartRowCount, largePartRowCount - 1} {
				volume := upload.getVolumeState().Volume
				upload.requireUpdate(func(transaction *tablet.Transaction) error {
					rows, err := volumemeta.LiveTable.List(
						transaction,
						table.Span{Prefix: volumemeta.NewVolumeKey(volume.ID)},
						rowIndex+1,
					)
					loseRow(transaction, &volume, rows[rowIndex])
					volumemeta.VolumeTable.Put(transaction, volumemeta.NewVolumeKey(volume.ID), volume)
					return err
				})
				partCount, extentCount := upload.listPartsAndCountExtents(isNeverUnreadable)
				require.Equal(t, largePartCount-lostPartCount, partCount)
				require.Equal(t, volumeScanThreshold+lostPartCount, extentCount)
			}
		})
	}
}

func TestPartCheckReadsAllExtentsWhileMemberRecordsMayBeMissing(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	upload := newLargeUpload(t)
	lastVolume := upload.volumes[largePartCount]
	upload.requireUpdate(func(transaction *tablet.Transaction) error {
		members, err := volumemeta.MemberTable.List(
			transaction,
			table.Span{Prefix: volumemeta.NewVolumeKey(lastVolume)},
			largePartRowCount,
		)
		for _, member := range members {
			volumemeta.MemberTable.Delete(transaction, member.Key)
		}
		volumemeta.MemberScanTable.Delete(transaction, nil)
		return err
	})
	partCount, _ := upload.listPartsAndCountExtents(newUnreadableVolumeCheck(lastVolume, false))
	require.Equal(t, largePartCount-1, partCount)
}

func TestPartCheckFindsGonePartBesideUnreadableVolumeWithManyMembers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const batchSize = 4096
	upload := newLargeUpload(t)
	for start := int64(0); start < maxUnreadableRecords; start += batchSize {
		upload.requireUpdate(func(transaction *tablet.Transaction) error {
			for offset := start; offset < start+batchSize; offset++ {
				volumemeta.MemberTable.Put(
					transaction,
					volumemeta.NewMemberKey(shard.Extent{Volume: upload.volumes[0], Block: 1, Offset: offset}),
					volumemeta.MemberRecord{},
				)
			}
			return nil
		})
	}
	partCount, _ := upload.listPartsAndCountExtents(func(volume *volumemeta.Volume, _ shard.Extent) (bool, bool) {
		return volume.ID == upload.volumes[0] || volume.ID == upload.volumes[largePartCount], false
	})
	require.Equal(t, largePartCount-1, partCount)
}

func TestUndecodableBlocksAreBoundedWithoutOmittingAny(t *testing.T) {
	var blocks shard.Ranges
	for index := range int64(2 * volumemeta.MaxUndecodableRanges) {
		blocks = blocks.AppendRange(shard.Range{Start: index/2*100 + index%2*2, Count: 1})
	}
	var volume volumemeta.Volume
	volume.SetUndecodableBlocks(blocks)
	require.Len(t, volume.UndecodableBlocks, volumemeta.MaxUndecodableRanges)
	require.Empty(t, blocks.SubtractRanges(volume.UndecodableBlocks))
	require.EqualValues(t, 3*volumemeta.MaxUndecodableRanges, volume.UndecodableBlocks.CountBlocks())
}

func TestPackedMemberTouchesOnlyItsOwnBlocks(t *testing.T) {
	// The member has the last block of slot 1 and the first block of slot 2.
	extent := shard.Extent{
		Block:  1,
		Offset: 7*shard.BlockSize + 1,
		Length: shard.BlockSize,
		Shape:  shard.RowShape{ChunkBlocks: 4, UsedSlots: 12},
	}
	for block, expected := range []bool{false, true, false, false, true, false} {
		volume := volumemeta.Volume{UndecodableBlocks: shard.NewRanges(int64(block), 1)}
		require.Equal(t, expected, volume.HasUndecodableBlock(extent), "block %d", block)
	}
}
