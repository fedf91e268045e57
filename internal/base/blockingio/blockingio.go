// Package blockingio makes the system calls that always wait for a disk, and releases the caller's processor first.
//
// An ordinary system call keeps its processor (a P of the Go scheduler) until the runtime's monitor thread notices,
// which can take 10 ms or more. On a node with few processors, concurrent syncs would thereby delay every client read.
// See journal/wave-latency.md.
package blockingio

import (
	"math/bits"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime keeps these two functions linkable and their signatures fixed; see go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// runSyscall must not grow its stack or call the race detector while it has no processor.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func runSyscall(number, argument1, argument2, argument3, argument4, argument5 uintptr) (int, error) {
	enterBlockingSyscall()
	result, _, errno := syscall.RawSyscall6(number, argument1, argument2, argument3, argument4, argument5, 0)
	exitSyscall()
	if errno != 0 {
		return -1, errno
	}
	return int(result), nil
}

// Fsync is unix.Fsync.
func Fsync(descriptor int) error {
	_, err := runSyscall(unix.SYS_FSYNC, uintptr(descriptor), 0, 0, 0, 0)
	return err
}

// Fdatasync is unix.Fdatasync.
func Fdatasync(descriptor int) error {
	_, err := runSyscall(unix.SYS_FDATASYNC, uintptr(descriptor), 0, 0, 0, 0)
	return err
}

// SyncFileRange is unix.SyncFileRange on 64-bit machines, with the flags that write the range and wait for it.
func SyncFileRange(descriptor int, offset, length int64) error {
	_, err := runSyscall(unix.SYS_SYNC_FILE_RANGE, uintptr(descriptor), uintptr(offset), uintptr(length),
		unix.SYNC_FILE_RANGE_WRITE_AND_WAIT, 0)
	return err
}

// Unlinkat is unix.Unlinkat without flags.
func Unlinkat(directoryDescriptor int, name string) error {
	namePointer, err := unix.BytePtrFromString(name)
	if err == nil {
		_, err = runSyscall(unix.SYS_UNLINKAT, uintptr(directoryDescriptor), uintptr(unsafe.Pointer(namePointer)), 0, 0,
			0)
	}
	return err
}

// Preadv is unix.Preadv.
func Preadv(descriptor int, vectors [][]byte, offset int64) (int, error) {
	return transferVectors(unix.SYS_PREADV, descriptor, vectors, offset)
}

// Pwritev is unix.Pwritev.
func Pwritev(descriptor int, vectors [][]byte, offset int64) (int, error) {
	return transferVectors(unix.SYS_PWRITEV, descriptor, vectors, offset)
}

func transferVectors(number uintptr, descriptor int, vectors [][]byte, offset int64) (int, error) {
	iovecs := make([]unix.Iovec, len(vectors))
	for index, vector := range vectors {
		iovecs[index].Base = unsafe.SliceData(vector)
		iovecs[index].SetLen(len(vector))
	}
	// The kernel takes the offset as two machine words.
	highOffset := uintptr(uint64(offset) >> (bits.UintSize - 1) >> 1)
	return runSyscall(number, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(iovecs))),
		uintptr(len(iovecs)), uintptr(offset), highOffset)
}
