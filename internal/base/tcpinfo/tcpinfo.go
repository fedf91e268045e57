// Package tcpinfo reads the kernel's byte counters of TCP sockets, to check restripe's own counters and caps.
package tcpinfo

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Layout of linux/inet_diag.h.
const (
	diagnosticRequestSize = 56
	diagnosticMessageSize = 72
	diagnosticInodeOffset = 68
	diagnosticTCPInfoType = 2
	bytesAckedOffset      = unsafe.Offsetof(unix.TCPInfo{}.Bytes_acked)
	bytesReceivedOffset   = unsafe.Offsetof(unix.TCPInfo{}.Bytes_received)
)

// Counters holds payload bytes. SentBytes counts those that the peer has acknowledged.
type Counters struct {
	SentBytes, ReceivedBytes int64
}

// ListSocketInodes returns the inodes of the sockets that the process pid has open.
func ListSocketInodes(pid int) []uint32 {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // The pattern is valid.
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

// ReadCounters returns the counters of the established IPv4 sockets of this network namespace by inode, from
// sock_diag(7).
func ReadCounters() (map[uint32]Counters, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, fmt.Errorf("open a sock_diag socket: %w", err)
	}
	defer unix.Close(descriptor)
	if err := unix.Sendto(descriptor, encodeRequest(), 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return nil, fmt.Errorf("send the sock_diag request: %w", err)
	}
	countersByInode := map[uint32]Counters{}
	buffer := make([]byte, 64<<10)
	for {
		byteCount, err := unix.Read(descriptor, buffer)
		if err != nil {
			return nil, fmt.Errorf("read the sock_diag response: %w", err)
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:byteCount])
		if err != nil {
			return nil, fmt.Errorf("parse the sock_diag response: %w", err)
		}
		for _, message := range messages {
			if message.Header.Type == unix.NLMSG_DONE {
				return countersByInode, nil
			}
			if message.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
				return nil, fmt.Errorf("sock_diag returned message type %d: %x", message.Header.Type, message.Data)
			}
			countersByInode[binary.NativeEndian.Uint32(message.Data[diagnosticInodeOffset:])] = parseCounters(
				message.Data[diagnosticMessageSize:])
		}
	}
}

func encodeRequest() []byte {
	request, _ := binary.Append(nil, binary.NativeEndian, unix.NlMsghdr{ // The type has a fixed size.
		Len: unix.NLMSG_HDRLEN + diagnosticRequestSize, Type: unix.SOCK_DIAG_BY_FAMILY,
		Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP,
	})
	request = append(request, unix.AF_INET, unix.IPPROTO_TCP, 1<<(diagnosticTCPInfoType-1), 0)
	request = binary.NativeEndian.AppendUint32(request, 1<<unix.BPF_TCP_ESTABLISHED)
	return append(request, make([]byte, unix.NLMSG_HDRLEN+diagnosticRequestSize-len(request))...)
}

func parseCounters(attributes []byte) Counters {
	for len(attributes) >= unix.SizeofRtAttr {
		length := int(binary.NativeEndian.Uint16(attributes))
		if binary.NativeEndian.Uint16(attributes[2:]) == diagnosticTCPInfoType {
			info := attributes[unix.SizeofRtAttr:]
			return Counters{
				SentBytes:     int64(binary.NativeEndian.Uint64(info[bytesAckedOffset:])),
				ReceivedBytes: int64(binary.NativeEndian.Uint64(info[bytesReceivedOffset:])),
			}
		}
		attributes = attributes[min(len(attributes), (length+unix.RTA_ALIGNTO-1)&^(unix.RTA_ALIGNTO-1)):]
	}
	return Counters{}
}
