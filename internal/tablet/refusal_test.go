package tablet

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// strictRemoveFS fails to remove a missing file, unlike the errorfs.FS that it wraps.
type strictRemoveFS struct{ vfs.FS }

func (disk strictRemoveFS) Remove(name string) error { return disk.Unwrap().Remove(name) }

func TestDiskThatRefusesWritesBesideFreeBytesCountsAsFull(t *testing.T) {
	t.Parallel()
	for _, errno := range []syscall.Errno{syscall.EDQUOT, syscall.ENOSPC} {
		t.Run(errno.Error(), func(t *testing.T) {
			t.Parallel()
			injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if needsSpace(operation) {
					return errno
				}
				return nil
			})}
			disk := fixedUsageFS{vfs.NewMem(), vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29}}
			c := startCluster(t, 1, 1, HostOptions{FileSystem: strictRemoveFS{errorfs.Wrap(disk, injector)}})
			c.requireCall(incrementMethod, "key", 1)
			host := c.nodes[0].host

			injector.On()
			defer injector.Off()
			host.syncer.requestSync(func() {})
			waitUntil(t, "the disk is full", func() bool { return host.CheckDisk().Space == SpaceFull })
			require.ErrorIs(t, host.CheckDisk().Refusal, errno)

			injector.Off()
			waitUntil(t, "the disk has space", func() bool { return !host.CheckDisk().Space.IsLow() })
			require.NoError(t, host.CheckDisk().Refusal)
			c.requireCall(incrementMethod, "key", 2)
		})
	}
}
