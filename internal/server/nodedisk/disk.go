// Package nodedisk binds a node's directories to its identity.
//
// The identity file records that the shard and journal directories have superblocks. From then on, a directory without
// its superblock is unmounted or foreign, until an operator declares with Format that its disk is a replacement.
// Superblocks are always written before the identity that requires them.
package nodedisk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/storage/shardstore"
)

// The entries of a node's directory, beside config.ShardSubdirectory and the state files.
const (
	MetadataSubdirectory = "metadata"
	JournalSubdirectory  = "journal"
	lockFileName         = "lock"
	// A node may write these two files before the root has admitted it.
	RootFileName  = "root-record"
	EpochFileName = "restore-epoch"
)

// FileSystems hold a node's directory.
type FileSystems struct {
	// Metadata holds the node's identity, its lock and its tablet replicas.
	Metadata vfs.FS
	Shards   shardstore.FileSystem
	// Mounts is zero for simulated file systems.
	Mounts cluster.Mounts
	// HasUncheckedMounts tells Format that no seed has checked Mounts.
	HasUncheckedMounts bool
}

// Disk is the locked directory of a node. It is safe for concurrent use.
type Disk struct {
	fileSystems FileSystems
	settings    config.Server
	lock        io.Closer

	// mutex serializes the changes of identity, and guards store. Readers take no mutex, which a hung disk may hold.
	mutex    sync.Mutex
	identity atomic.Pointer[Identity]
	// store is nil until OpenStore.
	store *shardstore.Store
}

// Open locks settings.Directory, and creates a new node if it is empty. It changes no file of a directory that is not
// the node's own, and then fails.
func Open(fileSystems FileSystems, settings config.Server, clusterID string) (*Disk, error) {
	disk, err := lockDisk(fileSystems, settings)
	if err != nil {
		return nil, err
	}
	if err := disk.runWithSurvey(clusterID, disk.prepareStart); err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	return disk, nil
}

func lockDisk(fileSystems FileSystems, settings config.Server) (*Disk, error) {
	if err := fileSystems.Metadata.MkdirAll(settings.Directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := fileSystems.Metadata.Lock(filepath.Join(settings.Directory, lockFileName))
	if errors.Is(err, syscall.EAGAIN) {
		return nil, fmt.Errorf("another process is using directory %s", settings.Directory)
	} else if err != nil {
		return nil, fmt.Errorf("lock directory %s: %w", settings.Directory, err)
	}
	return &Disk{fileSystems: fileSystems, settings: settings, lock: lock}, nil
}

// Close releases the lock. The caller of OpenStore closes the store.
func (disk *Disk) Close() error { return disk.lock.Close() }

// GetIdentity returns the content of the identity file.
func (disk *Disk) GetIdentity() Identity { return *disk.identity.Load() }

// GetMounts returns the mounts at the node's start.
func (disk *Disk) GetMounts() cluster.Mounts { return disk.fileSystems.Mounts }

func (disk *Disk) getPath(name string) string { return filepath.Join(disk.settings.Directory, name) }

func (disk *Disk) getJournalPath() string {
	return cmp.Or(disk.settings.JournalDirectory, disk.getPath(JournalSubdirectory))
}

func (disk *Disk) hasStorageRole() bool {
	return slices.Contains(disk.settings.Roles, config.RoleStorage)
}

// OpenStore opens the shards of a node with the storage role.
func (disk *Disk) OpenStore() (store *shardstore.Store, err error) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	disk.store, err = shardstore.Open(shardstore.Options{
		Directory:          disk.getPath(config.ShardSubdirectory),
		JournalDirectory:   disk.getJournalPath(),
		HasSeparateJournal: disk.settings.JournalDirectory != "",
		Superblock:         disk.GetIdentity().getSuperblock(),
		IsUnconfirmed:      disk.IsUnconfirmed(),
		FileSystem:         disk.fileSystems.Shards,
		CapacityBytes:      int64(disk.settings.Capacity),
		ReservedBytes:      int64(disk.settings.ReservedSpace),
		HasMetadata:        slices.Contains(disk.settings.Roles, config.RoleMetadata),
	})
	return disk.store, err
}

// IsUnconfirmed reports whether the node has been upgraded with an empty shard directory, which may be a bare mount
// point. Its store serves no shard until ConfirmEmptyShards.
func (disk *Disk) IsUnconfirmed() bool { return disk.GetIdentity().Storage == unconfirmedStorage }

// ConfirmEmptyShards takes the size of the shards that the volumes place on the node. Unless that is 0, it fails with
// shardstore.ErrMissingSuperblock.
func (disk *Disk) ConfirmEmptyShards(expectedBytes int64) error {
	if expectedBytes > 0 {
		return fmt.Errorf("the cluster expects %d bytes of shards on this node, but %w",
			expectedBytes, newEmptyDirectoryError(disk.getPath(config.ShardSubdirectory)))
	}
	return disk.updateIdentity(func(identity *Identity) { identity.Storage = boundStorage })
}

// RecordRegistration stores that the root of the cluster id has admitted the node.
func (disk *Disk) RecordRegistration(id cluster.InitializationID) error {
	return disk.updateIdentity(func(identity *Identity) {
		identity.HasJoined, identity.InitializationID, identity.HasUncheckedMounts = true, id, false
	})
}

func (disk *Disk) updateIdentity(change func(*Identity)) error {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	identity := disk.GetIdentity()
	change(&identity)
	if identity.Storage == boundStorage && identity != disk.GetIdentity() {
		if err := disk.store.WriteSuperblocks(identity.getSuperblock()); err != nil {
			return err
		}
	}
	return disk.saveIdentity(identity)
}

// saveIdentity does not write an unchanged identity, so that a node starts on a full disk.
func (disk *Disk) saveIdentity(identity Identity) error {
	if stored := disk.identity.Load(); stored != nil && *stored == identity {
		return nil
	}
	if err := identityFormat.Save(disk.fileSystems.Metadata, disk.settings.Directory, identity); err != nil {
		return err
	}
	disk.identity.Store(&identity)
	return nil
}
