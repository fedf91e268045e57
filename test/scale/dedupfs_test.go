package scale

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"sync"
	"syscall"
	"unique"

	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// deduplicationVariable gives the storage nodes of a child process a deduplicatingDisk.
const deduplicationVariable = "RESTRIPE_SCALE_DEDUPLICATION"

const pageSize = shard.BlockSize

// deduplicatingDisk is an in-memory shardstore.FileSystem whose equal pages share their memory within the process.
// Unlike memfs it cannot crash, and no call but ListFiles visits all files.
type deduplicatingDisk struct {
	// mutex guards all directories and files of the disk.
	mutex       sync.Mutex
	directories map[string]*deduplicatedDirectory
	pageCount   int64
}

func (disk *deduplicatingDisk) OpenDirectory(path string) (shardstore.Directory, error) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	if disk.directories == nil {
		disk.directories = map[string]*deduplicatedDirectory{}
	}
	if disk.directories[path] == nil {
		disk.directories[path] = &deduplicatedDirectory{disk, map[string]*deduplicatedFile{}}
	}
	return disk.directories[path], nil
}

type deduplicatedDirectory struct {
	disk  *deduplicatingDisk
	files map[string]*deduplicatedFile
}

func (directory *deduplicatedDirectory) ListFiles() ([]string, error) {
	directory.disk.mutex.Lock()
	defer directory.disk.mutex.Unlock()
	return slices.Collect(maps.Keys(directory.files)), nil
}

func (directory *deduplicatedDirectory) OpenFile(name string, mode shardstore.OpenMode) (shardstore.File, error) {
	directory.disk.mutex.Lock()
	defer directory.disk.mutex.Unlock()
	if directory.files[name] == nil {
		if mode != shardstore.OpenOrCreate {
			return nil, syscall.ENOENT
		}
		directory.files[name] = &deduplicatedFile{disk: directory.disk}
	}
	return directory.files[name], nil
}

func (directory *deduplicatedDirectory) RemoveFile(name string) error {
	directory.disk.mutex.Lock()
	defer directory.disk.mutex.Unlock()
	file := directory.files[name]
	if file == nil {
		return syscall.ENOENT
	}
	directory.disk.pageCount -= file.pageCount
	file.isRemoved = true
	delete(directory.files, name)
	return nil
}

func (directory *deduplicatedDirectory) GetDiskSpace() (shardstore.DiskSpace, error) {
	directory.disk.mutex.Lock()
	defer directory.disk.mutex.Unlock()
	return shardstore.DiskSpace{
		TotalBytes:     memfs.DefaultCapacityBytes,
		AvailableBytes: memfs.DefaultCapacityBytes - directory.disk.pageCount*pageSize,
	}, nil
}

func (*deduplicatedDirectory) Sync() error        { return nil }
func (*deduplicatedDirectory) IsDetached() bool   { return false }
func (*deduplicatedDirectory) IsRotational() bool { return false }
func (*deduplicatedDirectory) Close() error       { return nil }

// page omits its trailing zeros, which are most of a checksum page.
type page = unique.Handle[string]

var holePage page

type deduplicatedFile struct {
	disk                 *deduplicatingDisk
	pages                []page
	sizeBytes, pageCount int64
	isRemoved            bool
}

func (file *deduplicatedFile) getPage(index int64) page {
	if index >= int64(len(file.pages)) {
		return holePage
	}
	return file.pages[index]
}

func (file *deduplicatedFile) setPage(index int64, value page) {
	file.pages = append(file.pages, make([]page, max(0, int(index)+1-len(file.pages)))...)
	var change int64
	if file.pages[index] != holePage {
		change--
	}
	if value != holePage {
		change++
	}
	file.pages[index], file.pageCount = value, file.pageCount+change
	if !file.isRemoved {
		file.disk.pageCount += change
	}
}

// readPart fills destination from offset, up to the end of that page.
func (file *deduplicatedFile) readPart(destination []byte, offset int64) int {
	destination = destination[:min(int64(len(destination)), pageSize-offset%pageSize)]
	var content string
	if stored := file.getPage(offset / pageSize); stored != holePage {
		content = stored.Value()
	}
	clear(destination[copy(destination, content[min(int(offset%pageSize), len(content)):]):])
	return len(destination)
}

