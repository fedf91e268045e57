package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/pack"
)

// volumeConcurrency packed volumes of a tablet are searched at once. Each holds one row in memory, twice.
const volumeConcurrency = 4

// checksumWindowBlocks limits a call that lists unwritten blocks to 256 checksum pages.
const checksumWindowBlocks = 1 << 16

// soughtExtent is an extent of the backup whose row is lost or has less than full redundancy.
type soughtExtent struct {
	extent shard.Extent
	// tolerance is that of the best position known: the extent's own row, or else that of copyRow.
	tolerance int
	// ownTolerance is that of the extent's own row, once copyRow is set.
	ownTolerance int
	// copyRow is nil until a better copy has been verified, which is at copyExtent.
	copyRow    *foundRow
	copyExtent shard.Extent
}

// soughtRecord is the encoding of a soughtExtent.
type soughtRecord struct {
	_                       struct{} `cbor:",toarray"`
	Extent, CopyExtent      shard.Extent
	Tolerance, OwnTolerance int
	CopyRow                 *foundRowRecord
}

// foundRowRecord is the encoding of a foundRow.
type foundRowRecord struct {
	_           struct{} `cbor:",toarray"`
	Address     volumemeta.RowAddress
	Shape       shard.RowShape
	Tolerance   int
	TotalBytes  int64
	Holders     []bool
	IsAmbiguous bool
}

func (sought *soughtExtent) MarshalCBOR() ([]byte, error) {
	record := soughtRecord{
		Extent: sought.extent, CopyExtent: sought.copyExtent, Tolerance: sought.tolerance,
		OwnTolerance: sought.ownTolerance,
	}
	if row := sought.copyRow; row != nil {
		record.CopyRow = &foundRowRecord{
			Address: row.RowAddress, Shape: row.shape, Tolerance: row.tolerance, TotalBytes: row.totalBytes,
			Holders: row.holders, IsAmbiguous: row.isAmbiguous,
		}
	}
	return codec.TryEncode(record)
}

func (sought *soughtExtent) UnmarshalCBOR(encoded []byte) error {
	record, err := codec.Decode[soughtRecord](encoded)
	*sought = soughtExtent{
		extent: record.Extent, copyExtent: record.CopyExtent, tolerance: record.Tolerance,
		ownTolerance: record.OwnTolerance,
	}
	if row := record.CopyRow; row != nil {
		sought.copyRow = &foundRow{row.Address, row.Shape, row.Tolerance, row.TotalBytes, row.Holders, row.IsAmbiguous}
	}
	return err
}

// foundRow is a decodable moved row that the backup does not list.
type foundRow struct {
	volumemeta.RowAddress
	shape      shard.RowShape
	tolerance  int
	totalBytes int64
	// holders says for each of the volume's survey.files whether it holds all of the row's blocks.
	holders []bool
	// isAmbiguous is that of the row's header.
	isAmbiguous bool
}

// copySearch finds where the moves that followed a backup have put the extents of one tablet.
//
// It trusts an index only at a block of data slot 0 of a packed volume, where a builder puts no client's bytes that
// look like one. It accepts a copy only if the whole row decodes from the nodes that have answered, and the copy
// matches both its index and the digest of the extent in the backup.
type copySearch struct {
	*survey
	dataSlots int
	// sought has the extents by key. Its set of keys is fixed, and mutex serializes the updates of its values.
	sought *scratchTable[*soughtExtent]
	mutex  sync.Mutex
}

// rowVisitor takes a decodable row whose index has been read.
type rowVisitor func(ctx context.Context, found *foundRow, stored pack.StoredRow, index shard.RowIndex) error

// searchVolumes takes the blocks of each packed volume that the backup lists, and which therefore hold no later copy.
func (search *copySearch) searchVolumes(ctx context.Context, listedBlocks map[shard.VolumeID]shard.Ranges) error {
	return search.visitUnlistedRows(ctx, listedBlocks, search.offerMembers)
}

// listCopiedKeys adds the key of every member of an unlisted row to keys. It returns the part of listedBlocks whose
// volumes have such rows.
func (search *copySearch) listCopiedKeys(
	ctx context.Context, listedBlocks map[shard.VolumeID]shard.Ranges, keys *scratchTable[struct{}],
) (map[shard.VolumeID]shard.Ranges, error) {
	destinations := map[shard.VolumeID]shard.Ranges{}
	return destinations, search.visitUnlistedRows(ctx, listedBlocks, func(
		_ context.Context, found *foundRow, _ pack.StoredRow, index shard.RowIndex,
	) error {
		for _, member := range index.Members {
			if err := keys.putEntry(member.Key, struct{}{}); err != nil {
				return err
			}
		}
		search.mutex.Lock()
		defer search.mutex.Unlock()
		destinations[found.Volume] = listedBlocks[found.Volume]
		return nil
	})
}

