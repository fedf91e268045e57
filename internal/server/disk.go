package server

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/rpc"
	"restripe/internal/server/nodedisk"
	"restripe/internal/storage/shardstore"
	"restripe/internal/tablet/pebblefs"
)

const (
	diskOpenTimeout     = time.Minute
	diskOpenGracePeriod = 3 * time.Second
)

// FormatDisk is nodedisk.Format on the file system of the operating system, unless this binary could not join, the
// empty disk hides the shards of the node, or it is not mounted.
func FormatDisk(settings config.Server) (formattedPaths []string, err error) {
	credentials, err := loadCredentials(settings)
	if err != nil {
		return nil, err
	}
	fileSystems, err := openOSFileSystems(context.Background(), settings)
	if err != nil {
		return nil, err
	}
	client := rpc.NewClientWithDialer(rpc.NewOSNetwork(net.ParseIP(settings.SourceAddress)), credentials, &rpc.Meter{})
	defer client.Close()
	directory := nodeDirectory{fileSystems.Metadata, settings.Directory}
	if err := newReleaseChecker(client, settings).checkStart(context.Background(), directory); err != nil {
		return nil, err
	}
	isChecked, err := membership.RefuseHiddenShards(context.Background(), client, settings, fileSystems.Mounts)
	if err != nil {
		return nil, err
	}
	fileSystems.HasUncheckedMounts = !isChecked
	return nodedisk.Format(fileSystems, settings, credentials.GetClusterID())
}

func openOSFileSystems(ctx context.Context, settings config.Server) (FileSystems, error) {
	pinned, err := nodedisk.PinDirectory(vfs.Default, settings.Directory)
	if err != nil {
		return FileSystems{}, err
	}
	readMounts := func() (cluster.Mounts, error) { return nodedisk.ReadMounts(settings) }
	mounts, err := runWithDiskTimeout(ctx, settings.Directory, readMounts, func(cluster.Mounts) {})
	return FileSystems{
		Metadata: pebblefs.WrapOSFileSystem(pinned), Shards: shardstore.OSFileSystem{}, Mounts: mounts,
	}, err
}

// openDisk is nodedisk.Open, but fails instead of waiting for a disk that hangs.
func openDisk(
	ctx context.Context, fileSystems FileSystems, settings config.Server, clusterID string,
) (*nodedisk.Disk, error) {
	open := func() (*nodedisk.Disk, error) { return nodedisk.Open(fileSystems, settings, clusterID) }
	return runWithDiskTimeout(ctx, settings.Directory, open, func(disk *nodedisk.Disk) { _ = disk.Close() })
}

// runWithDiskTimeout passes a result that arrives after the timeout to discard.
func runWithDiskTimeout[Result any](
	ctx context.Context, directory string, action func() (Result, error), discard func(Result),
) (Result, error) {
	var result Result
	finished := make(chan error, 1)
	go func() {
		var err error
		result, err = action()
		finished <- err
	}()
	timeoutCtx, cancel := clock.WithRunningTimeout(ctx, diskOpenTimeout)
	defer cancel()
	select {
	case err := <-finished:
		return result, err
	case <-timeoutCtx.Done():
	}
	// A shutdown leaves no call running on a disk that works.
	select {
	case err := <-finished:
		return result, err
	case <-time.After(diskOpenGracePeriod):
	}
	go func() {
		if <-finished == nil {
			discard(result)
		}
	}()
	return *new(Result), fmt.Errorf("a disk of %s hangs; if it has failed, replace it and run `restripe format`: %w",
		directory, timeoutCtx.Err())
}
