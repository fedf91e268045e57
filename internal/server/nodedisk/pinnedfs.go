package nodedisk

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDetached means that a node's directory is no longer the one of its start.
var ErrDetached = errors.New("has been mounted, unmounted or replaced since the node's start")

// pinnedFS refuses to open, create, rename or remove files once path names another directory than at the start. The
// state files and the replicas are accessed by path, so a node would otherwise use those of a disk that is mounted
// while it runs, or write beneath the mount point of its own.
type pinnedFS struct {
	vfs.FS
	path     string
	original os.FileInfo
}

// PinDirectory creates path if it is missing, and binds fileSystem, which must be the operating system's, to it.
func PinDirectory(fileSystem vfs.FS, path string) (vfs.FS, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	original, err := os.Stat(path)
	return pinnedFS{fileSystem, path, original}, err
}

func (pinned pinnedFS) requireAttached() error {
	current, err := os.Stat(pinned.path)
	if err == nil && !os.SameFile(current, pinned.original) {
		return fmt.Errorf("directory %s %w", pinned.path, ErrDetached)
	}
	return err
}

func (pinned pinnedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if err := pinned.requireAttached(); err != nil {
		return nil, err
	}
	return pinned.FS.Open(name, options...)
}

func (pinned pinnedFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	if err := pinned.requireAttached(); err != nil {
		return nil, err
	}
	return pinned.FS.OpenReadWrite(name, category, options...)
}

func (pinned pinnedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := pinned.requireAttached(); err != nil {
		return nil, err
	}
	return pinned.FS.Create(name, category)
}

func (pinned pinnedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := pinned.requireAttached(); err != nil {
		return nil, err
	}
	return pinned.FS.ReuseForWrite(oldName, newName, category)
}

func (pinned pinnedFS) MkdirAll(path string, permissions os.FileMode) error {
	if err := pinned.requireAttached(); err != nil {
		return err
	}
	return pinned.FS.MkdirAll(path, permissions)
}

func (pinned pinnedFS) Link(oldName, newName string) error {
	if err := pinned.requireAttached(); err != nil {
		return err
	}
	return pinned.FS.Link(oldName, newName)
}

func (pinned pinnedFS) Rename(oldName, newName string) error {
	if err := pinned.requireAttached(); err != nil {
		return err
	}
	return pinned.FS.Rename(oldName, newName)
}

func (pinned pinnedFS) Remove(name string) error {
	if err := pinned.requireAttached(); err != nil {
		return err
	}
	return pinned.FS.Remove(name)
}

func (pinned pinnedFS) RemoveAll(name string) error {
	if err := pinned.requireAttached(); err != nil {
		return err
	}
	return pinned.FS.RemoveAll(name)
}

func (pinned pinnedFS) Unwrap() vfs.FS { return pinned.FS }
