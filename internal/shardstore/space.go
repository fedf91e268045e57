package shardstore

import (
	"cmp"
	"sync"

	"restripe/internal/errkind"
	"restripe/internal/rpc"
	"restripe/internal/shard"
)

// defaultReservePercent is the share of the capacity that is reserved if Options.ReservedBytes is 0.
const defaultReservePercent = 2

// Space describes the capacity of a Store. No field is negative.
type Space struct {
	CapacityBytes int64
	// FreeBytes is what every class but repair may still write.
	FreeBytes int64
	// RepairFreeBytes is what repair may still write. It includes half of the reserve.
	RepairFreeBytes int64
}

// spaceAccount derives free space from the file system and from the allocated size of each shard file.
type spaceAccount struct {
	directory                    Directory
	capacityBytes, reservedBytes int64

	mutex      sync.Mutex
	usageBytes map[shard.ID]int64
	// usedBytes is the sum of usageBytes.
	usedBytes int64
	// pendingBytes belongs to admitted writes that have not yet updated usageBytes.
	pendingBytes int64
}

func newSpaceAccount(directory Directory, capacityBytes, reservedBytes int64) *spaceAccount {
	return &spaceAccount{directory: directory, capacityBytes: capacityBytes, reservedBytes: reservedBytes, usageBytes: map[shard.ID]int64{}}
}

func (account *spaceAccount) getSpace() (Space, error) {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	return account.getSpaceLocked()
}

func (account *spaceAccount) getSpaceLocked() (Space, error) {
	disk, err := account.directory.GetDiskSpace()
	if err != nil {
		return Space{}, err
	}
	capacityBytes := cmp.Or(account.capacityBytes, disk.TotalBytes)
	reservedBytes := cmp.Or(account.reservedBytes, capacityBytes/100*defaultReservePercent)
	unusedBytes := min(capacityBytes-account.usedBytes, disk.AvailableBytes) - account.pendingBytes
	return Space{
		CapacityBytes:   capacityBytes,
		FreeBytes:       max(0, unusedBytes-reservedBytes),
		RepairFreeBytes: max(0, unusedBytes-reservedBytes/2),
	}, nil
}

// admitWrite subtracts byteCount from the free space until finishWrite, or returns errkind.NoSpace.
func (account *spaceAccount) admitWrite(class rpc.Class, byteCount int64) error {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	space, err := account.getSpaceLocked()
	if err != nil {
		return err
	}
	freeBytes := space.FreeBytes
	if class == rpc.ClassRepair {
		freeBytes = space.RepairFreeBytes
	}
	if byteCount > freeBytes {
		return errkind.NoSpace.Errorf("%d bytes exceed the %d bytes that are free for class %s", byteCount, freeBytes, class)
	}
	account.pendingBytes += byteCount
	return nil
}

func (account *spaceAccount) finishWrite(byteCount int64) {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	account.pendingBytes -= byteCount
}

// updateUsage records the allocated size of file. Calls for one id must not overlap.
func (account *spaceAccount) updateUsage(id shard.ID, file File) error {
	info, err := file.GetInfo()
	if err == nil {
		account.setUsage(id, info.AllocatedBytes)
	}
	return err
}

func (account *spaceAccount) setUsage(id shard.ID, allocatedBytes int64) {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	account.usedBytes += allocatedBytes - account.usageBytes[id]
	account.usageBytes[id] = allocatedBytes
	if allocatedBytes == 0 {
		delete(account.usageBytes, id)
	}
}
