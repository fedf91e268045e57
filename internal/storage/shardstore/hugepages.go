package shardstore

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"restripe/internal/base/blockingio"
)

// A direct read takes one entry of the disk's queue for each physically contiguous part of its buffer. A virtual disk
// can have only 256 entries, which 1 MiB of the Go heap fills. Large reads therefore go through bounce buffers in huge
// pages, which the heap cannot provide because it reuses small ones. See journal/split-speed.md.
const (
	hugePageBytes = 2 << 20
	// minBouncedBytes is the size from which the entries of a read cost more than a copy of its bytes.
	minBouncedBytes = 512 << 10
	// A bounce buffer holds 4 MiB of blocks at any offset, with their checksum pages.
	bounceBufferBytes = 4*segmentSize + checksumPageSize
	bounceBufferCount = 4
)

// getBounceBuffers returns the unused bounce buffers of the process, or nil if the kernel has no transparent huge
// pages. They are never unmapped, and become resident with their first use.
var getBounceBuffers = sync.OnceValue(func() chan []byte {
	region, err := unix.Mmap(
		-1,
		0,
		bounceBufferCount*bounceBufferBytes+2*hugePageBytes,
		unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_PRIVATE|unix.MAP_ANONYMOUS,
	)
	if err != nil || unix.Madvise(region, unix.MADV_HUGEPAGE) != nil {
		return nil
	}
	region = region[-uintptr(unsafe.Pointer(unsafe.SliceData(region)))%hugePageBytes:]
	buffers := make(chan []byte, bounceBufferCount)
	for index := range bounceBufferCount {
		buffers <- region[index*bounceBufferBytes:][:bounceBufferBytes]
	}
	return buffers
})

// readDirectVectors is preadv for a descriptor with O_DIRECT. A large read waits for a bounce buffer, because in small
// pages it would delay all others.
func readDirectVectors(descriptor int, vectors [][]byte, offset int64) (int, error) {
	requestedBytes := 0
	for _, vector := range vectors {
		requestedBytes += len(vector)
	}
	if requestedBytes < minBouncedBytes || requestedBytes > bounceBufferBytes || getBounceBuffers() == nil {
		return blockingio.Preadv(descriptor, vectors, offset)
	}
	buffer := <-getBounceBuffers()
	defer func() { getBounceBuffers() <- buffer }()
	byteCount, err := blockingio.Preadv(descriptor, [][]byte{buffer[:requestedBytes]}, offset)
	uncopied := buffer[:max(0, byteCount)]
	for _, vector := range vectors {
		uncopied = uncopied[copy(vector, uncopied):]
	}
	return byteCount, err
}
