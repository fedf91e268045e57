package nodedisk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"restripe/internal/cluster"
	"restripe/internal/config"
)

// ReadMounts returns the mounts of a node that stores data in the file system of the operating system.
func ReadMounts(settings config.Server) (cluster.Mounts, error) {
	disk := &Disk{settings: settings}
	paths := []string{settings.Directory}
	if disk.hasStorageRole() {
		paths = append(paths, disk.getPath(config.ShardSubdirectory), disk.getJournalPath())
	} else if !disk.getConfiguredOwner().HasMetadataRole {
		return cluster.Mounts{}, nil
	}
	mounts := cluster.Mounts{Directory: filepath.Clean(settings.Directory)}
	for _, path := range paths {
		mountPoint, err := findMountPoint(path)
		if err != nil {
			return mounts, err
		}
		if !slices.Contains(mounts.MountPoints, mountPoint) {
			mounts.MountPoints = append(mounts.MountPoints, mountPoint)
		}
	}
	return mounts, nil
}

// findMountPoint returns the highest directory above path, or path itself, that is on the same device. The mount table
// would differ between the server and `restripe format`, because systemd bind-mounts a unit's writable directories.
func findMountPoint(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		return findMountPoint(filepath.Dir(path))
	}
	if err != nil {
		return "", err
	}
	if resolved, err = filepath.Abs(resolved); err != nil {
		return "", err
	}
	for ; resolved != "/"; resolved = filepath.Dir(resolved) {
		child, childErr := os.Stat(resolved)
		parent, parentErr := os.Stat(filepath.Dir(resolved))
		if err := errors.Join(childErr, parentErr); err != nil {
			return "", err
		}
		if child.Sys().(*syscall.Stat_t).Dev != parent.Sys().(*syscall.Stat_t).Dev {
			break
		}
	}
	return strings.TrimSuffix(resolved, "/") + "/", nil
}
