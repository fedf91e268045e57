package shardstore

import (
	"math"
	"unsafe"

	"golang.org/x/sys/unix"

	"restripe/internal/shard"
)

// fiemapCommand is FS_IOC_FIEMAP.
const fiemapCommand = 0xc020660b

// fiemapRequest is struct fiemap of linux/fiemap.h, followed by its array of struct fiemap_extent.
type fiemapRequest struct {
	offset, length                        int64
	flags, mappedCount, maxExtentCount, _ uint32
	extents                               [16]struct {
		offset, physicalOffset, length int64
		_                              [32]byte
	}
}

func (file osFile) CountPreallocatedBytes(sizeBytes int64) (byteCount int64) {
	for offset := shard.CountCoveringBlocks(sizeBytes) * shard.BlockSize; ; {
		request := fiemapRequest{offset: offset, length: math.MaxInt64 - offset}
		request.maxExtentCount = uint32(len(request.extents))
		err := runSyscall(file.File, "ioctl", func(descriptor int) error {
			_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), fiemapCommand, uintptr(unsafe.Pointer(&request)))
			if errno != 0 {
				return errno
			}
			return nil
		})
		if err != nil {
			return byteCount
		}
		for _, extent := range request.extents[:request.mappedCount] {
			byteCount += extent.offset + extent.length - max(offset, extent.offset)
			offset = extent.offset + extent.length
		}
		if request.mappedCount < request.maxExtentCount {
			return byteCount
		}
	}
}

// ReleasePreallocation truncates the file to its own size.
func (file osFile) ReleasePreallocation() error {
	info, err := file.GetInfo()
	if err != nil {
		return err
	}
	return file.Truncate(info.SizeBytes)
}
