package rpc

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// nonblockingConnection reads and writes a TCP socket without telling the Go scheduler. That is safe because the
// descriptor is non-blocking and a call moves at most batchBytes. Each call of package net wakes the runtime's
// monitor thread, which then polls every 20 µs and hands the processor to another thread. See journal/throughput.md.
type nonblockingConnection struct {
	net.Conn
	raw syscall.RawConn
}

func (connection nonblockingConnection) Read(buffer []byte) (byteCount int, err error) {
	var errno syscall.Errno
	err = connection.raw.Read(func(descriptor uintptr) bool {
		byteCount, errno = runSocketCall(unix.SYS_READ, descriptor, buffer, 0)
		return errno != unix.EAGAIN
	})
	switch {
	case err == nil && errno != 0:
		err = os.NewSyscallError("read", errno)
	case err == nil && byteCount == 0 && len(buffer) > 0:
		err = io.EOF
	}
	return byteCount, err
}

func (connection nonblockingConnection) Write(buffer []byte) (total int, err error) {
	var errno syscall.Errno
	err = connection.raw.Write(func(descriptor uintptr) bool {
		for errno = 0; errno == 0 && total < len(buffer); {
			var byteCount int
			byteCount, errno = runSocketCall(unix.SYS_WRITE, descriptor, buffer[total:], 0)
			total += byteCount
		}
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return total, err
}

// socketOrder shows the race detector that a send precedes the receipt of its bytes, as package syscall would.
var socketOrder atomic.Uint32

// runSocketCall runs read, write, or recvfrom with flags. It returns 0 bytes with every error.
func runSocketCall(number, descriptor uintptr, buffer []byte, flags uintptr) (int, syscall.Errno) {
	socketOrder.Add(1)
	defer socketOrder.Load()
	for {
		byteCount, _, errno := unix.RawSyscall6(
			number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))),
			uintptr(min(len(buffer), batchBytes)), flags, 0, 0,
		)
		if errno == 0 {
			return int(byteCount), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// readTCPInfo and writeTCPOption run for each burst, so they also bypass the scheduler.
func readTCPInfo(descriptor uintptr) (*unix.TCPInfo, error) {
	info, length := &unix.TCPInfo{}, uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(
		unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(info)),
		uintptr(unsafe.Pointer(&length)), 0,
	)
	if errno != 0 {
		return nil, os.NewSyscallError("getsockopt", errno)
	}
	return info, nil
}

func writeTCPOption(descriptor, name uintptr, value int32) {
	_, _, _ = unix.RawSyscall6(
		unix.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, name, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value),
		0,
	)
}
