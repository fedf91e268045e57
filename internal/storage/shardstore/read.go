package shardstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
)

const (
	// maxReadDepth is the number of concurrent transfers of one background read, and readSlotCount that of the
	// additional ones of all reads.
	maxReadDepth  = 8
	readSlotCount = 32
	// A conversion that needs fewer than minDenseBlocks of a segment reads only the sectors that hold their entries. The
	// whole checksum page would add over 3% to its bytes.
	minDenseBlocks = 32
	sectorSize     = 512
)

// Read fills buffer with the payload and tags of ranges, and verifies every block. Background classes
// bypass the page cache. After an error the contents of buffer are undefined.
//
// A hole, a short or missing file, EIO and a checksum mismatch have kind errkind.Corrupt.
func (store *Store) Read(ctx context.Context, id shard.ID, ranges shard.Ranges, buffer shard.Buffer) error {
	isJournaled := store.journal.hasOverlap(id, ranges)
	err := store.readShard(ctx, id, ranges, buffer)
	// A failed sync discards cached writes, which the journal can restore.
	if isJournaled && errors.Is(err, errkind.Corrupt) {
		if err := store.journal.flushOverlap(id, ranges); err != nil {
			return wrapReadError("read shard", id, err)
		}
		return store.readShard(ctx, id, ranges, buffer)
	}
	return err
}

func (store *Store) readShard(ctx context.Context, id shard.ID, ranges shard.Ranges, buffer shard.Buffer) error {
	if err := validateRequest(id, ranges, buffer); err != nil || len(buffer) == 0 {
		return err
	}
	if err := ctx.Err(); err != nil {
		return wrapError("read shard", id, err)
	}
	class := qos.GetClass(ctx)
	if isBackgroundClass(class) {
		return wrapReadError("read shard", id, store.health.observeError(store.readDirectly(class, id, ranges, buffer)))
	}
	err := store.handles.runWithFile(id, false, func(file *shardFile) error {
		return store.readBlocks(class, file, id, ranges, buffer)
	})
	return wrapReadError("read shard", id, store.health.observeError(err))
}

func (store *Store) readDirectly(class qos.Class, id shard.ID, ranges shard.Ranges, buffer shard.Buffer) error {
	file, err := store.directory.OpenFile(GetFileName(id), OpenDirect)
	if err != nil {
		return err
	}
	defer file.Close()
	// The Go runtime aligns allocations above 32 KiB to pages, so large reads need no copy.
	if getAlignmentPadding(buffer) == 0 {
		return store.readBlocks(class, file, id, ranges, buffer)
	}
	aligned, allocation := allocateAligned(len(buffer))
	defer pool.Put(allocation)
	err = store.readBlocks(class, file, id, ranges, aligned)
	copy(buffer, aligned)
	return err
}

func (store *Store) readBlocks(
	class qos.Class,
	file File,
	id shard.ID,
	ranges shard.Ranges,
	buffer shard.Buffer,
) error {
	pages, allocation := allocateAligned(int(countSegments(ranges)) * checksumPageSize)
	defer pool.Put(allocation)
	readsSectors := class == qos.ClassConversion && !store.hasLargeSectors.Load()
	transfers, partEntries := planRead(ranges, buffer.GetPayload(), pages, readsSectors)
	if err := store.runReads(class, file, transfers); readsSectors && errors.Is(err, syscall.EINVAL) {
		store.hasLargeSectors.Store(true)
		return store.readBlocks(class, file, id, ranges, buffer)
	} else if err != nil {
		return err
	}
	err := verifyEntries(id, ranges, buffer, partEntries)
	if err != nil {
		// XFS reports cached zero pages of a preallocated range as data, which would mislead ListAllocatedRanges.
		dropCachedPages(file, transfers)
	}
	return err
}

