package pebblefs

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"restripe/internal/base/blockingio"
)

// WrapOSFileSystem adds syncs that release their processor to base, which must pass its calls to vfs.Default.
func WrapOSFileSystem(base vfs.FS) vfs.FS { return osFS{base} }

type osFS struct{ vfs.FS }

func (fileSystem osFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapOSFile(fileSystem.FS.Create(name, category))
}

func (fileSystem osFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapOSFile(fileSystem.FS.ReuseForWrite(oldName, newName, category))
}

func (fileSystem osFS) Unwrap() vfs.FS { return fileSystem.FS }

type osFile struct{ vfs.File }

func wrapOSFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (file osFile) SyncData() error { return blockingio.Fdatasync(int(file.Fd())) }
