package pebblefs

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const manifestPrefix = "MANIFEST-"

var (
	castagnoliTable     = crc32.MakeTable(crc32.Castagnoli)
	checksumNamePattern = regexp.MustCompile(`^checksum\.(.+)\.([0-9]{1,18})\.([0-9a-f]{8})$`)
)

// prefixChecksum describes the first byteCount bytes of a file. It is stored as the name of an empty file, so that
// a power loss cannot tear it and a full disk needs no block for it.
type prefixChecksum struct {
	fileName  string
	byteCount int64
	crc       uint32
}

// Write extends the prefix by data.
func (checksum *prefixChecksum) Write(data []byte) (int, error) {
	checksum.byteCount, checksum.crc = checksum.byteCount+int64(
		len(data),
	), crc32.Update(
		checksum.crc, castagnoliTable, data,
	)
	return len(data), nil
}

func (checksum *prefixChecksum) formatName() string {
	return fmt.Sprintf("checksum.%s.%d.%08x", checksum.fileName, checksum.byteCount, checksum.crc)
}

func parseChecksumName(name string) (checksum prefixChecksum, isChecksum bool) {
	fields := checksumNamePattern.FindStringSubmatch(name)
	if fields == nil {
		return checksum, false
	}
	// checksumNamePattern admits only numbers that are in range.
	byteCount, _ := strconv.ParseInt(fields[2], 10, 64)
	crc, _ := strconv.ParseUint(fields[3], 16, 32)
	return prefixChecksum{fileName: fields[1], byteCount: byteCount, crc: uint32(crc)}, true
}

// ChecksumFS stores the checksum of a manifest after each sync, and that of a write-ahead log when it is closed.
// Either is durable before Pebble writes anything that depends on those bytes, which lets VerifyFiles tell corruption
// from a torn tail.
type ChecksumFS struct {
	*RetryingFS
	directory string
	// checksumNames maps the name of a file to that of its checksum file.
	checksumNames sync.Map
	// manifest is the one that Pebble has created last.
	manifest atomic.Pointer[fileIdentity]
}

// NewChecksumFS returns the file system for the database in directory.
func NewChecksumFS(base *RetryingFS, directory string) *ChecksumFS {
	return &ChecksumFS{RetryingFS: base, directory: directory}
}

func (fileSystem *ChecksumFS) getPath(name string) string {
	return fileSystem.PathJoin(fileSystem.directory, name)
}

func (fileSystem *ChecksumFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isManifestMarker(fileSystem.PathBase(path)) {
		return fileSystem.moveMarker(path, category)
	}
	file, err := fileSystem.RetryingFS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return fileSystem.wrapFile(file, fileSystem.PathBase(path)), nil
}

// moveMarker creates the manifest marker path by renaming the previous one, so that no crash leaves both. Pebble only
// closes the returned file, and accepts that the previous marker is gone.
func (fileSystem *ChecksumFS) moveMarker(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	names, err := fileSystem.List(fileSystem.directory)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(names, isManifestMarker)
	if index < 0 {
		return fileSystem.RetryingFS.Create(path, category)
	}
	if err := fileSystem.Rename(fileSystem.getPath(names[index]), path); err != nil {
		return nil, err
	}
	return fileSystem.Open(path)
}

func (fileSystem *ChecksumFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fileSystem.removeChecksum(fileSystem.PathBase(oldPath))
	file, err := fileSystem.RetryingFS.ReuseForWrite(oldPath, newPath, category)
	if err != nil {
		return nil, err
	}
	return fileSystem.wrapFile(file, fileSystem.PathBase(newPath)), nil
}

// Remove stops the host if a marker stays, which Pebble would tolerate and hasForeignMarker would not.
func (fileSystem *ChecksumFS) Remove(path string) error {
	name := fileSystem.PathBase(path)
	fileSystem.removeChecksum(name)
	err := fileSystem.RetryingFS.Remove(path)
	if strings.HasPrefix(name, "marker.") && !errors.Is(err, fs.ErrNotExist) {
		fileSystem.stopOnError(err)
	}
	return err
}

func (fileSystem *ChecksumFS) wrapFile(file vfs.File, name string) vfs.File {
	switch {
	case strings.HasPrefix(name, manifestPrefix):
		summed := fileSystem.newChecksumFile(file, name)
		fileSystem.manifest.Store(&summed.identity)
		return manifestFile{summed}
	case strings.HasSuffix(name, logSuffix):
		return logFile{fileSystem.newChecksumFile(file, name)}
	}
	return file
}

func (fileSystem *ChecksumFS) newChecksumFile(file vfs.File, name string) *checksumFile {
	status, err := file.Stat()
	fileSystem.stopOnError(err)
	return &checksumFile{
		File:       file,
		fileSystem: fileSystem,
		checksum:   prefixChecksum{fileName: name},
		identity:   fileIdentity{fileSystem.getPath(name), status},
	}
}

// storeChecksum does not sync the directory.
func (fileSystem *ChecksumFS) storeChecksum(checksum prefixChecksum) error {
	name := checksum.formatName()
	switch previousName, exists := fileSystem.checksumNames.Swap(checksum.fileName, name); {
	case previousName == name:
		return nil
	case exists:
		return fileSystem.Rename(fileSystem.getPath(previousName.(string)), fileSystem.getPath(name))
	}
	file, err := fileSystem.RetryingFS.Create(fileSystem.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// removeChecksum ignores errors, because VerifyFiles removes the checksums of obsolete files too.
func (fileSystem *ChecksumFS) removeChecksum(fileName string) {
	fileSystem.closedLogs.Delete(fileName)
	if name, exists := fileSystem.checksumNames.LoadAndDelete(fileName); exists {
		_ = fileSystem.RetryingFS.Remove(fileSystem.getPath(name.(string)))
	}
}

func (fileSystem *ChecksumFS) syncDirectory() error {
	directory, err := fileSystem.OpenDir(fileSystem.directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// checksumFile is a file that is written sequentially, and not again after an error.
type checksumFile struct {
	vfs.File
	fileSystem *ChecksumFS
	checksum   prefixChecksum
	identity   fileIdentity
}

// Write updates the checksum first, because a vfs.File may modify data.
func (file *checksumFile) Write(data []byte) (int, error) {
	_, _ = file.checksum.Write(data)
	return file.File.Write(data)
}

type manifestFile struct{ *checksumFile }

func (file manifestFile) Sync() error {
	if err := file.File.Sync(); err != nil {
		return err
	}
	return cmp.Or(file.fileSystem.storeChecksum(file.checksum), file.fileSystem.syncDirectory())
}

type logFile struct{ *checksumFile }

// Close relies on Pebble, which has synced the log, and syncs the directory before it writes to the next one.
func (file logFile) Close() error {
	file.fileSystem.stopOnError(file.File.Close())
	file.fileSystem.stopOnError(file.fileSystem.storeChecksum(file.checksum))
	file.fileSystem.closedLogs.Store(file.checksum.fileName, file)
	return nil
}
