package metadata

import (
	"bytes"
	"errors"

	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// maxUnreadableRecords bounds the row and member records that findBodyStates scans, to under a second.
const maxUnreadableRecords = 1 << 18

var errScanLimit = errors.New("the scans have reached their record limit")

// findBodyStates returns the states of the bodies that have an extent in an unreadable row. All others are stored. It starts from
// those rows, so its cost is independent of the upload's size. It returns nil if they have too many members, or may lack a member record.
func (finder *lostPartFinder) findBodyStates() (map[BodyID]partState, error) {
	isIndexComplete, err := IsMemberIndexComplete(finder.reader)
	if err != nil {
		return nil, err
	}
	reader, states := &limitedReader{Reader: finder.reader}, map[BodyID]partState{}
	if isIndexComplete {
		reader.remainingCount = maxUnreadableRecords
	}
	err = volumeTable.Scan(finder.reader, table.Span{}, func(row table.Row[Volume]) (bool, error) {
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

// listUnreadablePrefixes returns prefixes of memberTable that cover every extent of volume that is not stored.
func (finder *lostPartFinder) listUnreadablePrefixes(reader tablet.Reader, volume *Volume) (prefixes [][]byte, err error) {
	// No row needs more nodes than one that uses every slot.
	if isGone, _ := finder.isGone(volume, Extent{Length: int64(volume.Code.DataSlots) * shard.BlockSize}); isGone {
		return [][]byte{newVolumeKey(volume.ID)}, nil
	}
	var firstBlocks []int64
	if len(volume.UndecodableBlocks) > 0 {
		firstBlocks, err = ListOverlappingRows(reader, volume.ID, volume.UndecodableBlocks)
	}
	if volume.HasLostRows && err == nil {
		firstBlocks, err = AppendLostRows(firstBlocks, reader, volume.ID)
	}
	for _, block := range firstBlocks {
		prefixes = append(prefixes, newRowKey(volume.ID, block))
	}
	return prefixes, err
}

// addBodyStates raises states by those members under prefix that belong to the upload.
func (finder *lostPartFinder) addBodyStates(reader tablet.Reader, prefix []byte, states map[BodyID]partState) error {
	return memberTable.Scan(reader, table.Span{Prefix: prefix}, func(row table.Row[memberRecord]) (bool, error) {
		suffix, isOwn := bytes.CutPrefix(row.Record.ExtentKey, finder.content[:])
		if !isOwn || states[BodyID(suffix)] == partLost {
			return true, nil
		}
		extent, exists, err := extentTable.Get(finder.reader, row.Record.ExtentKey)
		if !exists || err != nil {
			return true, err
		}
		state, err := finder.getExtentState(extent)
		states[BodyID(suffix)] = max(states[BodyID(suffix)], state)
		return true, err
	})
}

// limitedReader fails with errScanLimit once its scans, and the records that they visit, exceed remainingCount.
type limitedReader struct {
	tablet.Reader
	remainingCount int
}

func (reader *limitedReader) Scan(start, end []byte, visit func(key, value []byte, version uint64) (bool, error)) error {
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
