package metadata

import (
	"bytes"
	"errors"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// volumeScanThreshold is the number of extents after which a lostPartFinder checks the tablet's volumes, of which there
// are far fewer than a large upload has extents.
const volumeScanThreshold = 4096

// UnreadableExtentCheck reports whether too many nodes of extent are lost or replaced, and whether the return of nodes
// or a pending decode may make it readable if it is not. Unless extent is packed, only its used slots may affect the
// result. A packed extent is also unreadable if it touches an undecodable block.
type UnreadableExtentCheck func(volume *volumemeta.Volume, extent shard.Extent) (isUnreadable, mayRecover bool)

// partState is ordered by severity. A part has the highest state of its extents.
type partState uint8

const (
	partStored partState = iota
	// partUnavailable is unreadable, but has shards on nodes that may return, or awaits a decode.
	partUnavailable
	partLost
)

// lostPartFinder finds the parts of an upload that have an unreadable extent, an undecodable block, or a row which a
// restore has found lost. Their records stay, because a returning node or a later restore may bring the bytes back.
type lostPartFinder struct {
	reader       tablet.Reader
	content      ContentID
	volumes      map[shard.VolumeID]*volumemeta.Volume
	isUnreadable UnreadableExtentCheck
	// availableRows holds the kinds of unpacked rows that are readable. An upload can have millions of rows.
	availableRows map[rowKind]bool
	extentCount   int
	// bodyStates is nil until findBodyStates has succeeded.
	bodyStates map[BodyID]partState
}

type rowKind struct {
	volume    shard.VolumeID
	usedSlots int
}

func newLostPartFinder(reader tablet.Reader, content ContentID, isUnreadable UnreadableExtentCheck) *lostPartFinder {
	return &lostPartFinder{
		reader:        reader,
		content:       content,
		volumes:       map[shard.VolumeID]*volumemeta.Volume{},
		isUnreadable:  isUnreadable,
		availableRows: map[rowKind]bool{},
	}
}

func (finder *lostPartFinder) isPartLost(part Part) (bool, error) {
	state, err := finder.getPartState(part)
	return state == partLost, err
}

func (finder *lostPartFinder) getPartState(part Part) (state partState, err error) {
	if finder.bodyStates != nil {
		return finder.bodyStates[part.Body], nil
	}
	err = volumemeta.ExtentTable.Scan(
		finder.reader,
		table.Span{Prefix: newBodyKey(finder.content, part.Body)},
		func(row table.Row[shard.Extent]) (bool, error) {
			extentState, err := finder.getExtentState(row.Record)
			state = max(state, extentState)
			if finder.extentCount++; err == nil && finder.extentCount == volumeScanThreshold {
				finder.bodyStates, err = finder.findBodyStates()
			}
			return state != partLost && finder.bodyStates == nil, err
		},
	)
	return max(state, finder.bodyStates[part.Body]), err
}

func (finder *lostPartFinder) getExtentState(extent shard.Extent) (partState, error) {
	if finder.volumes[extent.Volume] == nil {
		volume, _, err := volumemeta.VolumeTable.Get(finder.reader, volumemeta.NewVolumeKey(extent.Volume))
		if err != nil {
			return partStored, err
		}
		finder.volumes[extent.Volume] = &volume
	}
	volume := finder.volumes[extent.Volume]
	if volume.HasLostRows {
		if isLost, err := volumemeta.IsExtentLost(finder.reader, extent); isLost || err != nil {
			return partLost, err
		}
	}
	kind := rowKind{extent.Volume, extent.GetShape(volume.Code.DataSlots).UsedSlots}
	isUndecodable := !extent.IsPacked() && volume.HasUndecodableBlock(extent)
	if !extent.IsPacked() && !isUndecodable && finder.availableRows[kind] {
		return partStored, nil
	}
	switch isUnreadable, mayRecover := finder.isUnreadable(volume, extent); {
	case !isUnreadable && !isUndecodable:
		finder.availableRows[kind] = finder.availableRows[kind] || !extent.IsPacked()
		return partStored, nil
	case mayRecover:
		return partUnavailable, nil
	}
	return partLost, nil
}

// requireStoredParts fails with ErrInvalidPart if one of parts is lost, and with errkind.Unavailable if it needs nodes
// that may return. It adds no condition to transaction, because each step of a wave rewrites a volume, and a loss that
// is found meanwhile counts as one after the completion.
func requireStoredParts(
	transaction *tablet.Transaction,
	content ContentID,
	parts []Part,
	isUnreadable UnreadableExtentCheck,
) error {
	finder := newLostPartFinder(transaction.GetUnconditionalReader(), content, isUnreadable)
	for _, part := range parts {
		switch state, err := finder.getPartState(part); {
		case err != nil:
			return err
		case state == partUnavailable:
			return errkind.Unavailable.Errorf(
				"too many chunks of part %d are unavailable: retry after its nodes have returned and it has been repaired, or upload it again",
				part.Number,
			)
		case state == partLost:
			return ErrInvalidPart.Errorf("too many chunks of part %d are lost: upload it again", part.Number)
		}
	}
	return nil
}

// maxUnreadableRecords bounds the row and member records that findBodyStates scans, to under a second.
const maxUnreadableRecords = 1 << 18

var errScanLimit = errors.New("the scans have reached their record limit")

// findBodyStates returns the states of the bodies that have an extent in an unreadable row. All others are stored. It
// starts from those rows, so its cost is independent of the upload's size. It returns nil if they have too many
// members, or may lack a member record.
func (finder *lostPartFinder) findBodyStates() (map[BodyID]partState, error) {
	isIndexComplete, err := volumemeta.IsMemberIndexComplete(finder.reader)
	if err != nil {
		return nil, err
	}
	reader, states := &limitedReader{Reader: finder.reader}, map[BodyID]partState{}
	if isIndexComplete {
		reader.remainingCount = maxUnreadableRecords
	}
	err = volumemeta.VolumeTable.Scan(finder.reader, table.Span{}, func(row table.Row[volumemeta.Volume]) (bool, error) {
		prefixes, err := finder.listUnreadablePrefixes(reader, &row.Record)
		for index := 0; index < len(prefixes) && err == nil; index++ {
			err = finder.addBodyStates(reader, prefixes[index], states)
		}
		return true, err
	})
	if errors.Is(err, errScanLimit) {
		return nil, nil
	}
	return states, err
}

// listUnreadablePrefixes returns prefixes of MemberTable that cover every extent of volume that is not stored.
func (finder *lostPartFinder) listUnreadablePrefixes(
	reader tablet.Reader,
	volume *volumemeta.Volume,
) (prefixes [][]byte, err error) {
	// No row needs more nodes than one that uses every slot.
	if isUnreadable, _ := finder.isUnreadable(
		volume,
		shard.Extent{Length: int64(volume.Code.DataSlots) * shard.BlockSize},
	); isUnreadable {
		return [][]byte{volumemeta.NewVolumeKey(volume.ID)}, nil
	}
	var firstBlocks []int64
	if len(volume.UndecodableBlocks) > 0 {
		firstBlocks, err = volumemeta.ListOverlappingRows(reader, volume.ID, volume.UndecodableBlocks)
	}
	if volume.HasLostRows && err == nil {
		firstBlocks, err = volumemeta.AppendLostRows(firstBlocks, reader, volume.ID)
	}
	for _, block := range firstBlocks {
		prefixes = append(prefixes, volumemeta.NewRowKey(volume.ID, block))
	}
	return prefixes, err
}

// addBodyStates raises states by those members under prefix that belong to the upload.
func (finder *lostPartFinder) addBodyStates(reader tablet.Reader, prefix []byte, states map[BodyID]partState) error {
	return volumemeta.MemberTable.Scan(
		reader,
		table.Span{Prefix: prefix},
		func(row table.Row[volumemeta.MemberRecord]) (bool, error) {
			suffix, isOwn := bytes.CutPrefix(row.Record.ExtentKey, finder.content[:])
			if !isOwn || states[BodyID(suffix)] == partLost {
				return true, nil
			}
			extent, exists, err := volumemeta.ExtentTable.Get(finder.reader, row.Record.ExtentKey)
			if !exists || err != nil {
				return true, err
			}
			state, err := finder.getExtentState(extent)
			states[BodyID(suffix)] = max(states[BodyID(suffix)], state)
			return true, err
		},
	)
}

// limitedReader fails with errScanLimit once its scans, and the records that they visit, exceed remainingCount.
type limitedReader struct {
	tablet.Reader
	remainingCount int
}

func (reader *limitedReader) Scan(
	start, end []byte,
	visit func(key, value []byte, version uint64) (bool, error),
) error {
	if reader.remainingCount--; reader.remainingCount < 0 {
		return errScanLimit
	}
	return reader.Reader.Scan(start, end, func(key, value []byte, version uint64) (bool, error) {
		if reader.remainingCount--; reader.remainingCount < 0 {
			return false, errScanLimit
		}
		return visit(key, value, version)
	})
}