// runReads overlaps the direct reads of a fragmented range, which get no readahead, so that the disk can sort
// and merge them. readSlots bounds the extra threads that a hung disk can block. A hard disk gets them one at a time.
func (store *Store) runReads(class qos.Class, file File, transfers []transfer) error {
	readTransfer := func(index int) error {
		byteCount, err := file.ReadVectors(transfers[index].vectors, transfers[index].offset)
		store.byteCounts[class].read.Add(int64(byteCount))
		return err
	}
	var nextIndex atomic.Int64
	readRemaining := func() error {
		for index := nextIndex.Add(1) - 1; index < int64(len(transfers)); index = nextIndex.Add(1) - 1 {
			if err := readTransfer(int(index)); err != nil {
				return err
			}
		}
		return nil
	}
	if !isBackgroundClass(class) {
		return store.gate.runClientRead(readRemaining)
	}
	if store.gate.isActive() {
		return store.gate.runSteps(len(transfers), readTransfer)
	}
	defer func(startedAt time.Time) { store.gate.recordDuration(time.Since(startedAt)) }(time.Now())
	var readers errgroup.Group
	for count := 1; count < min(len(transfers), maxReadDepth) && store.readSlots.TryAcquire(1); count++ {
		readers.Go(func() error {
			defer store.readSlots.Release(1)
			return readRemaining()
		})
	}
	err := readRemaining()
	return cmp.Or(err, readers.Wait())
}

// selectEntrySectors returns the sectors of the checksum page of a segment that a read of ranges fetches.
func selectEntrySectors(ranges shard.Ranges, segmentIndex int64, readsSectors bool) (sectors shard.Ranges) {
	wholePage := shard.NewRanges(0, checksumPageSize/sectorSize)
	if !readsSectors {
		return wholePage
	}
	blocks := shard.NewRanges(segmentIndex*blocksPerSegment, blocksPerSegment).IntersectRanges(ranges)
	if blocks.CountBlocks() >= minDenseBlocks {
		return wholePage
	}
	for _, blockIndex := range blocks.IterateBlocks {
		sectors = sectors.AddRanges(shard.NewRanges(blockIndex%blocksPerSegment*entrySize/sectorSize, 1))
	}
	return sectors
}

// planRead reads each checksum page once, and normally whole, so that one transfer spans consecutive segments.
// partEntries has one slice of pages for each part of splitAtSegments.
func planRead(
	ranges shard.Ranges,
	payload, pages []byte,
	readsSectors bool,
) (transfers []transfer, partEntries [][]byte) {
	var page []byte
	pageOffset := int64(-1)
	for position, part := range splitAtSegments(ranges) {
		if offset := getSegmentOffset(part.Start); offset != pageOffset {
			page, pages, pageOffset = pages[:checksumPageSize], pages[checksumPageSize:], offset
			for _, sectors := range selectEntrySectors(ranges, part.Start/blocksPerSegment, readsSectors) {
				transfers = appendVector(
					transfers,
					pageOffset+sectors.Start*sectorSize,
					page[sectors.Start*sectorSize:sectors.GetEnd()*sectorSize],
				)
			}
		}
		transfers = appendVector(
			transfers,
			GetBlockOffset(part.Start),
			payload[position*shard.BlockSize:][:part.Count*shard.BlockSize],
		)
		partEntries = append(partEntries, page[getEntryOffset(part.Start)-pageOffset:][:part.Count*entrySize])
	}
	return transfers, partEntries
}

// verifyEntries checks the payload of buffer against the entries, and copies their tags into buffer.
func verifyEntries(id shard.ID, ranges shard.Ranges, buffer shard.Buffer, partEntries [][]byte) error {
	seed := shard.ComputeSeed(id.Volume, id.Role)
	var entries []byte
	for position, blockIndex := range ranges.IterateBlocks {
		if len(entries) == 0 {
			entries, partEntries = partEntries[0], partEntries[1:]
		}
		tag, checksum := entries[:shard.TagSize], binary.LittleEndian.Uint64(entries[shard.TagSize:])
		if [entrySize]byte(entries) == [entrySize]byte{} {
			return errkind.Corrupt.Errorf("block %d is absent", blockIndex)
		}
		if checksum != computeChecksum(seed, blockIndex, xxh3.Hash(buffer.GetBlock(position)), tag) {
			return errkind.Corrupt.Errorf("block %d does not match its checksum", blockIndex)
		}
		copy(buffer.GetTag(position), tag)
		entries = entries[entrySize:]
	}
	return nil
}

// getAlignmentPadding returns the distance from the start of buffer to the next address that suits direct I/O.
func getAlignmentPadding(buffer []byte) int {
	return int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % shard.BlockSize)
}

// allocateAligned returns size bytes that suit direct I/O, and the pooled allocation that contains them.
func allocateAligned(size int) (aligned, allocation []byte) {
	allocation = pool.Get(size + shard.BlockSize)
	return allocation[getAlignmentPadding(allocation):][:size], allocation
}
