package nodedisk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/storage/shardstore"
)

const mountCheckInterval = time.Second

// ErrShardsWithoutRole refuses a start that would leave shard files in which nothing erases deleted bytes.
var ErrShardsWithoutRole = errors.New("the node has shard files but not the storage role")

func newEmptyDirectoryError(path string) error {
	return fmt.Errorf("%w in %s, which is empty: mount its disk, or run `restripe format` if that has been replaced",
		shardstore.ErrMissingSuperblock, path)
}

func (found *survey) newUnboundFilesError(path string) error {
	remedy := "mount the right disk, or empty this one"
	if found.identity.Storage == boundStorage {
		remedy += "; if only the superblock has been deleted, create it as an empty file named " +
			found.identity.getSuperblock().GetFileName()
	}
	return fmt.Errorf("%w in %s, whose files may be another node's: %s", shardstore.ErrMissingSuperblock, path, remedy)
}

// WatchMount fails with ErrDetached if a disk is mounted on the directory before the node has joined. Only the root
// refuses a node that has started on a bare mount point, and in a cold start the root waits for the node on that disk.
func (disk *Disk) WatchMount(ctx context.Context) error {
	for !disk.GetIdentity().HasJoined && clock.Sleep(ctx, mountCheckInterval) == nil {
		_, err := identityFormat.Load(disk.fileSystems.Metadata, disk.settings.Directory)
		if errors.Is(err, ErrDetached) {
			return err
		}
	}
	return nil
}

// prepareStart gives the directories the state that the node's roles need.
func (disk *Disk) prepareStart(found *survey) error {
	if !found.hasIdentityFile && found.identity.HasJoined && disk.refuseUnknownFiles() == nil {
		return newEmptyDirectoryError(disk.settings.Directory)
	}
	if err := found.requireSuperblocks(); err != nil {
		return err
	}
	var err error
	switch identity := &found.identity; {
	case !disk.hasStorageRole():
		return disk.releaseStorage(found)
	case identity.Storage == unconfirmedStorage && identity.HasJoined && found.shards.IsEmpty():
		err = found.journal.writeSuperblock(*identity)
	default:
		// Only a root that knows the node admits one that has joined, so no other cluster sweeps these files.
		identity.HasJoined = identity.HasJoined || found.shards.DataFileCount > 0
		err = found.writeSuperblocks()
	}
	if err != nil {
		return err
	}
	return disk.saveIdentity(found.identity)
}

// requireSuperblocks accepts a directory without a superblock only if it cannot have had one.
func (found *survey) requireSuperblocks() error {
	for _, directory := range found.listDirectories() {
		switch {
		case len(directory.Superblocks) > 0 || found.identity.Storage == unconfirmedStorage:
		case directory.DataFileCount > 0:
			return found.newUnboundFilesError(directory.path)
		case found.identity.Storage == boundStorage:
			return newEmptyDirectoryError(directory.path)
		}
	}
	return nil
}

// releaseStorage ends the storage role of a drained node, whose shard disk may then be removed.
func (disk *Disk) releaseStorage(found *survey) error {
	if fileCount := found.shards.DataFileCount; fileCount > 0 {
		return fmt.Errorf("%w (%d in %s): start it with the role, and run `restripe node drain --wait` and "+
			"`restripe gc --wait` first", ErrShardsWithoutRole, fileCount, found.shards.path)
	}
	if found.journal.DataFileCount > 0 {
		if err := shardstore.RemoveJournalFiles(found.journal.opened); err != nil {
			return err
		}
	}
	found.identity.Storage = noStorage
	err := disk.saveIdentity(found.identity)
	// The role may return on another disk, and this one must not pass for it then.
	for _, directory := range found.listDirectories() {
		if err == nil && len(directory.Superblocks) > 0 {
			err = shardstore.RemoveSuperblocks(directory.opened)
		}
	}
	return err
}
