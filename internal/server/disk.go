package server

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"restripe/internal/base/clock"
	"restripe/internal/config"
	"restripe/internal/server/nodedisk"
	"restripe/internal/storage/shardstore"
	"restripe/internal/tablet"
)

const (
	diskOpenTimeout     = time.Minute
	diskOpenGracePeriod = 3 * time.Second
)

// FormatDisk is nodedisk.Format on the file system of the operating system.
func FormatDisk(settings config.Server) (formattedPaths []string, err error) {
	credentials, err := loadCredentials(settings)
	if err != nil {
		return nil, err
	}
	fileSystems, err := openOSFileSystems(settings.Directory)
	if err != nil {
		return nil, err
	}
	return nodedisk.Format(fileSystems, settings, credentials.GetClusterID())
}

func openOSFileSystems(directory string) (FileSystems, error) {
	pinned, err := nodedisk.PinDirectory(vfs.Default, directory)
	return FileSystems{Metadata: tablet.WrapOSFileSystem(pinned), Shards: shardstore.OSFileSystem{}}, err
}

// openDisk is nodedisk.Open, but fails instead of waiting for a disk that hangs.
func openDisk(
	ctx context.Context, fileSystems FileSystems, settings config.Server, clusterID string,
) (*nodedisk.Disk, error) {
	var disk *nodedisk.Disk
	result := make(chan error, 1)
	go func() {
		var err error
		disk, err = nodedisk.Open(fileSystems, settings, clusterID)
		result <- err
	}()
	openCtx, cancel := clock.WithRunningTimeout(ctx, diskOpenTimeout)
	defer cancel()
	select {
	case err := <-result:
		return disk, err
	case <-openCtx.Done():
	}
	// A shutdown leaves no call running on a disk that works.
	select {
	case err := <-result:
		return disk, err
	case <-time.After(diskOpenGracePeriod):
	}
	go func() {
		if <-result == nil {
			_ = disk.Close()
		}
	}()
	return nil, fmt.Errorf("a disk of %s hangs; if it has failed, unmount it and run `restripe format`: %w",
		settings.Directory, openCtx.Err())
}
