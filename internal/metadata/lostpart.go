package metadata

import (
	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// volumeScanThreshold is the number of extents after which a lostPartFinder checks the tablet's volumes, of which there are far fewer
// than a large upload has extents.
const volumeScanThreshold = 4096

// GoneExtentCheck reports whether too many nodes of extent are lost or replaced, and whether the return of lost nodes may make
// it readable if it is not. Unless extent is packed, only its used slots may affect the result.
type GoneExtentCheck func(volume *Volume, extent Extent) (isGone, mayRecover bool)

// partState is ordered by severity. A part has the highest state of its extents.
type partState uint8

const (
	partStored partState = iota
	// partUnavailable is unreadable, but has shards on nodes that may return.
	partUnavailable
	partLost
)

// lostPartFinder finds the parts of an upload that have a gone extent, an undecodable block, or a row which a restore has found lost.
// Their records stay, because a returning node or a later restore may bring the bytes back.
type lostPartFinder struct {
	reader  tablet.Reader
	content ContentID
	volumes map[shard.VolumeID]*Volume
	isGone  GoneExtentCheck
	// availableRows holds the kinds of unpacked rows that are not gone. An upload can have millions of rows.
	availableRows map[rowKind]bool
	extentCount   int
	// isTabletReadable is true once no volume has been found that can hold such a part.
	isTabletReadable bool
}

type rowKind struct {
	volume    shard.VolumeID
	usedSlots int
}

func newLostPartFinder(reader tablet.Reader, content ContentID, isGone GoneExtentCheck) *lostPartFinder {
	return &lostPartFinder{reader: reader, content: content, volumes: map[shard.VolumeID]*Volume{}, isGone: isGone, availableRows: map[rowKind]bool{}}
}

func (finder *lostPartFinder) isPartLost(part Part) (bool, error) {
	state, err := finder.getPartState(part)
	return state == partLost, err
}

func (finder *lostPartFinder) getPartState(part Part) (state partState, err error) {
	if finder.isTabletReadable {
		return partStored, nil
	}
	err = extentTable.Scan(finder.reader, table.Span{Prefix: newBodyKey(finder.content, part.Body)}, func(row table.Row[Extent]) (bool, error) {
		extentState, err := finder.getExtentState(row.Record)
		state = max(state, extentState)
		if finder.extentCount++; err == nil && finder.extentCount == volumeScanThreshold {
			finder.isTabletReadable, err = finder.areAllVolumesReadable()
		}
		return state != partLost && !finder.isTabletReadable, err
	})
	return state, err
}

// areAllVolumesReadable checks a row that uses every slot, because no row needs more nodes.
func (finder *lostPartFinder) areAllVolumesReadable() (areReadable bool, err error) {
	err = volumeTable.Scan(finder.reader, table.Span{}, func(row table.Row[Volume]) (bool, error) {
		volume := &row.Record
		isGone, _ := finder.isGone(volume, Extent{Length: int64(volume.Code.DataSlots) * shard.BlockSize})
		areReadable = !isGone && !volume.HasLostRows && len(volume.UndecodableBlocks) == 0
		return areReadable, nil
	})
	return areReadable, err
}

func (finder *lostPartFinder) getExtentState(extent Extent) (partState, error) {
	if finder.volumes[extent.Volume] == nil {
		volume, _, err := volumeTable.Get(finder.reader, newVolumeKey(extent.Volume))
		if err != nil {
			return partStored, err
		}
		finder.volumes[extent.Volume] = &volume
	}
	volume := finder.volumes[extent.Volume]
	if volume.HasLostRows {
		if isLost, err := IsExtentLost(finder.reader, extent); isLost || err != nil {
			return partLost, err
		}
	}
	if !volume.HasUndecodableBlock(extent) && !finder.isExtentGone(volume, extent) {
		return partStored, nil
	}
	if _, mayRecover := finder.isGone(volume, extent); mayRecover {
		return partUnavailable, nil
	}
	return partLost, nil
}

func (finder *lostPartFinder) isExtentGone(volume *Volume, extent Extent) bool {
	kind := rowKind{extent.Volume, extent.GetShape(volume.Code.DataSlots).UsedSlots}
	if finder.availableRows[kind] {
		return false
	}
	isGone, _ := finder.isGone(volume, extent)
	finder.availableRows[kind] = !isGone && !extent.IsPacked()
	return isGone
}

// requireStoredParts fails with ErrInvalidPart if one of parts is lost, and with errkind.Unavailable if it needs nodes that may return. It adds
// no condition to transaction, because each step of a wave rewrites a volume, and a loss that is found meanwhile counts as one after the completion.
func requireStoredParts(transaction *tablet.Transaction, content ContentID, parts []Part, isGone GoneExtentCheck) error {
	finder := newLostPartFinder(transaction.GetUnconditionalReader(), content, isGone)
	for _, part := range parts {
		switch state, err := finder.getPartState(part); {
		case err != nil:
			return err
		case state == partUnavailable:
			return errkind.Unavailable.Errorf("too many nodes of part %d are unreachable: retry after they return, or upload it again", part.Number)
		case state == partLost:
			return ErrInvalidPart.Errorf("too many chunks of part %d are lost: upload it again", part.Number)
		}
	}
	return nil
}
