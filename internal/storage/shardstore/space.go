package shardstore

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
)

const (
	// defaultReservePercent is the share of the capacity that is reserved if Options.ReservedBytes is 0.
	defaultReservePercent = 2
	// toleratedRackCount makes the default reserve hold the repair of a rack of 3%: clients and splits leave one
	// part in toleratedRackCount of the space for shards. Repair's half of ReservedBytes is the margin for whole shards.
	toleratedRackCount = 33
	// leaseDuration frees the space of a build that is paused or abandoned.
	leaseDuration = time.Minute
)

// Space describes the capacity of a Store. No field is negative.
type Space struct {
	CapacityBytes int64
	// FreeBytes is what clients may still write.
	FreeBytes int64
	// RepairFreeBytes is what repair may still write. It includes half of the reserve, and getRackRepairBytes.
	RepairFreeBytes int64
	// ReservedBytes is the size of the reserve, from which the limits of conversion follow; see shard.SpaceUse.
	ReservedBytes int64
}

// spaceAccount derives free space from the file system and from the allocated size of each shard file.
type spaceAccount struct {
	directory                    Directory
	capacityBytes, reservedBytes int64
	hasMetadata                  bool

	// isReleasing is true while releasePreallocation runs.
	isReleasing atomic.Bool

	mutex      sync.Mutex
	usageBytes map[shard.ID]int64
	// usedBytes is the sum of usageBytes.
	usedBytes int64
	// pendingBytes belongs to admitted writes that have not yet updated usageBytes.
	pendingBytes int64
	leases       map[shard.ID]spaceLease
	// replacements holds each shard that has had a lease of ReplacementUse, until a shard of its volume is deleted.
	replacements map[shard.ID]bool
	// preallocatedBytes holds what lay beyond the end of each file at its last change. The file system may have freed
	// it since.
	preallocatedBytes map[shard.ID]int64
}

// spaceLease lets a shard grow to sizeBytes. What it has yet to allocate is not free for others.
type spaceLease struct {
	use       shard.SpaceUse
	sizeBytes int64
	expiresAt time.Time
}

func newSpaceAccount(directory Directory, options Options) *spaceAccount {
	return &spaceAccount{
		directory: directory, capacityBytes: options.CapacityBytes, reservedBytes: options.ReservedBytes,
		hasMetadata: options.HasMetadata,
		usageBytes:  map[shard.ID]int64{}, leases: map[shard.ID]spaceLease{},
		replacements: map[shard.ID]bool{}, preallocatedBytes: map[shard.ID]int64{},
	}
}

func (account *spaceAccount) getSpace() (Space, error) {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	return account.getSpaceLocked()
}

func (account *spaceAccount) getReservedBytes(capacityBytes int64) int64 {
	return cmp.Or(account.reservedBytes, capacityBytes/100*defaultReservePercent)
}

// getRackRepairBytes returns the space that clients leave beside the reserve. It is a share of what shards can use, not
// of capacityBytes, so that a file system that other files have nearly filled still takes writes.
func (account *spaceAccount) getRackRepairBytes(capacityBytes, availableBytes int64) int64 {
	if account.reservedBytes != 0 {
		return 0
	}
	usableBytes := min(capacityBytes, account.usedBytes+availableBytes) - account.getReservedBytes(capacityBytes)
	return max(0, usableBytes) / toleratedRackCount
}

func (account *spaceAccount) getSpaceLocked() (Space, error) {
	disk, err := account.directory.GetDiskSpace()
	if err != nil {
		return Space{}, err
	}
	capacityBytes := cmp.Or(account.capacityBytes, disk.TotalBytes)
	reservedBytes := account.getReservedBytes(capacityBytes)
	unusedBytes := min(capacityBytes-account.usedBytes, disk.AvailableBytes) - account.pendingBytes
	// Metadata is low on space below three quarters of the reserve, so shards share only the last quarter. The limit
	// of clients stays the same. A capacity that leaves the file system more free space needs no such share.
	metadataBytes := reservedBytes / 4 * 3
	if account.hasMetadata && disk.AvailableBytes < capacityBytes-account.usedBytes+metadataBytes/2 {
		unusedBytes, reservedBytes = unusedBytes-metadataBytes, reservedBytes-metadataBytes
	}
	for id := range account.leases {
		unusedBytes -= account.getLeasedBytesLocked(id)
	}
	// New parity that replaces old parity first takes its quarter of the reserve, and not the space of clients.
	borrowedBytes := min(account.sumReplacementBytesLocked(reservedBytes/4), reservedBytes/4)
	rackRepairBytes := account.getRackRepairBytes(capacityBytes, disk.AvailableBytes)
	return Space{
		CapacityBytes:   capacityBytes,
		FreeBytes:       max(0, unusedBytes+borrowedBytes-reservedBytes-rackRepairBytes),
		RepairFreeBytes: max(0, unusedBytes-reservedBytes/2),
		ReservedBytes:   reservedBytes,
	}, nil
}

