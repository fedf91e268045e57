package volumemeta

import (
	"math"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// VersionedVolume is a volume record with the version that fences changes to it.
type VersionedVolume struct {
	Volume
	Version uint64
}

// GetVolume fails with errkind.NotFound if the volume has been deleted.
const GetVolume tablet.Method[shard.VolumeID, VersionedVolume] = "metadata.GetVolume"

// ReadVolume is GetVolume on the leader itself.
func ReadVolume(reader tablet.Reader, id shard.VolumeID) (volume VersionedVolume, err error) {
	if volume.Version, err = VolumeTable.GetVersion(reader, NewVolumeKey(id)); err != nil {
		return volume, err
	}
	if volume.Version == 0 {
		return volume, errkind.NotFound.Errorf("volume %s does not exist", id)
	}
	volume.Volume, _, err = VolumeTable.Get(reader, NewVolumeKey(id))
	return volume, err
}

// Allocation is the offset cursor of an open volume. It has a record of its own so that reservations do
// not conflict with the commits that check the volume record.
type Allocation struct {
	NextBlock int64 `cbor:"1,keyasint"`
	EndBlock  int64 `cbor:"2,keyasint"`
	// ExhaustedAt is when NextBlock reached EndBlock.
	ExhaustedAt time.Time `cbor:"3,keyasint,omitzero"`
}

// VolumeState is everything that the tablet knows about a volume, from one snapshot.
type VolumeState struct {
	VersionedVolume
	Usage        Usage
	Allocation   Allocation
	HasFreedRows bool
	// LostRowBytes is the size of the data chunks of the rows that a restore has not found, with their padding.
	LostRowBytes int64
}

// ReadVolumeState fails with errkind.NotFound if the volume has been deleted.
func ReadVolumeState(reader tablet.Reader, id shard.VolumeID) (VolumeState, error) {
	volume, err := ReadVolume(reader, id)
	if err != nil {
		return VolumeState{}, err
	}
	return completeVolumeState(reader, volume)
}

// ListVolumeStates returns the volumes of the tablet, of any kind, whose ID without the packed flag is at least
// firstID.
func ListVolumeStates(reader tablet.Reader, firstID shard.VolumeID) (states []VolumeState, err error) {
	appendState := func(row table.Row[Volume]) (bool, error) {
		state, err := completeVolumeState(reader, VersionedVolume{row.Record, row.Version})
		states = append(states, state)
		return true, err
	}
	err = VolumeTable.ScanRange(
		reader,
		NewVolumeKey(firstID),
		NewVolumeKey(shard.VolumeID(0).SetPackedFlag()),
		appendState,
	)
	if err == nil {
		err = VolumeTable.Scan(reader, table.Span{Start: NewVolumeKey(firstID.SetPackedFlag())}, appendState)
	}
	return states, err
}

func completeVolumeState(reader tablet.Reader, volume VersionedVolume) (state VolumeState, err error) {
	state.VersionedVolume = volume
	if state.Usage, err = getUsage(reader, volume.ID); err != nil {
		return state, err
	}
	if state.Allocation, _, err = allocationTable.Get(reader, NewVolumeKey(volume.ID)); err != nil {
		return state, err
	}
	// The record's flag outlasts the last lost row, which goes when its extents are deleted, or are found elsewhere by
	// the restore.
	if state.HasLostRows {
		if state.LostRowBytes, err = subtractLostRows(reader, volume.ID, state.Usage.BlocksByUsedSlots); err != nil {
			return state, err
		}
		state.HasLostRows = state.LostRowBytes > 0
	}
	if len(state.UndecodableBlocks) > 0 {
		live, err := ListLiveRows(reader, volume.ID, 0, math.MaxInt64)
		if err != nil {
			return state, err
		}
		state.UndecodableBlocks = state.UndecodableBlocks.IntersectRanges(live.Rows.GetRanges())
	}
	freed, err := ListFreedRows(reader, volume.ID, 1)
	state.HasFreedRows = len(freed) > 0
	return state, err
}

// subtractLostRows leaves the live rows in blocksByUsedSlots, because no step reads or builds the others.
func subtractLostRows(
	reader tablet.Reader,
	id shard.VolumeID,
	blocksByUsedSlots map[int]int64,
) (lostRowBytes int64, err error) {
	err = LostTable.Scan(reader, table.Span{Prefix: NewVolumeKey(id)}, func(row table.Row[RowRecord]) (bool, error) {
		lostRowBytes += row.Record.ChunkBlocks * int64(row.Record.UsedSlots) * shard.BlockSize
		blocksByUsedSlots[row.Record.UsedSlots] -= row.Record.ChunkBlocks
		if blocksByUsedSlots[row.Record.UsedSlots] == 0 {
			delete(blocksByUsedSlots, row.Record.UsedSlots)
		}
		return true, nil
	})
	return lostRowBytes, err
}

// ListWritableVolumes returns the open volumes that have offsets left to reserve.
func ListWritableVolumes(reader tablet.Reader) ([]Volume, error) {
	rows, err := allocationTable.List(reader, table.Span{}, math.MaxInt)
	if err != nil {
		return nil, err
	}
	var volumes []Volume
	for _, row := range rows {
		if row.Record.NextBlock < row.Record.EndBlock {
			volume, _, err := VolumeTable.Get(reader, row.Key)
			if err != nil {
				return nil, err
			}
			volumes = append(volumes, volume)
		}
	}
	return volumes, nil
}

// GetLastVolumeSequence returns the highest sequence number that the tablet has issued.
func GetLastVolumeSequence(reader tablet.Reader) (uint32, error) {
	sequence, _, err := SequenceTable.Get(reader, nil)
	return sequence, err
}

// TakeVolumeIndex returns the number of its earlier calls for kind in the tablet.
func TakeVolumeIndex(transaction *tablet.Transaction, kind VolumeKind) (uint32, error) {
	key := []byte{byte(kind)}
	index, _, err := SequenceTable.Get(transaction, key)
	SequenceTable.Put(transaction, key, index+1)
	return index, err
}

// CreateVolume assigns an ID of its Kind to volume and stores it as open. It returns the allocation to reserve from.
func CreateVolume(
	transaction *tablet.Transaction,
	tabletID tablet.ID,
	epoch RestoreEpoch,
	volume *Volume,
	endBlock int64,
) (Allocation, error) {
	sequence, err := GetLastVolumeSequence(transaction)
	sequence = max(sequence, epoch.getFirstNumber())
	SequenceTable.Put(transaction, nil, sequence+1)
	volume.ID = shard.NewVolumeID(uint32(tabletID), sequence+1)
	if volume.Kind == PackedVolume {
		volume.ID = volume.ID.SetPackedFlag()
	}
	VolumeTable.Put(transaction, NewVolumeKey(volume.ID), *volume)
	return Allocation{EndBlock: endBlock}, err
}

// GetAllocation returns the offset cursor of an open volume.
func GetAllocation(reader tablet.Reader, id shard.VolumeID) (Allocation, error) {
	allocation, _, err := allocationTable.Get(reader, NewVolumeKey(id))
	return allocation, err
}

// ReserveBlocks hands out the next blockCount blocks of a volume. They are never handed out again.
func ReserveBlocks(
	transaction *tablet.Transaction,
	id shard.VolumeID,
	allocation Allocation,
	blockCount int64,
) shard.Range {
	reserved := shard.Range{Start: allocation.NextBlock, Count: blockCount}
	allocation.NextBlock += blockCount
	if allocation.NextBlock >= allocation.EndBlock {
		allocation.ExhaustedAt = transaction.GetTime()
	}
	allocationTable.Put(transaction, NewVolumeKey(id), allocation)
	return reserved
}

// SwapVolume replaces a volume record, or deletes it if next is nil. It fails with errkind.Conflict if the
// record is no longer at the version of current.
func SwapVolume(transaction *tablet.Transaction, current VersionedVolume, next *Volume) error {
	key := NewVolumeKey(current.ID)
	if version, err := VolumeTable.GetVersion(transaction, key); err != nil {
		return err
	} else if version != current.Version {
		return errkind.Conflict.Errorf("volume %s is at version %d, expected %d", current.ID, version, current.Version)
	}
	if next == nil {
		VolumeTable.Delete(transaction, key)
		allocationTable.Delete(transaction, key)
		transaction.DeleteRange(FreedTable.NewKey(key), table.GetPrefixEnd(FreedTable.NewKey(key)))
		return LiveTable.Scan(transaction, table.Span{Prefix: key}, func(table.Row[RowRecord]) (bool, error) {
			return false, errkind.Conflict.Errorf("volume %s still has live rows", current.ID)
		})
	}
	if next.IsSealed && !current.IsSealed {
		allocationTable.Delete(transaction, key)
	}
	VolumeTable.Put(transaction, key, *next)
	return nil
}
