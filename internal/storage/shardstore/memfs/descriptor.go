package memfs

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"syscall"

	"restripe/internal/storage/shardstore"
)

// descriptor is the state that open directories and open files have in common.
type descriptor struct {
	fileSystem *FileSystem
	path       string
	crashCount int
	// isClosed is guarded by fileSystem.mutex.
	isClosed bool
}

// runOperation consults the injector and then runs action under the file system's lock.
func (opened *descriptor) runOperation(operation Operation, path string, action func() error) error {
	var injector Injector
	err := opened.runLocked(func() error {
		injector = opened.fileSystem.injector
		return nil
	})
	if err == nil && injector != nil {
		err = injector(operation, path)
	}
	if err == nil {
		err = opened.runLocked(action)
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

func (opened *descriptor) runLocked(action func() error) error {
	opened.fileSystem.mutex.Lock()
	defer opened.fileSystem.mutex.Unlock()
	if opened.crashCount != opened.fileSystem.crashCount {
		return ErrCrashed
	}
	if opened.isClosed {
		return fs.ErrClosed
	}
	return action()
}

// closeDescriptor succeeds after a crash, so that a test can close a store that it has crashed.
func (opened *descriptor) closeDescriptor(fileCount int) error {
	err := opened.runLocked(func() error {
		opened.isClosed = true
		opened.fileSystem.openFileCount -= fileCount
		return nil
	})
	if errors.Is(err, ErrCrashed) {
		return nil
	}
	return err
}

type directory struct{ descriptor }

func (opened *directory) ListFiles() (names []string, err error) {
	err = opened.runOperation(OperationListFiles, opened.path, func() error {
		for path := range opened.fileSystem.entries {
			if filepath.Dir(path) == opened.path {
				names = append(names, filepath.Base(path))
			}
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

func (opened *directory) OpenFile(name string, mode shardstore.OpenMode) (result shardstore.File, err error) {
	fileSystem, path := opened.fileSystem, filepath.Join(opened.path, name)
	err = opened.runOperation(OperationOpen, path, func() error {
		if fileSystem.entries[path] == nil {
			if mode != shardstore.OpenOrCreate {
				return syscall.ENOENT
			}
			fileSystem.entries[path] = newInode(contents{})
		}
		fileSystem.openFileCount++
		result = &file{
			descriptor: descriptor{fileSystem: fileSystem, path: path, crashCount: opened.crashCount},
			node:       fileSystem.entries[path], syncsWrites: mode == shardstore.OpenDurableWrite,
		}
		return nil
	})
	return result, err
}

func (opened *directory) RemoveFile(name string) error {
	path := filepath.Join(opened.path, name)
	return opened.runOperation(OperationRemove, path, func() error {
		if opened.fileSystem.entries[path] == nil {
			return syscall.ENOENT
		}
		delete(opened.fileSystem.entries, path)
		return nil
	})
}

func (opened *directory) Sync() error {
	return opened.runOperation(OperationSyncDirectory, opened.path, func() error {
		opened.fileSystem.persistEntries(func(path string) bool { return filepath.Dir(path) == opened.path })
		return nil
	})
}

func (opened *directory) GetDiskSpace() (space shardstore.DiskSpace, err error) {
	err = opened.runOperation(OperationGetDiskSpace, opened.path, func() error {
		space = shardstore.DiskSpace{
			TotalBytes:     opened.fileSystem.capacityBytes,
			AvailableBytes: opened.fileSystem.getAvailableBytes(),
		}
		return nil
	})
	return space, err
}

// IsDetached returns false, because a FileSystem cannot remove or rename a directory.
func (*directory) IsDetached() bool { return false }

func (*directory) IsRotational() bool { return false }

func (opened *directory) Close() error { return opened.closeDescriptor(0) }

type file struct {
	descriptor
	node        *inode
	syncsWrites bool
}

func (opened *file) ReadVectors(vectors [][]byte, offset int64) (totalBytes int, err error) {
	err = opened.runOperation(OperationRead, opened.path, func() error {
		for _, vector := range vectors {
			byteCount := opened.node.current.readBytes(vector, offset+int64(totalBytes))
			totalBytes += byteCount
			if byteCount < len(vector) {
				return io.ErrUnexpectedEOF
			}
		}
		return nil
	})
	return totalBytes, err
}

func (opened *file) WriteVectors(vectors [][]byte, offset int64) (totalBytes int, err error) {
	err = opened.runOperation(OperationWrite, opened.path, func() error {
		opened.node.preallocatedBytes = 0
		for _, vector := range vectors {
			byteCount := opened.node.writeBytes(vector, offset+int64(totalBytes), opened.fileSystem.getAvailableBytes())
			totalBytes += byteCount
			if byteCount < len(vector) {
				return syscall.ENOSPC
			}
		}
		opened.node.preallocatedBytes = min(opened.fileSystem.preallocationBytes, opened.fileSystem.getAvailableBytes())
		return nil
	})
	if err == nil && opened.syncsWrites {
		err = opened.Sync()
	}
	return totalBytes, err
}

func (opened *file) Sync() error {
	err := opened.runOperation(OperationSync, opened.path, func() error {
		opened.node.persistAll()
		return nil
	})
	if err != nil {
		// After a crash or Close, runLocked skips the action.
		_ = opened.runLocked(func() error {
			*opened.node = *newInode(opened.node.durable)
			return nil
		})
	}
	return err
}

func (opened *file) PunchHole(offset, length int64) error {
	return opened.runOperation(OperationPunch, opened.path, func() error {
		opened.node.punchHole(offset, length)
		return nil
	})
}

func (opened *file) SeekData(offset int64) (int64, error) {
	dataOffset := int64(math.MaxInt64)
	err := opened.runOperation(OperationSeek, opened.path, func() error {
		for index := range opened.node.current.pages {
			if index >= offset/pageSize {
				dataOffset = min(dataOffset, max(offset, index*pageSize))
			}
		}
		if dataOffset >= opened.node.current.sizeBytes {
			return io.EOF
		}
		return nil
	})
	return dataOffset, err
}

func (opened *file) SeekHole(offset int64) (int64, error) {
	err := opened.runOperation(OperationSeek, opened.path, func() error {
		for opened.node.current.pages[offset/pageSize] != nil {
			offset = (offset/pageSize + 1) * pageSize
		}
		offset = min(offset, opened.node.current.sizeBytes)
		return nil
	})
	return offset, err
}

func (opened *file) IsWritten(offset, length int64) bool {
	opened.fileSystem.mutex.Lock()
	defer opened.fileSystem.mutex.Unlock()
	for index := offset / pageSize; index*pageSize < offset+length; index++ {
		if opened.node.current.pages[index] == nil {
			return false
		}
	}
	return true
}

// WriteBack does nothing: only Sync makes writes durable.
func (opened *file) WriteBack(_, _ int64) {}

// DropCache does nothing: no clean page ever differs from the disk.
func (opened *file) DropCache(_, _ int64) {}

func (opened *file) GetInfo() (info shardstore.FileInfo, err error) {
	err = opened.runOperation(OperationGetInfo, opened.path, func() error {
		info = shardstore.FileInfo{
			SizeBytes:      opened.node.current.sizeBytes,
			AllocatedBytes: opened.node.getAllocatedBytes(),
		}
		return nil
	})
	return info, err
}

func (opened *file) IsDetached() (isDetached bool, err error) {
	err = opened.runOperation(OperationGetInfo, opened.path, func() error {
		isDetached = opened.fileSystem.entries[opened.path] != opened.node
		return nil
	})
	return isDetached, err
}

func (opened *file) CountPreallocatedBytes(int64) int64 {
	opened.fileSystem.mutex.Lock()
	defer opened.fileSystem.mutex.Unlock()
	return opened.node.preallocatedBytes
}

func (opened *file) ReleasePreallocation() error {
	opened.fileSystem.mutex.Lock()
	defer opened.fileSystem.mutex.Unlock()
	opened.node.preallocatedBytes = 0
	return nil
}

func (opened *file) Close() error { return opened.closeDescriptor(1) }
