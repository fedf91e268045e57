package clock

import (
	"hash/crc64"
	"os"
	"sync"
)

// MachineID is equal in processes that share a kernel, and thereby their wall clock and their monotonic clock.
type MachineID uint64

// GetMachineID derives the ID from the kernel's boot ID. All processes that cannot read that count as one machine.
var GetMachineID = sync.OnceValue(func() MachineID {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return MachineID(crc64.Checksum(bootID, crc64.MakeTable(crc64.ECMA)))
})
