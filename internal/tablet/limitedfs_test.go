package tablet

import (
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// limitedFS is a disk of 1 GiB on which the files of node may take its capacityBytes, the reserve included.
type limitedFS struct {
	vfs.FS
	node *testNode
	disk *vfs.MemFS
}

func countUsedBytes(disk *vfs.MemFS) (usedBytes int64) {
	names, _ := disk.List(testDirectory)
	for _, name := range names {
		if strings.HasPrefix(name, "reserve-") {
			usedBytes += reserveFileBytes
		} else if information, err := disk.Stat(disk.PathJoin(testDirectory, name)); err == nil {
			usedBytes += information.Size()
		}
	}
	return usedBytes
}

// setFreeBytes limits the node's disk to its present files and freeBytes.
func (node *testNode) setFreeBytes(freeBytes int64) {
	node.capacityBytes.Store(countUsedBytes(node.disk) + freeBytes)
}

func (limited limitedFS) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	capacityBytes := limited.node.capacityBytes.Load()
	if capacityBytes == 0 {
		return limited.FS.GetDiskUsage(directory)
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: uint64(max(0, capacityBytes-countUsedBytes(limited.disk)))}, nil
}

// Remove fails for a missing file, unlike errorfs.
func (limited limitedFS) Remove(name string) error {
	if _, err := limited.disk.Stat(name); err != nil {
		return err
	}
	return limited.FS.Remove(name)
}

func (limited limitedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return limited.wrapFile(limited.FS.Create(name, category))
}

func (limited limitedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return limited.wrapFile(limited.FS.ReuseForWrite(oldName, newName, category))
}

func (limited limitedFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &limitedFile{File: file, limited: limited}, nil
}

type limitedFile struct {
	vfs.File
	limited limitedFS
	offset  int64
}

func (file *limitedFile) Write(data []byte) (int, error) {
	node := file.limited.node
	if capacityBytes := node.capacityBytes.Load(); capacityBytes != 0 {
		information, err := file.Stat()
		if err != nil {
			return 0, err
		}
		addedBytes := file.offset + int64(len(data)) - information.Size()
		if addedBytes > 0 && countUsedBytes(file.limited.disk)+addedBytes > capacityBytes {
			node.hasFilled.Store(true)
			return 0, syscall.ENOSPC
		}
	}
	byteCount, err := file.File.Write(data)
	file.offset += int64(byteCount)
	return byteCount, err
}