// getLeasedBytesLocked returns what the shard may still allocate under its lease, and removes a lease that has expired.
func (account *spaceAccount) getLeasedBytesLocked(id shard.ID) int64 {
	lease, exists := account.leases[id]
	if !exists || time.Now().After(lease.expiresAt) {
		delete(account.leases, id)
		return 0
	}
	return max(0, lease.sizeBytes-account.usageBytes[id])
}

// sumReplacementBytesLocked adds the stored and leased bytes of the replacements until they exceed maxBytes, and
// removes those that have none.
func (account *spaceAccount) sumReplacementBytesLocked(maxBytes int64) (byteCount int64) {
	for id := range account.replacements {
		heldBytes := account.usageBytes[id] + account.getLeasedBytesLocked(id)
		if heldBytes == 0 {
			delete(account.replacements, id)
		}
		byteCount += heldBytes
		if byteCount > maxBytes {
			break
		}
	}
	return byteCount
}

// loadReplacements takes the files at a start. A parity shard is a replacement if older ones of its volume and index
// cover all of its slots, which the shards of one layout never do.
func (account *spaceAccount) loadReplacements(ids []shard.ID) {
	parities := map[shard.VolumeID][]shard.ID{}
	for _, id := range ids {
		if !id.Role.IsData() {
			parities[id.Volume] = append(parities[id.Volume], id)
		}
	}
	for _, files := range parities {
		for _, id := range files {
			if isCoveredByOlderParity(id, files) {
				account.replacements[id] = true
			}
		}
	}
}

// isCoveredByOlderParity reports whether some of files, with lower numbers than id, partition its slots.
func isCoveredByOlderParity(id shard.ID, files []shard.ID) bool {
	return id.Role.Start == id.Role.End || slices.ContainsFunc(files, func(older shard.ID) bool {
		remainder := id
		remainder.Role.Start = older.Role.End
		return older.Number < id.Number && older.Role.Index == id.Role.Index && older.Role.Start == id.Role.Start &&
			older.Role.Start < older.Role.End && older.Role.End <= id.Role.End && isCoveredByOlderParity(remainder, files)
	})
}

// checkReplacementLocked admits one volume's replacements in any case, and those of further volumes only if all
// together fit in a quarter of the reserve and the space of GrowthUse.
func (account *spaceAccount) checkReplacementLocked(id shard.ID, sizeBytes int64) error {
	space, err := account.getSpaceLocked()
	heldBytes, hasBegun := account.sumReplacementBytesLocked(space.ReservedBytes/4), account.usageBytes[id] > 0
	for other := range account.replacements {
		hasBegun = hasBegun || other.Volume == id.Volume
	}
	allowedBytes := max(
		0,
		space.ReservedBytes/4-heldBytes,
	) + shard.GrowthUse.GetFreeBytes(
		space.FreeBytes,
		space.RepairFreeBytes,
		space.ReservedBytes,
	)
	if err != nil || heldBytes == 0 || hasBegun || sizeBytes <= allowedBytes {
		return err
	}
	return shard.ErrAwaitsRetirement.Errorf(
		"the node is nearly full, and other volumes have yet to free at least %d bytes of their conversions",
		heldBytes,
	)
}

func (account *spaceAccount) requireFreeBytesLocked(use shard.SpaceUse, byteCount int64) error {
	space, err := account.getSpaceLocked()
	if err != nil {
		return err
	}
	freeBytes := use.GetFreeBytes(space.FreeBytes, space.RepairFreeBytes, space.ReservedBytes)
	if byteCount > freeBytes {
		return errkind.NoSpace.Errorf("%d bytes exceed the %d bytes that are free for %s", byteCount, freeBytes, use)
	}
	return nil
}

