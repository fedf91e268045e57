package tablet

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func runWithTimeout(t *testing.T, function func() error) error {
	t.Helper()
	results := make(chan error, 1)
	go func() { results <- function() }()
	select {
	case err := <-results:
		return err
	case <-time.After(waitTimeout):
		require.FailNow(t, "the call has not returned")
		return nil
	}
}

func TestReadOfACorruptTableReturnsAndReportsTheFailure(t *testing.T) {
	t.Parallel()
	var hasFailed atomic.Bool
	options := HostOptions{Directory: t.TempDir(), CacheBytes: 1}
	fail := func(error) { hasFailed.Store(true) }
	database, err := openDatabase(options, newTestFileSystem(t, vfs.Default, fail), fail)
	require.NoError(t, err)
	require.NoError(t, database.Flush())
	paths, err := filepath.Glob(filepath.Join(options.Directory, "*"+tableSuffix))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteString("corrupt")
	require.NoError(t, err)
	require.NoError(t, file.Close())

	err = runWithTimeout(t, func() error { return checkIdentity(database, options.Self.ID) })
	require.True(t, pebble.IsCorruptionError(err), "%v", err)
	require.True(t, hasFailed.Load())
	require.NoError(t, database.Close())
}

func TestCloseReturnsWhileWritesWaitForAFlushOnAFullDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	node, _ := c.waitForLeader()
	var failureCount atomic.Int32
	node.onOperation.Store(new(func(operation errorfs.Op) error {
		if isSync(operation) && strings.HasSuffix(operation.Path, tableSuffix) {
			failureCount.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
	defer node.onOperation.Store(nil)
	node.host.startTask(func() {
		for range 32 {
			_ = node.host.database.Set([]byte("filler"), make([]byte, memTableBytes/4), pebble.NoSync)
		}
	})
	waitUntil(t, "a flush fails", func() bool { return failureCount.Load() > 0 })
	_ = runWithTimeout(t, node.host.Close)
	require.ErrorIs(t, <-node.host.Failed(), syscall.ENOSPC)
}
