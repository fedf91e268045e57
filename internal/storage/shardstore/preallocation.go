package shardstore

import (
	"math"
	"unsafe"

	"golang.org/x/sys/unix"

	"restripe/internal/shard"
)

const (
	// fiemapCommand is FS_IOC_FIEMAP.
	fiemapCommand = 0xc020660b
	// These are FIEMAP_EXTENT_DELALLOC and FIEMAP_EXTENT_UNWRITTEN.
	delayedExtentFlag   = 0x4
	unwrittenExtentFlag = 0x800
)

// fiemapRequest is struct fiemap of linux/fiemap.h, followed by its array of extents.
type fiemapRequest struct {
	offset, length                        int64
	flags, mappedCount, maxExtentCount, _ uint32
	extents                               [16]fiemapExtent
}

// fiemapExtent is struct fiemap_extent.
type fiemapExtent struct {
	offset, physicalOffset, length int64
	_                              [16]byte
	flags                          uint32
	_                              [12]byte
}

// listExtents returns the extents that overlap the bytes [offset, end), in order, up to the first error.
func (file osFile) listExtents(offset, end int64) (extents []fiemapExtent) {
	for offset < end {
		request := fiemapRequest{offset: offset, length: end - offset}
		request.maxExtentCount = uint32(len(request.extents))
		err := runSyscall(file.File, "ioctl", func(descriptor int) error {
			_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), fiemapCommand, uintptr(unsafe.Pointer(&request)))
			if errno != 0 {
				return errno
			}
			return nil
		})
		if err != nil {
			break
		}
		extents = append(extents, request.extents[:request.mappedCount]...)
		if request.mappedCount < request.maxExtentCount {
			break
		}
		last := extents[len(extents)-1]
		offset = last.offset + last.length
	}
	return extents
}

func (file osFile) CountPreallocatedBytes(sizeBytes int64) (byteCount int64) {
	offset := shard.CountCoveringBlocks(sizeBytes) * shard.BlockSize
	for _, extent := range file.listExtents(offset, math.MaxInt64) {
		byteCount += extent.offset + extent.length - max(offset, extent.offset)
	}
	return byteCount
}

func (file osFile) IsWritten(offset, length int64) bool {
	end := offset + length
	for _, extent := range file.listExtents(offset, end) {
		// XFS delays the allocation of what it preallocates, too.
		if extent.offset > offset || extent.flags&(unwrittenExtentFlag|delayedExtentFlag) != 0 {
			return false
		}
		offset = extent.offset + extent.length
	}
	return offset >= end
}

// ReleasePreallocation truncates the file to its own size.
func (file osFile) ReleasePreallocation() error {
	info, err := file.GetInfo()
	if err != nil {
		return err
	}
	return file.Truncate(info.SizeBytes)
}