// ReserveSpace sets aside the space that the shard lacks to hold payloadBytes, or returns errkind.NoSpace. The
// lease lasts a minute and is kept in memory, so a build renews it as it runs. Delete ends it.
func (store *Store) ReserveSpace(id shard.ID, use shard.SpaceUse, payloadBytes int64) error {
	if payloadBytes < 0 || payloadBytes > maxBlockCount*shard.BlockSize || use >= shard.SpaceUseCount {
		return errkind.Invalid.Errorf("reserve space for shard %s: invalid size %d or use %d", id, payloadBytes, use)
	}
	return wrapError(
		"reserve space for shard",
		id,
		store.space.takeLease(id, use, payloadBytes+payloadBytes/blocksPerSegment),
	)
}

func (account *spaceAccount) takeLease(id shard.ID, use shard.SpaceUse, sizeBytes int64) error {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	if use == shard.ReplacementUse {
		if err := account.checkReplacementLocked(id, sizeBytes); err != nil {
			return err
		}
	}
	if err := account.requireFreeBytesLocked(
		use,
		sizeBytes-account.usageBytes[id]-account.getLeasedBytesLocked(id),
	); err != nil {
		return err
	}
	account.leases[id] = spaceLease{use, sizeBytes, time.Now().Add(leaseDuration)}
	if use == shard.ReplacementUse {
		account.replacements[id] = true
	}
	return nil
}

func (account *spaceAccount) releaseLease(id shard.ID) {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	delete(account.leases, id)
	maps.DeleteFunc(account.replacements, func(other shard.ID, _ bool) bool { return other.Volume == id.Volume })
}

// admitWrite subtracts pendingBytes from the free space until finishWrite, or returns errkind.NoSpace.
// A shard that has not used up its lease needs no free space.
func (account *spaceAccount) admitWrite(
	ctx context.Context,
	id shard.ID,
	byteCount int64,
) (pendingBytes int64, err error) {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	if account.getLeasedBytesLocked(id) > 0 {
		return 0, nil
	}
	if err := account.requireFreeBytesLocked(account.getWriteUseLocked(ctx, id), byteCount); err != nil {
		return 0, err
	}
	account.pendingBytes += byteCount
	return byteCount, nil
}

// getWriteUseLocked keeps the limit of a lease that is used up, because a sparse shard has more checksum pages than its
// lease covers. A conversion without a lease gets the strictest limit.
func (account *spaceAccount) getWriteUseLocked(ctx context.Context, id shard.ID) shard.SpaceUse {
	class := qos.GetClass(ctx)
	lease, isLeased := account.leases[id]
	switch {
	case class == qos.ClassRepair:
		return shard.RepairUse
	case class == qos.ClassPacking:
		// No move takes the space of a repair.
		return min(shard.GetSpaceUse(ctx), shard.ReplacementUse)
	case class != qos.ClassConversion:
		return shard.ClientUse
	case isLeased:
		return lease.use
	default:
		return shard.GrowthUse
	}
}

func (account *spaceAccount) finishWrite(byteCount int64) {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	account.pendingBytes -= byteCount
}

// updateUsage records the allocated size of file. It excludes preallocation, which XFS frees minutes after the
// last write, when no call would correct the recorded size. Calls for one id must not overlap.
func (account *spaceAccount) updateUsage(id shard.ID, file File) error {
	info, err := file.GetInfo()
	if err == nil {
		preallocatedBytes := file.CountPreallocatedBytes(info.SizeBytes)
		account.setUsage(id, info.AllocatedBytes-preallocatedBytes, preallocatedBytes)
	}
	return err
}

func (account *spaceAccount) setUsage(id shard.ID, allocatedBytes, preallocatedBytes int64) {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	account.usedBytes += allocatedBytes - account.usageBytes[id]
	account.usageBytes[id] = allocatedBytes
	if allocatedBytes == 0 {
		delete(account.usageBytes, id)
	}
	account.preallocatedBytes[id] = preallocatedBytes
	if preallocatedBytes == 0 {
		delete(account.preallocatedBytes, id)
	}
}
