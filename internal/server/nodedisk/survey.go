package nodedisk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"restripe/internal/base/statefile"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/storage/shardstore"
)

// storageDirectory is the shard or the journal directory. It stays open from its inspection to its last change, so
// that a concurrent mount cannot redirect the change to a disk that has not been inspected.
type storageDirectory struct {
	shardstore.DirectoryContent
	path string
	// opened is nil if the node has no use for the directory.
	opened shardstore.Directory
}

// survey is what a node's directories hold. All of its superblocks belong to identity.
type survey struct {
	identity        Identity
	hasIdentityFile bool
	shards, journal storageDirectory
}

func (found *survey) listDirectories() []*storageDirectory {
	return []*storageDirectory{&found.shards, &found.journal}
}

// runWithSurvey calls action unless a directory belongs to another cluster or node.
func (disk *Disk) runWithSurvey(clusterID string, action func(*survey) error) error {
	stored, err := identityFormat.Load(disk.fileSystems.Metadata, disk.settings.Directory)
	found := &survey{identity: stored, hasIdentityFile: err == nil}
	if found.hasIdentityFile {
		disk.identity.Store(&stored)
		err = statefile.SyncDirectory(disk.fileSystems.Metadata, disk.settings.Directory)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := disk.refuseOtherOwner(stored.Owner); err != nil {
		return err
	}
	found.shards.path, found.journal.path = disk.getPath(config.ShardSubdirectory), disk.getJournalPath()
	if err := disk.refuseFormerJournal(stored.Storage); err != nil {
		return err
	}
	for _, directory := range found.listDirectories() {
		if !disk.mayUseDirectory(directory.path, stored.Storage) {
			continue
		}
		if directory.opened, err = disk.fileSystems.Shards.OpenDirectory(directory.path); err != nil {
			return err
		}
		defer directory.opened.Close()
		if directory.DirectoryContent, err = shardstore.InspectDirectory(directory.opened); err != nil {
			return fmt.Errorf("list %s: %w", directory.path, err)
		}
	}
	if !found.hasIdentityFile {
		found.identity = found.deriveIdentity(clusterID)
	}
	if found.identity.ClusterID != clusterID {
		return fmt.Errorf("directory %s belongs to cluster %s, and the credentials to cluster %s",
			disk.settings.Directory, found.identity.ClusterID, clusterID)
	}
	if err := found.verifySuperblocks(); err != nil {
		return err
	}
	return action(found)
}

// ErrFormerJournal refuses a journal_directory while the default one may hold the only copies of writes.
var ErrFormerJournal = errors.New("journal_directory is set, but the journal has not been moved")

func (disk *Disk) refuseFormerJournal(state storageState) error {
	path := disk.getPath(JournalSubdirectory)
	if disk.settings.JournalDirectory == "" || !disk.mayUseDirectory(path, state) {
		return nil
	}
	directory, err := disk.fileSystems.Shards.OpenDirectory(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	content, err := shardstore.InspectDirectory(directory)
	if err != nil || content.IsEmpty() {
		return err
	}
	return fmt.Errorf("%w: move the files in %s to %s", ErrFormerJournal, path, disk.settings.JournalDirectory)
}

// mayUseDirectory is false for a node that has no shards and will get none. It then does not access path, whose disk
// may hang. state is empty without an identity file.
func (disk *Disk) mayUseDirectory(path string, state storageState) bool {
	if disk.hasStorageRole() || state == boundStorage {
		return true
	}
	if state == noStorage {
		return false
	}
	_, err := disk.fileSystems.Metadata.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// deriveIdentity returns the identity in the superblocks, so that shards outlast the device of the identity file.
// Without any, it returns a new node.
func (found *survey) deriveIdentity(clusterID string) Identity {
	superblocks := slices.Concat(found.shards.Superblocks, found.journal.Superblocks)
	if len(superblocks) == 0 {
		return Identity{ClusterID: clusterID, NodeID: topology.NewNodeID(), Storage: noStorage}
	}
	identity := Identity{ClusterID: superblocks[0].ClusterID, NodeID: superblocks[0].NodeID, Storage: noStorage}
	// Otherwise the first start was interrupted before the identity file.
	hasJoined := func(superblock shardstore.Superblock) bool { return superblock.InitializationID != 0 }
	if slices.ContainsFunc(superblocks, hasJoined) || found.shards.DataFileCount > 0 {
		identity.HasJoined, identity.Storage, identity.ShardDiskID = true, boundStorage, unknownShardDiskID
	}
	return identity
}

// verifySuperblocks also completes an identity whose first registration was interrupted after the superblocks.
func (found *survey) verifySuperblocks() error {
	identity := &found.identity
	for _, directory := range found.listDirectories() {
		for _, superblock := range directory.Superblocks {
			initializationID := cluster.InitializationID(superblock.InitializationID)
			identity.InitializationID = cmp.Or(identity.InitializationID, initializationID)
			// Each init issues the same volume IDs, so the files of another one would pass for orphans.
			hasOtherInitialization := initializationID != 0 && initializationID != identity.InitializationID
			if superblock.ClusterID != identity.ClusterID || superblock.NodeID != identity.NodeID ||
				hasOtherInitialization && found.shards.DataFileCount > 0 {
				return fmt.Errorf("%w or of another init: %s has %s, and this node's is %s: mount the right disk",
					shardstore.ErrForeignSuperblock, directory.path, superblock.GetFileName(),
					identity.getSuperblock().GetFileName())
			}
		}
	}
	return nil
}

// writeSuperblocks binds both directories to the identity, which the caller then saves.
func (found *survey) writeSuperblocks() error {
	for _, directory := range found.listDirectories() {
		if err := directory.writeSuperblock(found.identity); err != nil {
			return err
		}
	}
	found.identity.Storage = boundStorage
	return nil
}

func (directory *storageDirectory) writeSuperblock(identity Identity) error {
	if err := shardstore.WriteSuperblock(directory.opened, identity.getSuperblock()); err != nil {
		return fmt.Errorf("write the superblock of %s: %w", directory.path, err)
	}
	return nil
}
