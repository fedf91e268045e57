package metadata

import (
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// GoneExtentCheck reports whether too many nodes of extent are lost or replaced. Unless extent is packed,
// only its used slots may affect the result.
type GoneExtentCheck func(volume *Volume, extent Extent) bool

// lostPartFinder finds the parts of an upload that have a gone extent, an undecodable block, or a row which a restore has found lost.
// Their records stay, because a returning node or a later restore may bring the bytes back.
type lostPartFinder struct {
	reader  tablet.Reader
	content ContentID
	volumes map[shard.VolumeID]*Volume
	isGone  GoneExtentCheck
	// availableRows holds the kinds of unpacked rows that are not gone. An upload can have millions of rows.
	availableRows map[rowKind]bool
}

type rowKind struct {
	volume    shard.VolumeID
	usedSlots int
}

func newLostPartFinder(reader tablet.Reader, content ContentID, isGone GoneExtentCheck) lostPartFinder {
	return lostPartFinder{reader, content, map[shard.VolumeID]*Volume{}, isGone, map[rowKind]bool{}}
}

func (finder lostPartFinder) isPartLost(part Part) (isLost bool, err error) {
	err = extentTable.Scan(finder.reader, table.Span{Prefix: newBodyKey(finder.content, part.Body)}, func(row table.Row[Extent]) (more bool, err error) {
		isLost, err = finder.isExtentLost(row.Record)
		return !isLost, err
	})
	return isLost, err
}

func (finder lostPartFinder) isExtentLost(extent Extent) (bool, error) {
	if finder.volumes[extent.Volume] == nil {
		volume, _, err := volumeTable.Get(finder.reader, newVolumeKey(extent.Volume))
		if err != nil {
			return false, err
		}
		finder.volumes[extent.Volume] = &volume
	}
	volume := finder.volumes[extent.Volume]
	if isUndecodable := volume.HasUndecodableBlock(extent) || finder.isExtentGone(volume, extent); isUndecodable || !volume.HasLostRows {
		return isUndecodable, nil
	}
	return IsExtentLost(finder.reader, extent)
}

func (finder lostPartFinder) isExtentGone(volume *Volume, extent Extent) bool {
	if extent.IsPacked() {
		return finder.isGone(volume, extent)
	}
	kind := rowKind{extent.Volume, extent.GetShape(volume.Code.DataSlots).UsedSlots}
	if !finder.availableRows[kind] {
		finder.availableRows[kind] = !finder.isGone(volume, extent)
	}
	return !finder.availableRows[kind]
}

// requireStoredParts fails with ErrInvalidPart if one of parts is lost. It adds no condition to transaction, because each step of a
// wave rewrites a volume, and a loss that is found meanwhile counts as one after the completion.
func requireStoredParts(transaction *tablet.Transaction, content ContentID, parts []Part, isGone GoneExtentCheck) error {
	finder := newLostPartFinder(transaction.GetUnconditionalReader(), content, isGone)
	for _, part := range parts {
		if isLost, err := finder.isPartLost(part); err != nil {
			return err
		} else if isLost {
			return ErrInvalidPart.Errorf("too many chunks of part %d are lost: upload it again", part.Number)
		}
	}
	return nil
}
