package metadata

import (
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// lostPartFinder finds the parts of an upload that have a row which a restore has found lost. Their records stay, because a
// later restore may revive the row. It reads by ranges, so that a transaction gets no condition for each extent.
type lostPartFinder struct {
	reader  tablet.Reader
	content ContentID
	// lostBlocks caches the first blocks of the lost rows of each volume. It is nil if the tablet has no lost row.
	lostBlocks map[shard.VolumeID]map[int64]bool
}

func newLostPartFinder(reader tablet.Reader, content ContentID) (lostPartFinder, error) {
	finder := lostPartFinder{reader: reader, content: content}
	rows, err := lostTable.List(reader, table.Span{}, 1)
	if len(rows) > 0 {
		finder.lostBlocks = map[shard.VolumeID]map[int64]bool{}
	}
	return finder, err
}

func (finder lostPartFinder) isPartLost(part Part) (isLost bool, err error) {
	if finder.lostBlocks == nil {
		return false, nil
	}
	err = extentTable.Scan(finder.reader, table.Span{Prefix: newBodyKey(finder.content, part.Body)}, func(row table.Row[Extent]) (bool, error) {
		blocks, err := finder.getLostBlocks(row.Record.Volume)
		isLost = blocks[row.Record.Block]
		return !isLost, err
	})
	return isLost, err
}

func (finder lostPartFinder) getLostBlocks(id shard.VolumeID) (map[int64]bool, error) {
	if blocks, isCached := finder.lostBlocks[id]; isCached {
		return blocks, nil
	}
	blocks := map[int64]bool{}
	finder.lostBlocks[id] = blocks
	return blocks, lostTable.Scan(finder.reader, table.Span{Prefix: newVolumeKey(id)}, func(row table.Row[rowRecord]) (bool, error) {
		blocks[getRowBlocks(row).Start] = true
		return true, nil
	})
}

// requireStoredParts fails with ErrInvalidPart if one of parts is lost.
func requireStoredParts(reader tablet.Reader, content ContentID, parts []Part) error {
	finder, err := newLostPartFinder(reader, content)
	if err != nil {
		return err
	}
	for _, part := range parts {
		if isLost, err := finder.isPartLost(part); err != nil {
			return err
		} else if isLost {
			return ErrInvalidPart.Errorf("a restore of the metadata has not found the bytes of part %d: upload it again", part.Number)
		}
	}
	return nil
}
