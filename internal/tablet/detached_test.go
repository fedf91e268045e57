package tablet

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/pebblefs"
)

func findNewestFile(t *testing.T, directory, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	return slices.Max(paths)
}

// restartInDirectory restarts a node whose disk is a directory of the operating system.
func (c *testCluster) restartInDirectory(node *testNode) {
	node.endpoint.Close()
	require.NoError(c.t, node.host.Close())
	node.endpoint = rpctest.StartEndpoint(c.t, c.credentials, node.peer)
	options := node.host.options
	options.Server, options.Client = node.endpoint.Server, node.endpoint.Client
	host, err := OpenHost(options)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = host.Close() })
	registerTestMethods(host)
	node.host = host
}

func TestWritesAfterRemovalOfTheLogSurviveARestart(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, damageLog := range map[string]func(path string) error{
		"removed":   os.Remove,
		"renamed":   func(path string) error { return os.Rename(path, path+".1") },
		"truncated": func(path string) error { return os.Truncate(path, 0) },
		"replaced": func(path string) error {
			return errors.Join(os.Remove(path), os.WriteFile(path, make([]byte, 1<<20), 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 1, HostOptions{FileSystem: pebblefs.WrapOSFileSystem(vfs.Default)})
			node := c.nodes[0]
			// The later rounds reuse the names of the damaged logs.
			for round := range int64(4) {
				c.incrementRange("key", 4*round+1, 4*round+2)
				require.NoError(t, damageLog(findNewestFile(t, node.host.options.Directory, "*"+logSuffix)))
				c.incrementRange("key", 4*round+3, 4*round+4)
			}
			c.restartInDirectory(node)
			c.requireCall(getCountMethod, "key", 16)
		})
	}
}

func TestHostStopsWithoutItsDirectoryOrManifest(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, damageDirectory := range map[string]func(directory, manifest string) error{
		"removed":  func(directory, _ string) error { return os.RemoveAll(directory) },
		"renamed":  func(directory, _ string) error { return os.Rename(directory, directory+".old") },
		"manifest": func(_, manifest string) error { return os.Remove(manifest) },
		"replaced by a copy": func(directory, _ string) error {
			return errors.Join(os.Rename(directory, directory+".old"), os.CopyFS(directory, os.DirFS(directory+".old")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 1, HostOptions{FileSystem: pebblefs.WrapOSFileSystem(vfs.Default)})
			c.incrementRange("key", 1, 2)
			c.restartInDirectory(c.nodes[0])
			c.incrementRange("key", 3, 4)
			host := c.nodes[0].host
			require.NoError(t, damageDirectory(host.options.Directory, findNewestFile(t, host.options.Directory, manifestPrefix+"*")))
			ctx, cancel := context.WithTimeout(host.ctx, waitTimeout)
			defer cancel()
			_, err := incrementMethod.Call(ctx, c.router, testTablet, "key")
			require.Error(t, err)
			_ = host.Close()
			require.Len(t, host.Failed(), 1)
			require.ErrorContains(t, <-host.Failed(), "removed, renamed or replaced")
		})
	}
}

func TestRestartSucceedsAfterRemovalOfAClosedLog(t *testing.T) {
	c := startCluster(t, 1, 1, HostOptions{FileSystem: pebblefs.WrapOSFileSystem(vfs.Default)})
	directory := c.nodes[0].host.options.Directory
	firstLog := findNewestFile(t, directory, "*"+logSuffix)
	for findNewestFile(t, directory, "*"+logSuffix) == firstLog {
		requireTrue(c, fillMethod, fillRequest{Key: "fill", ByteCount: 32 << 10})
	}
	require.NoError(t, os.Remove(firstLog))
	c.incrementRange("key", 1, 2)
	c.restartInDirectory(c.nodes[0])
	c.requireCall(getCountMethod, "key", 2)
}