func (search *copySearch) visitUnlistedRows(
	ctx context.Context, listedBlocks map[shard.VolumeID]shard.Ranges, visitRow rowVisitor,
) error {
	searches, ctx := errgroup.WithContext(qos.WithClass(ctx, qos.ClassClient))
	searches.SetLimit(volumeConcurrency)
	for id, listed := range listedBlocks {
		searches.Go(func() error {
			allocated, err := search.inspectFiles(ctx, id)
			if err != nil {
				return err
			}
			if err := (&volumeSearch{search, id, allocated, visitRow}).searchBlocks(ctx, listed); err != nil {
				return fmt.Errorf("search volume %s for moved objects: %w", id, err)
			}
			return nil
		})
	}
	return searches.Wait()
}

// volumeSearch has the allocated blocks of each file of one packed volume.
type volumeSearch struct {
	*copySearch
	id        shard.VolumeID
	allocated []shard.Ranges
	visitRow  rowVisitor
}

// searchBlocks goes from row to row, and block by block through what an interrupted write or punch has left.
func (search *volumeSearch) searchBlocks(ctx context.Context, listed shard.Ranges) error {
	var candidates shard.Ranges
	minUsedSlots := 1
	for index, file := range search.files[search.id] {
		for len(search.allocated[index]) > 0 && !file.role.IsStored(minUsedSlots) && minUsedSlots < search.dataSlots {
			minUsedSlots++
		}
		if file.role.IsStored(1) {
			candidates = candidates.AddRanges(search.allocated[index])
		}
	}
	search.recordAbsentFiles(search.id, minUsedSlots)
	var block, windowEnd int64
	var writtenInWindow shard.Ranges
	for _, blocks := range candidates.SubtractRanges(listed) {
		for block = max(block, blocks.Start); block < blocks.GetEnd(); {
			if block < windowEnd && !containsRange(writtenInWindow, shard.Range{Start: block, Count: 1}) {
				block++
				continue
			}
			header, err := search.readHeader(ctx, block)
			if err == nil {
				err = search.searchRow(ctx, block, header)
			} else if errors.Is(err, errkind.Corrupt) && block >= windowEnd {
				windowEnd = min(blocks.GetEnd(), block+checksumWindowBlocks)
				writtenInWindow, err = search.listWrittenCandidates(ctx, shard.NewRanges(block, windowEnd-block))
			}
			isIgnored := errors.Is(err, errkind.Corrupt) || header.isAmbiguous && errors.Is(err, errkind.Invalid)
			if err != nil && !isIgnored {
				return err
			}
			if header.isAmbiguous {
				block++
			} else {
				block += max(1, header.shape.ChunkBlocks)
			}
		}
	}
	return nil
}

// listWrittenCandidates returns the blocks of window at which a row may start. It omits the holes that a copy has
// filled with zeros.
func (search *volumeSearch) listWrittenCandidates(
	ctx context.Context, window shard.Ranges,
) (written shard.Ranges, err error) {
	for index, file := range search.files[search.id] {
		allocated := window.SubtractRanges(window.SubtractRanges(search.allocated[index]))
		if !file.role.IsStored(1) || len(allocated) == 0 {
			continue
		}
		unwritten, err := retryNodeCall(ctx, func(ctx context.Context) (shard.Ranges, error) {
			return search.storage.ListUnwrittenRanges(ctx, search.locateFile(search.id, file), allocated)
		})
		if err != nil && !errors.Is(err, errkind.Corrupt) {
			return nil, err
		}
		written = written.AddRanges(allocated.SubtractRanges(unwritten))
	}
	return written, nil
}

