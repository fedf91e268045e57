package test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/tcpinfo"
	"restripe/internal/devtools/devcluster"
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

type counterSample struct {
	time            time.Time
	processCounters map[string]int64
	// socketCounters is keyed by inode.
	socketCounters map[uint32]int64
}

func sampleCounters(t *testing.T, nodes []devcluster.Node) counterSample {
	sample := counterSample{time: time.Now(), processCounters: map[string]int64{}, socketCounters: map[uint32]int64{}}
	countersByInode, err := tcpinfo.ReadCounters()
	require.NoError(t, err)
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
		for _, inode := range tcpinfo.ListSocketInodes(node.PID) {
			if counters, isTCP := countersByInode[inode]; isTCP {
				sample.socketCounters[inode] = counters.ReceivedBytes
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
