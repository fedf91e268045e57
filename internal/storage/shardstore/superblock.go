package shardstore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
)

const (
	// SuperblockNamePrefix starts the file name of every superblock.
	SuperblockNamePrefix    = "superblock-"
	superblockFormatVersion = 1
)

// Errors of a directory that is not the node's own.
var (
	ErrMissingSuperblock = errors.New("the superblock is missing")
	ErrForeignSuperblock = errors.New("the superblock is that of another node")
)

// Superblock binds a directory to its node. It is an empty file whose name holds these fields, so its creation is
// atomic, it needs no space on a full disk, and no bad sector can make it unreadable.
type Superblock struct {
	ClusterID string
	NodeID    topology.NodeID
	// InitializationID is 0 until the node has joined, and in a cluster that was created without one.
	InitializationID uint64
}

// GetFileName returns the name of the superblock within its directory.
func (superblock Superblock) GetFileName() string {
	return fmt.Sprintf("%s%d-%s-%s-%016x", SuperblockNamePrefix, superblockFormatVersion,
		superblock.ClusterID, superblock.NodeID, superblock.InitializationID)
}

// parseSuperblocks returns the superblocks among names, and refuses one of an unknown format.
func parseSuperblocks(names []string) ([]Superblock, error) {
	var superblocks []Superblock
	for _, name := range names {
		if !strings.HasPrefix(name, SuperblockNamePrefix) {
			continue
		}
		var parsed Superblock
		if fields := strings.Split(name, "-"); len(fields) == 5 {
			// The comparison with the canonical name rejects an invalid number.
			nodeID, _ := strconv.ParseUint(fields[3], 16, 64)
			initializationID, _ := strconv.ParseUint(fields[4], 16, 64)
			parsed = Superblock{fields[2], topology.NodeID(nodeID), initializationID}
		}
		if parsed.GetFileName() != name {
			return nil, errkind.Invalid.Errorf("file %s is not of superblock format %d, which this version reads",
				name, superblockFormatVersion)
		}
		superblocks = append(superblocks, parsed)
	}
	return superblocks, nil
}

// DirectoryContent summarizes a shard or journal directory.
type DirectoryContent struct {
	// Superblocks has several elements after an interrupted replacement, or a copy from another directory.
	Superblocks []Superblock
	// DataFileCount counts the shard and journal files.
	DataFileCount int
}

// IsEmpty ignores the files that no Store has created.
func (content DirectoryContent) IsEmpty() bool {
	return len(content.Superblocks) == 0 && content.DataFileCount == 0
}

func isDataFile(name string) bool {
	_, _, isShardFile := parseFileName(name)
	return isShardFile || strings.HasPrefix(name, journalNamePrefix)
}

// InspectDirectory lists directory, and changes nothing.
func InspectDirectory(directory Directory) (content DirectoryContent, err error) {
	names, err := directory.ListFiles()
	if err != nil {
		return content, err
	}
	for _, name := range names {
		if isDataFile(name) {
			content.DataFileCount++
		}
	}
	content.Superblocks, err = parseSuperblocks(names)
	return content, err
}

// WriteSuperblock durably adds superblock to directory, and removes the earlier ones of its node.
func WriteSuperblock(directory Directory, superblock Superblock) error {
	content, err := InspectDirectory(directory)
	if err != nil {
		return err
	}
	if err := superblock.refuseOtherNodes(content.Superblocks); err != nil {
		return err
	}
	if !slices.Contains(content.Superblocks, superblock) {
		file, err := createFile(directory, superblock.GetFileName())
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil {
			return err
		}
	} else if err := directory.Sync(); err != nil {
		// An earlier process may have been killed between the creation and its sync.
		return err
	}
	// An earlier superblock of the same node does no harm, so a disk that cannot delete it still starts.
	for _, other := range content.Superblocks {
		if other == superblock {
			continue
		}
		if err := errors.Join(directory.RemoveFile(other.GetFileName()), directory.Sync()); err != nil {
			slog.Warn("failed to remove an earlier superblock", "file", other.GetFileName(), "error", err)
		}
	}
	return nil
}

// RemoveJournalFiles durably deletes the journal in directory, which no Store may use.
func RemoveJournalFiles(directory Directory) error { return removeFiles(directory, journalNamePrefix) }

// RemoveSuperblocks durably releases directory, which no Store may use.
func RemoveSuperblocks(directory Directory) error {
	return removeFiles(directory, SuperblockNamePrefix)
}

func removeFiles(directory Directory, namePrefix string) error {
	names, err := directory.ListFiles()
	for _, name := range names {
		if strings.HasPrefix(name, namePrefix) {
			err = errors.Join(err, directory.RemoveFile(name))
		}
	}
	return errors.Join(err, directory.Sync())
}

