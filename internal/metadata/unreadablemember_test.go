package metadata

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/knownbug"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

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
		upload.parts = append(upload.parts, f.uploadPart(upload.address, index+1, append(slices.Repeat([]int64{1}, largePartRowCount-1), minPartSize)...))
		upload.volumes = append(upload.volumes, f.volume)
		f.putObject(f.volume.String(), 1)
	}
	_, err := IndexMembers(t.Context(), f.leader, 0, isNeverInterrupted)
	require.NoError(t, err)
	return upload
}

// listPartsAndCountExtents returns the number of listed parts, and that of the extent records read.
func (upload *largeUpload) listPartsAndCountExtents(isGone GoneExtentCheck) (partCount, extentCount int) {
	readCounts := map[byte]int{}
	page, err := runView(upload.fixture, func(reader tablet.Reader, request ListPartsRequest) (PartPage, error) {
		return isGone.listParts(countingReader{reader, readCounts}, request)
	}, ListPartsRequest{ContentAddress: upload.address, Limit: largePartCount})
	require.NoError(upload.t, err)
	return len(page.Parts), readCounts[byte(extentTable)]
}

func newGoneVolumeCheck(id shard.VolumeID, mayRecover bool) GoneExtentCheck {
	return func(volume *Volume, _ Extent) (bool, bool) { return volume.ID == id, mayRecover }
}

func TestPartCheckIgnoresUnrelatedUnreadableVolume(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	upload := newLargeUpload(t)
	partCount, extentCount := upload.listPartsAndCountExtents(newGoneVolumeCheck(upload.volumes[0], false))
	require.Equal(t, largePartCount, partCount)
	require.Equal(t, volumeScanThreshold, extentCount)
}

func TestPartCheckFindsGonePartOfLargeUploadByItsMembers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	upload := newLargeUpload(t)
	lastVolume, request := upload.volumes[largePartCount], CompleteUploadRequest{upload.address, Completion{Parts: upload.parts}}
	partCount, extentCount := upload.listPartsAndCountExtents(newGoneVolumeCheck(lastVolume, false))
	require.Equal(t, largePartCount-1, partCount)
	require.Equal(t, volumeScanThreshold+1, extentCount)
	require.ErrorIs(t, applyUpdate(upload.fixture, newGoneVolumeCheck(lastVolume, false).completeUpload, request), ErrInvalidPart)
	require.ErrorIs(t, applyUpdate(upload.fixture, newGoneVolumeCheck(lastVolume, true).completeUpload, request), errkind.Unavailable)
	// The members of a replaced part stay until its garbage is freed.
	upload.openVolume()
	upload.parts[largePartCount-1] = upload.uploadPart(upload.address, largePartCount, 1)
	require.NoError(t, applyUpdate(upload.fixture, newGoneVolumeCheck(lastVolume, false).completeUpload, request))
}

func TestPartCheckFindsUnreadableRowOfLargeUploadByItsMembers(t *testing.T) {
	for name, loseRow := range map[string]func(*tablet.Transaction, *Volume, table.Row[rowRecord]){
		"lost": func(transaction *tablet.Transaction, volume *Volume, row table.Row[rowRecord]) {
			liveTable.Delete(transaction, row.Key)
			lostTable.Put(transaction, row.Key, row.Record)
			volume.HasLostRows = true
		},
		"undecodable": func(_ *tablet.Transaction, volume *Volume, row table.Row[rowRecord]) {
			volume.SetUndecodableBlocks(volume.UndecodableBlocks.AddRanges(shard.NewRanges(getRowBlocks(row).GetEnd()-1, 1)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			upload := newLargeUpload(t)
			// The first of these rows belongs to the other object, and the second to the last part.
			for lostPartCount, rowIndex := range []int{largePartRowCount, largePartRowCount - 1} {
				volume := upload.getVolumeState().Volume
				upload.requireUpdate(func(transaction *tablet.Transaction) error {
					rows, err := liveTable.List(transaction, table.Span{Prefix: newVolumeKey(volume.ID)}, rowIndex+1)
					loseRow(transaction, &volume, rows[rowIndex])
					volumeTable.Put(transaction, newVolumeKey(volume.ID), volume)
					return err
				})
				partCount, extentCount := upload.listPartsAndCountExtents(isNeverGone)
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
		members, err := memberTable.List(transaction, table.Span{Prefix: newVolumeKey(lastVolume)}, largePartRowCount)
		for _, member := range members {
			memberTable.Delete(transaction, member.Key)
		}
		memberScanTable.Delete(transaction, nil)
		return err
	})
	partCount, _ := upload.listPartsAndCountExtents(newGoneVolumeCheck(lastVolume, false))
	require.Equal(t, largePartCount-1, partCount)
}

func TestPartCheckIgnoresUnrelatedUnreadableVolumeWithManyMembers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const batchSize = 4096
	upload := newLargeUpload(t)
	for start := int64(0); start < maxUnreadableRecords; start += batchSize {
		upload.requireUpdate(func(transaction *tablet.Transaction) error {
			for offset := start; offset < start+batchSize; offset++ {
				memberTable.Put(transaction, newMemberKey(Extent{Volume: upload.volumes[0], Block: 1, Offset: offset}), memberRecord{})
			}
			return nil
		})
	}
	partCount, _ := upload.listPartsAndCountExtents(func(volume *Volume, _ Extent) (bool, bool) {
		return volume.ID == upload.volumes[0] || volume.ID == upload.volumes[largePartCount], false
	})
	require.Equal(t, largePartCount-1, partCount)
	var violation error
	if _, extentCount := upload.listPartsAndCountExtents(newGoneVolumeCheck(upload.volumes[0], false)); extentCount > volumeScanThreshold {
		violation = fmt.Errorf("the check has read %d extents, expected at most %d", extentCount, volumeScanThreshold)
	}
	knownbug.ExpectFailure(t, "F199", violation)
}
