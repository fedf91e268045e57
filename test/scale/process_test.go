// Package scale measures the control plane of a large cluster on one machine. Its nodes are real, on empty
// in-memory disks. Each metadata server is a process, and the storage nodes of a rack share one.
package scale

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/config"
	"restripe/internal/server"
	"restripe/internal/shardstore/memfs"
)

// childVariable makes the test binary run the nodes that its standard input describes.
const childVariable = "RESTRIPE_SCALE_CHILD"

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		os.Exit(m.Run())
	}
	slog.SetDefault(slog.New(slog.DiscardHandler))
	fmt.Fprintln(os.Stderr, runNodes(os.Stdin))
	os.Exit(1)
}

func runNodes(input io.Reader) error {
	var nodes []config.Server
	if err := json.NewDecoder(input).Decode(&nodes); err != nil {
		return err
	}
	servers, ctx := errgroup.WithContext(context.Background())
	for _, node := range nodes {
		servers.Go(func() error {
			return server.RunOnFileSystems(ctx, node, server.FileSystems{Metadata: vfs.NewMem(), Shards: memfs.New()})
		})
	}
	return servers.Wait()
}

// startProcess runs nodes until the end of b.
func startProcess(b *testing.B, nodes []config.Server) *os.Process {
	encoded, err := json.Marshal(nodes)
	require.NoError(b, err)
	command := exec.Command(os.Args[0])
	command.Env, command.Stdin, command.Stderr = append(os.Environ(), childVariable+"=1", "GOMAXPROCS=1"), bytes.NewReader(encoded), os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(b, command.Start())
	b.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	return command.Process
}

// usage is what a process has used since its start. Its disks are in memory, so its bytes are those of its sockets.
type usage struct {
	cpuTime   time.Duration
	byteCount int64
}

func readUsage(b *testing.B, process *os.Process) usage {
	const clockTick = 10 * time.Millisecond
	readSum := func(name string, fieldIndexes ...int) (sum int64) {
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", process.Pid, name))
		require.NoError(b, err)
		for _, index := range fieldIndexes {
			value, err := strconv.ParseInt(strings.Fields(string(content))[index], 10, 64)
			require.NoError(b, err)
			sum += value
		}
		return sum
	}
	// The fields are utime and stime, and rchar and wchar.
	return usage{time.Duration(readSum("stat", 13, 14)) * clockTick, readSum("io", 1, 3)}
}