// writePart writes source at offset, up to the end of that page.
func (file *deduplicatedFile) writePart(source []byte, offset int64) int {
	var content [pageSize]byte
	file.readPart(content[:], offset-offset%pageSize)
	byteCount := copy(content[offset%pageSize:], source)
	file.setPage(offset/pageSize, unique.Make(string(bytes.TrimRight(content[:], "\x00"))))
	return byteCount
}

func (file *deduplicatedFile) ReadVectors(vectors [][]byte, offset int64) (totalBytes int, err error) {
	file.disk.mutex.Lock()
	defer file.disk.mutex.Unlock()
	for _, vector := range vectors {
		for len(vector) > 0 {
			if offset >= file.sizeBytes {
				return totalBytes, io.ErrUnexpectedEOF
			}
			byteCount := file.readPart(vector[:min(int64(len(vector)), file.sizeBytes-offset)], offset)
			vector, offset, totalBytes = vector[byteCount:], offset+int64(byteCount), totalBytes+byteCount
		}
	}
	return totalBytes, nil
}

func (file *deduplicatedFile) WriteVectors(vectors [][]byte, offset int64) (totalBytes int, err error) {
	file.disk.mutex.Lock()
	defer file.disk.mutex.Unlock()
	for _, vector := range vectors {
		for len(vector) > 0 {
			byteCount := file.writePart(vector, offset)
			vector, offset, totalBytes = vector[byteCount:], offset+int64(byteCount), totalBytes+byteCount
			file.sizeBytes = max(file.sizeBytes, offset)
		}
	}
	return totalBytes, nil
}

func (file *deduplicatedFile) PunchHole(offset, length int64) error {
	file.disk.mutex.Lock()
	defer file.disk.mutex.Unlock()
	for end := min(offset+length, int64(len(file.pages))*pageSize); offset < end; {
		byteCount := min(end-offset, pageSize-offset%pageSize)
		if byteCount == pageSize {
			file.setPage(offset/pageSize, holePage)
		} else if file.getPage(offset/pageSize) != holePage {
			file.writePart(make([]byte, byteCount), offset)
		}
		offset += byteCount
	}
	return nil
}

// seekPage returns the first offset from offset on that is in a hole if isHole, and otherwise outside one. That is at
// most the size.
func (file *deduplicatedFile) seekPage(offset int64, isHole bool) (found, sizeBytes int64) {
	file.disk.mutex.Lock()
	defer file.disk.mutex.Unlock()
	for offset < file.sizeBytes && (file.getPage(offset/pageSize) == holePage) != isHole {
		offset += pageSize - offset%pageSize
	}
	return min(offset, file.sizeBytes), file.sizeBytes
}

func (file *deduplicatedFile) SeekData(offset int64) (int64, error) {
	found, sizeBytes := file.seekPage(offset, false)
	if found == sizeBytes {
		return 0, io.EOF
	}
	return found, nil
}

func (file *deduplicatedFile) SeekHole(offset int64) (int64, error) {
	found, _ := file.seekPage(offset, true)
	return found, nil
}

func (file *deduplicatedFile) IsWritten(offset, length int64) bool {
	found, _ := file.seekPage(offset, true)
	return found >= offset+length
}

func (file *deduplicatedFile) GetInfo() (shardstore.FileInfo, error) {
	file.disk.mutex.Lock()
	defer file.disk.mutex.Unlock()
	return shardstore.FileInfo{SizeBytes: file.sizeBytes, AllocatedBytes: file.pageCount * pageSize}, nil
}

func (file *deduplicatedFile) IsDetached() (bool, error) {
	file.disk.mutex.Lock()
	defer file.disk.mutex.Unlock()
	return file.isRemoved, nil
}

func (*deduplicatedFile) Sync() error                        { return nil }
func (*deduplicatedFile) WriteBack(_, _ int64)               {}
func (*deduplicatedFile) DropCache(_, _ int64)               {}
func (*deduplicatedFile) CountPreallocatedBytes(int64) int64 { return 0 }
func (*deduplicatedFile) ReleasePreallocation() error        { return nil }
func (*deduplicatedFile) Close() error                       { return nil }
