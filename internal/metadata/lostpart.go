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

// GoneExtentCheck reports whether too many nodes of extent are lost or replaced, and whether the return of nodes or a pending
// decode may make it readable if it is not. Unless extent is packed, only its used slots may affect the result.
// A packed extent is also gone if an undecodable block makes it unreadable.
type GoneExtentCheck func(volume *Volume, extent Extent) (isGone, mayRecover bool)

// partState is ordered by severity. A part has the highest state of its extents.
type partState uint8

const (
	partStored partState = iota
	// partUnavailable is unreadable, but has shards on nodes that may return, or awaits a decode.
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
	// bodyStates is nil until findBodyStates has succeeded.
	bodyStates map[BodyID]partState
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
	if finder.bodyStates != nil {
		return finder.bodyStates[part.Body], nil
	}
	err = extentTable.Scan(finder.reader, table.Span{Prefix: newBodyKey(finder.content, part.Body)}, func(row table.Row[Extent]) (bool, error) {
		extentState, err := finder.getExtentState(row.Record)
		state = max(state, extentState)
		if finder.extentCount++; err == nil && finder.extentCount == volumeScanThreshold {
			finder.bodyStates, err = finder.findBodyStates()
		}
		return state != partLost && finder.bodyStates == nil, err
	})
	return max(state, finder.bodyStates[part.Body]), err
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
	kind := rowKind{extent.Volume, extent.GetShape(volume.Code.DataSlots).UsedSlots}
	isUndecodable := !extent.IsPacked() && volume.HasUndecodableBlock(extent)
	if !extent.IsPacked() && !isUndecodable && finder.availableRows[kind] {
		return partStored, nil
	}
	switch isGone, mayRecover := finder.isGone(volume, extent); {
	case !isGone && !isUndecodable:
		finder.availableRows[kind] = finder.availableRows[kind] || !extent.IsPacked()
		return partStored, nil
	case mayRecover:
		return partUnavailable, nil
	}
	return partLost, nil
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
			return errkind.Unavailable.Errorf("too many chunks of part %d are unavailable: retry after its nodes have returned and it has been repaired, or upload it again", part.Number)
		case state == partLost:
			return ErrInvalidPart.Errorf("too many chunks of part %d are lost: upload it again", part.Number)
		}
	}
	return nil
}
