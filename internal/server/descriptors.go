package server

import (
	"golang.org/x/sys/unix"

	"restripe/internal/rpc"
)

// maxReservedDescriptors costs 256 KiB of kernel memory.
const maxReservedDescriptors = 1 << 15

// ReserveDescriptorTable grows the process's table of file descriptors in advance. Linux doubles it on demand, and
// meanwhile blocks every open, dial and accept of the process for an RCU grace period, which takes tens of
// milliseconds.
func ReserveDescriptorTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC,
		int(min(limit.Cur, maxReservedDescriptors))-1); err == nil {
		_ = unix.Close(descriptor)
	}
}

// applyDescriptorLimit passes the process's RLIMIT_NOFILE to client.
func applyDescriptorLimit(client *rpc.Client) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil {
		client.SetDescriptorLimit(limit.Cur)
	}
}
