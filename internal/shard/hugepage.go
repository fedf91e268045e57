package shard

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageSize = 2 << 20

// requestHugePages asks Linux to back a new buffer of at least hugePageSize with transparent huge pages. A direct read
// then needs one entry of the disk's queue per 2 MiB instead of one per 4 KiB; see journal/split-speed.md.
// Smaller buffers serve clients, which must not wait for the kernel to compact memory.
func requestHugePages(buffer []byte) {
	if len(buffer) < hugePageSize {
		return
	}
	// The buffer is not aligned, so the range includes its neighbors in the first and last huge page.
	// The advice changes no contents, and a failure costs only speed.
	address := uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))
	start, end := address&^(hugePageSize-1), (address+uintptr(len(buffer))+hugePageSize-1)&^(hugePageSize-1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
}
