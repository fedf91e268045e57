package test

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"restripe/internal/devcluster"
)

// Counters of the kernel, summed over a cluster's processes. All but socketBytes are fields of /proc/PID/io.
const (
	deviceReadBytes  = "read_bytes"
	deviceWriteBytes = "write_bytes"
	// syscallWriteBytes counts writes to files and to sockets, closed ones included.
	syscallWriteBytes = "wchar"
	// socketBytes is tcpi_bytes_received of the TCP sockets that are open at the end of an interval.
	socketBytes = "socket_bytes"
)

// Layout of linux/inet_diag.h.
const (
	diagnosticRequestSize  = 56
	diagnosticMessageSize  = 72
	diagnosticInodeOffset  = 68
	diagnosticTCPInfoType  = 2
	tcpBytesReceivedOffset = unsafe.Offsetof(unix.TCPInfo{}.Bytes_received)
)

type counterSample struct {
	time            time.Time
	processCounters map[string]int64
	// socketCounters is keyed by inode.
	socketCounters map[uint32]int64
}

func sampleCounters(t *testing.T, nodes []devcluster.Node) counterSample {
	sample := counterSample{time: time.Now(), processCounters: map[string]int64{}, socketCounters: map[uint32]int64{}}
	bytesByInode := readSocketCounters(t)
	for _, node := range nodes {
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", node.PID))
		require.NoError(t, err)
		for line := range strings.Lines(string(content)) {
			var name string
			var count int64
			_, err := fmt.Sscan(line, &name, &count)
			require.NoError(t, err)
			sample.processCounters[strings.TrimSuffix(name, ":")] += count
		}
		for _, inode := range listSocketInodes(t, node.PID) {
			if byteCount, isTCP := bytesByInode[inode]; isTCP {
				sample.socketCounters[inode] = byteCount
			}
		}
	}
	return sample
}

// getIncrease returns the growth of the counter name since start.
func (sample counterSample) getIncrease(start counterSample, name string) int64 {
	if name != socketBytes {
		return sample.processCounters[name] - start.processCounters[name]
	}
	var increase int64
	for inode, byteCount := range sample.socketCounters {
		increase += byteCount - start.socketCounters[inode]
	}
	return increase
}

func listSocketInodes(t *testing.T, pid int) []uint32 {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	require.NoError(t, err)
	var inodes []uint32
	for _, path := range paths {
		target, _ := os.Readlink(path) // The descriptor may have been closed.
		var inode uint32
		if _, err := fmt.Sscanf(target, "socket:[%d]", &inode); err == nil {
			inodes = append(inodes, inode)
		}
	}
	return inodes
}

// readSocketCounters returns the received bytes of the IPv4 TCP sockets by inode, from sock_diag(7).
func readSocketCounters(t *testing.T) map[uint32]int64 {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	request, err := binary.Append(nil, binary.NativeEndian, unix.NlMsghdr{
		Len: unix.NLMSG_HDRLEN + diagnosticRequestSize, Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP,
	})
	require.NoError(t, err)
	request = append(request, unix.AF_INET, unix.IPPROTO_TCP, 1<<(diagnosticTCPInfoType-1), 0)
	request = binary.NativeEndian.AppendUint32(request, 1<<unix.BPF_TCP_ESTABLISHED)
	request = append(request, make([]byte, unix.NLMSG_HDRLEN+diagnosticRequestSize-len(request))...)
	require.NoError(t, unix.Sendto(descriptor, request, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}))

	bytesByInode := map[uint32]int64{}
	buffer := make([]byte, 64*kibibyte)
	for {
		byteCount, err := unix.Read(descriptor, buffer)
		require.NoError(t, err)
		messages, err := syscall.ParseNetlinkMessage(buffer[:byteCount])
		require.NoError(t, err)
		for _, message := range messages {
			if message.Header.Type == unix.NLMSG_DONE {
				return bytesByInode
			}
			require.EqualValues(t, unix.SOCK_DIAG_BY_FAMILY, message.Header.Type, "sock_diag failed: %x", message.Data)
			bytesByInode[binary.NativeEndian.Uint32(message.Data[diagnosticInodeOffset:])] = parseReceivedBytes(message.Data[diagnosticMessageSize:])
		}
	}
}

func parseReceivedBytes(attributes []byte) int64 {
	for len(attributes) >= unix.SizeofRtAttr {
		length := int(binary.NativeEndian.Uint16(attributes))
		if binary.NativeEndian.Uint16(attributes[2:]) == diagnosticTCPInfoType {
			return int64(binary.NativeEndian.Uint64(attributes[unix.SizeofRtAttr+tcpBytesReceivedOffset:]))
		}
		attributes = attributes[min(len(attributes), (length+unix.RTA_ALIGNTO-1)&^(unix.RTA_ALIGNTO-1)):]
	}
	return 0
}