// addSparseHoles counts the holes within blocks as allocated in each file of a row of usedSlots in which they match
// their checksums. A copy of a file may store blocks of zeros as holes.
func (search *volumeSearch) addSparseHoles(ctx context.Context, blocks shard.Range, usedSlots int) error {
	for index, file := range search.files[search.id] {
		if !file.role.IsStored(usedSlots) || containsRange(search.allocated[index], blocks) {
			continue
		}
		holes := shard.Ranges{blocks}.SubtractRanges(search.allocated[index])
		if isIntact, err := search.areRangesIntact(ctx, search.locateFile(search.id, file), holes); isIntact {
			search.allocated[index] = search.allocated[index].AddRanges(holes)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// listHolders returns the files that hold all of blocks, in three forms.
func (search *volumeSearch) listHolders(
	blocks shard.Range,
) (sources []storage.Location, shards []erasure.Shard, holders []bool) {
	for index, file := range search.files[search.id] {
		holders = append(holders, containsRange(search.allocated[index], blocks))
		if holders[index] {
			sources, shards = append(sources, search.locateFile(search.id, file)), append(shards, file.getPlanShard())
		}
	}
	return sources, shards, holders
}

// readRowPrefix reads blocks that the sources of row have allocated. A failure may be a transient error of their files,
// and may hide the only copy of an extent, so it sets hasAbsentFiles.
func (search *copySearch) readRowPrefix(
	ctx context.Context, row pack.StoredRow, byteCount int64,
) (data []byte, digest shard.RowDigest, err error) {
	err = retryWhileUnavailable(ctx, func() (err error) {
		data, digest, err = row.ReadPrefix(ctx, search.storage, byteCount)
		return err
	})
	if errors.Is(err, errkind.Corrupt) {
		search.hasAbsentFiles.Store(true)
	}
	return data, digest, err
}

// rowHeader is the start of an index.
type rowHeader struct {
	shape     shard.RowShape
	indexSize int64
	// isAmbiguous means that the block was decoded on the assumption that some absent data slots are unused. If a torn
	// row has used them, the result is a combination of a client's bytes, which can be chosen to pass the tag's 32-bit
	// hash. Such a header may therefore neither hide later blocks nor fail the search.
	isAmbiguous bool
}

// readHeader fails with errkind.Corrupt unless a row starts at block.
func (search *volumeSearch) readHeader(ctx context.Context, block int64) (header rowHeader, err error) {
	var data []byte
	if data, header.isAmbiguous, err = search.readFirstSlot(ctx, block); err == nil {
		header.shape, header.indexSize, err = shard.ParseRowIndexHeader(data, search.id, block)
	}
	return header, err
}

// readFirstSlot returns one block of data slot 0. A decode needs the row's used slot count, which only the header has.
// A count that is too high decodes correctly if at all, so it tries the counts in falling order, down to the lowest
// that the holders allow.
func (search *volumeSearch) readFirstSlot(ctx context.Context, block int64) (data []byte, isAmbiguous bool, err error) {
	readBlock := func(sources []storage.Location, usedSlots int) ([]byte, error) {
		row := pack.StoredRow{
			Sources: sources, Block: block, Shape: shard.RowShape{ChunkBlocks: 1, UsedSlots: usedSlots},
		}
		data, _, err := search.readRowPrefix(ctx, row, shard.BlockSize)
		return data, err
	}
	blocks := shard.Range{Start: block, Count: 1}
	sources, _, _ := search.listHolders(blocks)
	if direct := slices.DeleteFunc(slices.Clone(sources), func(source storage.Location) bool {
		return source.Shard.Role != erasure.NewDataRole(0)
	}); len(direct) > 0 {
		if data, err := readBlock(direct, search.dataSlots); !errors.Is(err, errkind.Corrupt) {
			return data, false, err
		}
	}
	if err := search.addSparseHoles(ctx, blocks, search.dataSlots); err != nil {
		return nil, false, err
	}
	sources, shards, _ := search.listHolders(blocks)
	for usedSlots := search.dataSlots; usedSlots > 0; usedSlots-- {
		if isContradicted, err := search.hasIntactSourceOfNextSlot(ctx, sources, blocks, usedSlots); err != nil {
			return nil, false, err
		} else if isContradicted {
			break
		}
		if erasure.GetFaultTolerance(shards, usedSlots) < 0 {
			continue
		}
		if data, err := readBlock(sources, usedSlots); !errors.Is(err, errkind.Corrupt) {
			return data, usedSlots < search.dataSlots, err
		}
	}
	return nil, false, errkind.Corrupt.Errorf("block %d cannot be decoded", block)
}

// hasIntactSourceOfNextSlot reports whether blocks are intact in one of sources that rows use from usedSlots+1 slots
// on. A file system or a copy may have allocated them in a file that the row does not use.
func (search *volumeSearch) hasIntactSourceOfNextSlot(
	ctx context.Context, sources []storage.Location, blocks shard.Range, usedSlots int,
) (bool, error) {
	for _, source := range sources {
		if role := source.Shard.Role; role.IsStored(usedSlots) || !role.IsStored(usedSlots+1) {
			continue
		}
		if isIntact, err := search.areRangesIntact(ctx, source, shard.Ranges{blocks}); isIntact || err != nil {
			return isIntact, err
		}
	}
	return false, nil
}

// searchRow reads the index of a row, and passes it to visitRow.
func (search *volumeSearch) searchRow(ctx context.Context, block int64, header rowHeader) error {
	shape := header.shape
	if shape.UsedSlots > search.dataSlots {
		return errkind.Corrupt.Errorf("the row at block %d has %d of %d data slots", block, shape.UsedSlots,
			search.dataSlots)
	}
	blocks := shard.Range{Start: block, Count: shape.ChunkBlocks}
	if err := search.addSparseHoles(ctx, blocks, shape.UsedSlots); err != nil {
		return err
	}
	sources, shards, holders := search.listHolders(blocks)
	found := &foundRow{
		RowAddress: volumemeta.RowAddress{Volume: search.id, Block: block}, shape: shape, holders: holders,
		tolerance: erasure.GetFaultTolerance(shards, shape.UsedSlots), isAmbiguous: header.isAmbiguous,
	}
	if found.tolerance < 0 {
		search.recordAbsentFiles(search.id, shape.UsedSlots)
		return nil
	}
	stored := pack.StoredRow{Sources: sources, Block: block, Shape: shape}
	data, _, err := search.readRowPrefix(ctx, stored, header.indexSize)
	if err != nil {
		return err
	}
	index, err := shard.ParseRowIndex(data, search.id, block)
	if err != nil || index.Shape != shape {
		return err
	}
	return search.visitRow(ctx, found, stored, index)
}

// offerMembers reads the whole row only if it is a better position for one of its members.
func (search *copySearch) offerMembers(
	ctx context.Context, found *foundRow, stored pack.StoredRow, index shard.RowIndex,
) error {
	if isImproved, err := search.isAnyMemberImproved(index.Members, found); !isImproved {
		return err
	}
	data, digest, err := search.readRowPrefix(ctx, stored, found.shape.GetCapacity())
	if err != nil {
		return err
	}
	for _, member := range index.Members {
		found.totalBytes += member.Length
	}
	for position, extent := range index.GetExtents(found.Volume, found.Block, digest) {
		member := index.Members[position]
		sought, isSought, err := search.sought.getEntry(member.Key)
		if copied := data[member.Offset:][:member.Length]; isSought &&
			shard.ComputeMemberChecksum(copied) == member.Checksum &&
			(pack.Member{Key: member.Key, Extent: sought.extent}).MatchesBytes(copied, search.dataSlots) {
			err = search.offerCopy(member.Key, found, extent)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (search *copySearch) isAnyMemberImproved(members []shard.Member, found *foundRow) (bool, error) {
	for _, member := range members {
		if sought, isSought, err := search.sought.getEntry(member.Key); err != nil ||
			isSought && sought.isImprovedBy(found) {
			return isSought, err
		}
	}
	return false, nil
}

// offerCopy requires that search.sought has key.
func (search *copySearch) offerCopy(key []byte, found *foundRow, extent shard.Extent) error {
	search.mutex.Lock()
	defer search.mutex.Unlock()
	sought, _, err := search.sought.getEntry(key)
	if err != nil || !sought.isImprovedBy(found) {
		return err
	}
	if sought.copyRow == nil {
		sought.ownTolerance = sought.tolerance
	}
	sought.tolerance, sought.copyRow, sought.copyExtent = found.tolerance, found, extent
	return search.sought.putEntry(key, sought)
}

// isImprovedBy prefers the later of two equally redundant copies, so that the result does not depend on the order of
// the search. An ambiguous copy ranks below the other copies, but not below the extent's own row, which has not been
// read and may be corrupt.
func (sought *soughtExtent) isImprovedBy(found *foundRow) bool {
	switch {
	case sought.copyRow != nil && sought.copyRow.isAmbiguous != found.isAmbiguous:
		return !found.isAmbiguous && found.tolerance > sought.ownTolerance
	case sought.copyRow == nil || found.tolerance != sought.tolerance:
		return found.tolerance > sought.tolerance
	}
	return compareRows(found, sought.copyRow) > 0
}

func compareRows(a, b *foundRow) int {
	return cmp.Or(cmp.Compare(a.Volume, b.Volume), cmp.Compare(a.Block, b.Block))
}
