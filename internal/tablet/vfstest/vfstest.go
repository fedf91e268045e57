// Package vfstest adapts Pebble's in-memory file system for tests that clone it while a database runs.
package vfstest

import "github.com/cockroachdb/pebble/v2/vfs"

// CloneSafeFS avoids MemFS.ReuseForWrite, which takes a read lock twice and so deadlocks with a concurrent CrashClone.
type CloneSafeFS struct {
	*vfs.MemFS
}

// ReuseForWrite implements vfs.FS. The file keeps its content.
func (disk CloneSafeFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := disk.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return disk.OpenReadWrite(newName, category)
}