func (superblock Superblock) refuseOtherNodes(found []Superblock) error {
	for _, other := range found {
		if other.ClusterID != superblock.ClusterID || other.NodeID != superblock.NodeID {
			return fmt.Errorf("%w: %s", ErrForeignSuperblock, other.GetFileName())
		}
	}
	return nil
}

// ownedDirectory is a Directory that had its node's superblock when it was opened. All calls go through that
// descriptor, so a later mount on its path redirects none of them.
type ownedDirectory struct {
	Directory
	path string
	// isUnconfirmed refuses access to all files; see Options.IsUnconfirmed.
	isUnconfirmed atomic.Bool
	// mutex excludes the checks of the superblock's file during a change of superblock.
	mutex      sync.RWMutex
	superblock atomic.Pointer[Superblock]
}

func openOwnedDirectory(options Options, path string, isUnconfirmed bool) (*ownedDirectory, error) {
	opened, err := options.FileSystem.OpenDirectory(path)
	if err != nil {
		return nil, err
	}
	directory := &ownedDirectory{Directory: opened, path: path}
	directory.superblock.Store(&options.Superblock)
	directory.isUnconfirmed.Store(isUnconfirmed)
	if err := directory.requireSuperblock(); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return directory, nil
}

// OpenFile creates no file beside a missing superblock, so that an emptied directory stays fit for a format.
func (directory *ownedDirectory) OpenFile(name string, mode OpenMode) (File, error) {
	if directory.isUnconfirmed.Load() {
		return nil, errkind.Unavailable.Errorf("the cluster has not yet confirmed that %s may be empty", directory.path)
	}
	if mode == OpenOrCreate {
		if err := directory.requireSuperblock(); err != nil {
			return nil, err
		}
	}
	return directory.Directory.OpenFile(name, mode)
}

// ListFiles fails once another node's directory has been copied into this one, so that no sweep deletes its files.
func (directory *ownedDirectory) ListFiles() ([]string, error) {
	names, err := directory.Directory.ListFiles()
	superblock := *directory.superblock.Load()
	if err != nil || superblock == (Superblock{}) {
		return names, err
	}
	found, err := parseSuperblocks(names)
	if err := errors.Join(err, superblock.refuseOtherNodes(found)); err != nil {
		return nil, err
	}
	return names, nil
}

func (directory *ownedDirectory) requireSuperblock() error {
	directory.mutex.RLock()
	defer directory.mutex.RUnlock()
	superblock := *directory.superblock.Load()
	if superblock == (Superblock{}) || directory.isUnconfirmed.Load() {
		return nil
	}
	file, err := directory.Directory.OpenFile(superblock.GetFileName(), OpenExisting)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s has no file %s", ErrMissingSuperblock, directory.path, superblock.GetFileName())
	} else if err != nil {
		return err
	}
	return file.Close()
}

// restoreSuperblock writes the superblock again if another process has removed it, as the journal does with its other
// files. The descriptor shows that this is still the directory that had it. A shard directory never gets a second
// superblock, because its files may have been moved to a disk that will be mounted on it.
func (journal *journal) restoreSuperblock() error {
	directory := journal.directory
	if !errors.Is(directory.requireSuperblock(), ErrMissingSuperblock) {
		return nil
	}
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if err := WriteSuperblock(directory.Directory, *directory.superblock.Load()); err != nil {
		return fmt.Errorf("%w in %s: %w", ErrMissingSuperblock, directory.path, err)
	}
	slog.Warn("created the superblock again, because another process has removed it", "directory", directory.path)
	return nil
}

func (directory *ownedDirectory) replaceSuperblock(superblock Superblock) error {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if err := WriteSuperblock(directory.Directory, superblock); err != nil {
		return wrapError("write the superblock of", directory.path, err)
	}
	directory.superblock.Store(&superblock)
	directory.isUnconfirmed.Store(false)
	return nil
}

// WriteSuperblocks durably replaces the superblocks of both directories, and ends Options.IsUnconfirmed.
func (store *Store) WriteSuperblocks(superblock Superblock) error {
	if store.journal != nil {
		if err := store.journal.directory.replaceSuperblock(superblock); err != nil {
			return err
		}
	}
	return store.directory.replaceSuperblock(superblock)
}

// checkDirectories fails while a directory is not at its path, or lacks the node's superblock. It leaves other errors
// to the operations that meet them.
func (store *Store) checkDirectories() error {
	if store.directory.IsDetached() {
		return errDirectoryDetached
	}
	if err := store.directory.requireSuperblock(); errors.Is(err, ErrMissingSuperblock) {
		return err
	}
	if store.journal == nil {
		return nil
	}
	if store.journal.directory.IsDetached() {
		return errJournalDetached
	}
	return store.journal.restoreSuperblock()
}
