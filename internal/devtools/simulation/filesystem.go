package simulation

import (
	"cmp"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
)

// metadataSyncTime is that of the SSD of a metadata server.
const metadataSyncTime = 500 * time.Microsecond

// fileSystemLog stands for the log in which a file system commits allocations and directory entries.
var fileSystemLog = extent{path: "log", length: shard.BlockSize}

// The methods in this file take the world's mutex.

// timedFileSystem charges a disk for the calls of a process to a file system that takes no time.
type timedFileSystem struct {
	inner   shardstore.FileSystem
	process *process
	disk    *disk
}

func (fileSystem timedFileSystem) waitUntilRunning() {
	fileSystem.process.world.runLocked(fileSystem.process.waitUntilRunning)
}

func (fileSystem timedFileSystem) transferExtents(isWriteback bool, extents ...extent) {
	fileSystem.waitUntilRunning()
	fileSystem.disk.transferExtents(isWriteback, extents...)
	fileSystem.waitUntilRunning()
}

func (fileSystem timedFileSystem) OpenDirectory(path string) (shardstore.Directory, error) {
	fileSystem.waitUntilRunning()
	directory, err := fileSystem.inner.OpenDirectory(path)
	return timedDirectory{directory, fileSystem, path}, err
}

type timedDirectory struct {
	shardstore.Directory
	fileSystem timedFileSystem
	path       string
}

func (directory timedDirectory) OpenFile(name string, mode shardstore.OpenMode) (shardstore.File, error) {
	directory.fileSystem.waitUntilRunning()
	file, err := directory.Directory.OpenFile(name, mode)
	if err != nil {
		return nil, err
	}
	isDirect := mode == shardstore.OpenDirect || mode == shardstore.OpenDirectWrite
	return timedFile{file, directory.fileSystem, filepath.Join(directory.path, name), isDirect}, nil
}

func (directory timedDirectory) RemoveFile(name string) error {
	directory.fileSystem.transferExtents(true, fileSystemLog)
	return directory.Directory.RemoveFile(name)
}

func (directory timedDirectory) Sync() error {
	directory.fileSystem.transferExtents(false, fileSystemLog)
	return directory.Directory.Sync()
}

type timedFile struct {
	shardstore.File
	fileSystem timedFileSystem
	path       string
	isDirect   bool
}

func (file timedFile) getExtent(vectors [][]byte, offset int64) extent {
	covered := extent{path: file.path, offset: offset}
	for _, vector := range vectors {
		covered.length += int64(len(vector))
	}
	return covered
}

func (file timedFile) ReadVectors(vectors [][]byte, offset int64) (int, error) {
	disk, read := file.fileSystem.disk, file.getExtent(vectors, offset)
	var isCached bool
	disk.machine.world.runLocked(func() {
		file.fileSystem.process.waitUntilRunning()
		isCached = disk.model.HasWarmCache || slices.ContainsFunc(disk.dirtyExtents[file.path], func(dirty extent) bool {
			return dirty.offset <= read.offset && read.getEnd() <= dirty.getEnd()
		})
	})
	if file.isDirect || !isCached {
		file.fileSystem.transferExtents(false, read)
	}
	if file.isDirect {
		file.countBackgroundBytes(read.length)
	}
	return file.File.ReadVectors(vectors, offset)
}

func (file timedFile) DropCache(_, length int64) { file.countBackgroundBytes(length) }

func (file timedFile) countBackgroundBytes(byteCount int64) {
	machine := file.fileSystem.disk.machine
	machine.world.runLocked(func() { machine.counters.BackgroundDiskBytes += byteCount })
}

func (file timedFile) WriteVectors(vectors [][]byte, offset int64) (int, error) {
	disk, written := file.fileSystem.disk, file.getExtent(vectors, offset)
	if file.isDirect {
		file.fileSystem.transferExtents(false, written)
	} else {
		disk.machine.world.runLocked(func() {
			file.fileSystem.process.waitUntilRunning()
			disk.dirtyExtents[file.path] = append(disk.dirtyExtents[file.path], written)
		})
	}
	return file.File.WriteVectors(vectors, offset)
}

func (file timedFile) Sync() error {
	disk := file.fileSystem.disk
	var dirtyExtents []extent
	disk.machine.world.runLocked(func() {
		file.fileSystem.process.waitUntilRunning()
		dirtyExtents = disk.dirtyExtents[file.path]
		delete(disk.dirtyExtents, file.path)
	})
	if len(dirtyExtents) > 0 {
		file.fileSystem.transferExtents(true, mergeExtents(dirtyExtents)...)
		file.fileSystem.transferExtents(false, fileSystemLog)
	}
	return file.File.Sync()
}

func (file timedFile) WriteBack(offset, length int64) {
	disk := file.fileSystem.disk
	var written []extent
	disk.machine.world.runLocked(func() {
		var remaining []extent
		for _, dirty := range disk.dirtyExtents[file.path] {
			start, end := max(dirty.offset, offset), min(dirty.getEnd(), offset+length)
			if start >= end {
				remaining = append(remaining, dirty)
				continue
			}
			written = append(written, extent{file.path, start, end - start})
			remaining = append(remaining, extent{file.path, dirty.offset, start - dirty.offset}, extent{file.path, end, dirty.getEnd() - end})
		}
		disk.dirtyExtents[file.path] = slices.DeleteFunc(remaining, func(dirty extent) bool { return dirty.length == 0 })
	})
	file.fileSystem.transferExtents(true, mergeExtents(written)...)
}

func (file timedFile) PunchHole(offset, length int64) error {
	file.fileSystem.transferExtents(true, fileSystemLog)
	return file.File.PunchHole(offset, length)
}

// mergeExtents sorts the extents of one file, and joins those that share a page or are in adjacent pages.
func mergeExtents(extents []extent) (merged []extent) {
	slices.SortFunc(extents, func(left, right extent) int { return cmp.Compare(left.offset, right.offset) })
	for _, next := range extents {
		lastIndex := len(merged) - 1
		if lastIndex < 0 || next.offset > merged[lastIndex].getEnd()+shard.BlockSize {
			merged = append(merged, next)
		} else {
			merged[lastIndex].length = max(merged[lastIndex].length, next.getEnd()-merged[lastIndex].offset)
		}
	}
	return merged
}

// unlockedFileSystem has no locks, because a killed process never releases its own.
type unlockedFileSystem struct{ vfs.FS }

func (unlockedFileSystem) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// newMetadataFileSystem returns the view that process has of inner. Only syncs take time.
func newMetadataFileSystem(inner vfs.FS, process *process) vfs.FS {
	return errorfs.Wrap(unlockedFileSystem{inner}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Until(roundUpToTick(time.Now().Add(metadataSyncTime))))
		}
		process.world.runLocked(process.waitUntilRunning)
		return nil
	}))
}
