// Package memfs is an in-memory shardstore.FileSystem for tests. It simulates power loss, a full disk,
// corruption and failing system calls.
package memfs

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"restripe/internal/storage/shardstore"
)

// DefaultCapacityBytes is the capacity of a new FileSystem.
const DefaultCapacityBytes = 1 << 40

// ErrCrashed is returned by every directory and file that was opened before the latest crash.
var ErrCrashed = errors.New("file system crashed")

// Operation is a kind of file system call.
type Operation string

// The operations that an Injector sees.
const (
	OperationOpenDirectory Operation = "open directory"
	OperationListFiles     Operation = "list files"
	OperationSyncDirectory Operation = "sync directory"
	OperationGetDiskSpace  Operation = "get disk space"
	OperationOpen          Operation = "open"
	OperationRemove        Operation = "remove"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationSync          Operation = "sync"
	OperationPunch         Operation = "punch"
	OperationSeek          Operation = "seek"
	OperationGetInfo       Operation = "get info"
)

// Injector runs before every operation, without any lock, so it may block or call Crash. If it returns an
// error, the operation fails with that error and has no effect, except that a failed OperationSync
// discards the file's unsynced data, as Linux may.
type Injector func(operation Operation, path string) error

// FileSystem is safe for concurrent use. Every directory exists implicitly.
type FileSystem struct {
	mutex         sync.Mutex
	injector      Injector
	capacityBytes int64
	// preallocationBytes is what a write allocates beyond the end of its file.
	preallocationBytes int64
	// crashCount invalidates the directories and files that were opened under an earlier value.
	crashCount    int
	openFileCount int
	// entries is what processes see, and durableEntries is what a crash leaves. Both are keyed by path.
	entries, durableEntries map[string]*inode
}

// New returns an empty file system of DefaultCapacityBytes.
func New() *FileSystem {
	return &FileSystem{
		capacityBytes:  DefaultCapacityBytes,
		entries:        map[string]*inode{},
		durableEntries: map[string]*inode{},
	}
}

// SetCapacity sets the size of the file system. A write that would exceed it fails with ENOSPC.
func (fileSystem *FileSystem) SetCapacity(capacityBytes int64) {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	fileSystem.capacityBytes = capacityBytes
}

// SetPreallocation models the speculative preallocation of XFS: each later write leaves up to byteCount
// allocated beyond the end of its file. The call frees all earlier preallocation, as XFS does periodically.
func (fileSystem *FileSystem) SetPreallocation(byteCount int64) {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	fileSystem.preallocationBytes = byteCount
	for _, node := range fileSystem.entries {
		node.preallocatedBytes = 0
	}
}

// SetInjector replaces the injector. nil removes it.
func (fileSystem *FileSystem) SetInjector(injector Injector) {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	fileSystem.injector = injector
}

// Crash simulates power loss: all unsynced data and directory changes are lost, and everything that is open
// fails from now on. The file system can be opened again at once.
func (fileSystem *FileSystem) Crash() { fileSystem.simulateCrash(func() bool { return false }) }

// CrashPartially is Crash, except that each unsynced 512-byte sector, punched page, file size and
// directory change survives with probability 1/2, as determined by seed.
func (fileSystem *FileSystem) CrashPartially(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	fileSystem.simulateCrash(func() bool { return random.IntN(2) == 0 })
}

func (fileSystem *FileSystem) simulateCrash(shouldSurvive func() bool) {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	fileSystem.crashCount++
	fileSystem.openFileCount = 0
	fileSystem.persistEntries(func(string) bool { return shouldSurvive() })
	fileSystem.entries = maps.Clone(fileSystem.durableEntries)
	for _, path := range slices.Sorted(maps.Keys(fileSystem.entries)) {
		fileSystem.entries[path].persistPartially(shouldSurvive)
	}
}

// persistEntries makes the unsynced creations and removals durable that shouldPersist selects, in path order.
func (fileSystem *FileSystem) persistEntries(shouldPersist func(path string) bool) {
	allEntries := maps.Clone(fileSystem.entries)
	maps.Copy(allEntries, fileSystem.durableEntries)
	for _, path := range slices.Sorted(maps.Keys(allEntries)) {
		if node := fileSystem.entries[path]; node != fileSystem.durableEntries[path] && shouldPersist(path) {
			setOrDelete(fileSystem.durableEntries, path, node)
		}
	}
}

// Clone returns an independent file system that holds the durable state, like a snapshot of the disk.
// It has the same capacity and no injector.
func (fileSystem *FileSystem) Clone() *FileSystem {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	clone := New()
	clone.capacityBytes = fileSystem.capacityBytes
	for path, node := range fileSystem.durableEntries {
		clone.entries[path] = newInode(node.durable)
	}
	clone.durableEntries = maps.Clone(clone.entries)
	return clone
}

// CorruptByte durably inverts the byte at offset of the file at path. The byte must be allocated.
// shardstore.GetFileName and shardstore.GetBlockOffset locate a block.
func (fileSystem *FileSystem) CorruptByte(path string, offset int64) error {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	node := fileSystem.entries[filepath.Clean(path)]
	if node == nil {
		return &fs.PathError{Op: "corrupt", Path: path, Err: syscall.ENOENT}
	}
	if node.current.pages[offset/pageSize] == nil {
		return &fs.PathError{Op: "corrupt", Path: path, Err: syscall.ENXIO}
	}
	node.current.invertByte(offset)
	node.durable.invertByte(offset)
	return nil
}

// FileState describes a file for the assertions of a test.
type FileState struct {
	// AllocatedBytes is what processes see, and DurableBytes is what Crash leaves of it.
	AllocatedBytes, DurableBytes int64
}

// ListFileStates returns the state of every file but the superblocks and write intents, by its base name.
// It does not call the injector.
func (fileSystem *FileSystem) ListFileStates() map[string]FileState {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	states := map[string]FileState{}
	for path, node := range fileSystem.entries {
		name := filepath.Base(path)
		if strings.HasPrefix(name, shardstore.SuperblockNamePrefix) || strings.HasPrefix(name, shardstore.IntentNamePrefix) {
			continue
		}
		state := FileState{AllocatedBytes: node.current.getAllocatedBytes()}
		if fileSystem.durableEntries[path] == node {
			state.DurableBytes = node.durable.getAllocatedBytes()
		}
		states[name] = state
	}
	return states
}

// CountOpenFiles returns the number of files that were opened since the latest crash and are not closed.
func (fileSystem *FileSystem) CountOpenFiles() int {
	fileSystem.mutex.Lock()
	defer fileSystem.mutex.Unlock()
	return fileSystem.openFileCount
}

// OpenDirectory implements shardstore.FileSystem.
func (fileSystem *FileSystem) OpenDirectory(path string) (shardstore.Directory, error) {
	fileSystem.mutex.Lock()
	opened := &directory{descriptor{fileSystem: fileSystem, path: filepath.Clean(path), crashCount: fileSystem.crashCount}}
	fileSystem.mutex.Unlock()
	if err := opened.runOperation(OperationOpenDirectory, opened.path, func() error { return nil }); err != nil {
		return nil, err
	}
	return opened, nil
}

func (fileSystem *FileSystem) getAvailableBytes() int64 {
	availableBytes := fileSystem.capacityBytes
	for _, node := range fileSystem.entries {
		availableBytes -= node.getAllocatedBytes()
	}
	return max(0, availableBytes)
}

func setOrDelete[Key comparable, Value any](values map[Key]*Value, key Key, value *Value) {
	if value == nil {
		delete(values, key)
	} else {
		values[key] = value
	}
}
