// Package vfstest adapts Pebble's in-memory file system for tests that clone it while a database runs.
package vfstest

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// cloneMutex excludes Lock and Link from the clones of all disks. Clones share it.
var cloneMutex sync.RWMutex

// CloneSafeFS replaces the methods of MemFS that take a read lock twice, and so deadlock with a concurrent MemFS.CrashClone.
type CloneSafeFS struct {
	*vfs.MemFS
}

// CrashClone is MemFS.CrashClone for a disk that may be in use through a CloneSafeFS.
func CrashClone(disk *vfs.MemFS, options vfs.CrashCloneCfg) *vfs.MemFS {
	cloneMutex.RLock()
	defer cloneMutex.RUnlock()
	return disk.CrashClone(options)
}

// Lock implements vfs.FS.
func (disk CloneSafeFS) Lock(name string) (io.Closer, error) {
	cloneMutex.Lock()
	defer cloneMutex.Unlock()
	return disk.MemFS.Lock(name)
}

// Link implements vfs.FS.
func (disk CloneSafeFS) Link(oldName, newName string) error {
	cloneMutex.Lock()
	defer cloneMutex.Unlock()
	return disk.MemFS.Link(oldName, newName)
}

// ReuseForWrite implements vfs.FS. The file keeps its content.
func (disk CloneSafeFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := disk.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return disk.OpenReadWrite(newName, category)
}
