package nodedisk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"restripe/internal/base/statefile"
	"restripe/internal/config"
)

// ErrNotEmpty means that Format has found no empty disk, and has changed nothing.
var ErrNotEmpty = errors.New("only an empty disk can be formatted")

// Format declares that the empty disk of a stopped node replaces the node's former one. If settings.Directory is empty,
// it becomes a new node that takes over settings.Name. If the node's directories are on several disks, and only some
// are empty, it keeps its ID. Format deletes nothing.
func Format(fileSystems FileSystems, settings config.Server, clusterID string) (formattedPaths []string, err error) {
	disk, err := lockDisk(fileSystems, settings)
	if err != nil {
		return nil, err
	}
	defer disk.Close()
	err = disk.runWithSurvey(clusterID, func(found *survey) (err error) {
		if formattedPaths, err = disk.listEmptyPaths(found); err != nil {
			return err
		}
		if disk.hasStorageRole() || found.hasIdentityFile && found.identity.Storage == boundStorage {
			if err := found.writeSuperblocks(); err != nil {
				return err
			}
		}
		if !found.identity.HasJoined {
			found.identity.ReplacedName = settings.Name
		} else if slices.Contains(formattedPaths, found.shards.path) {
			found.identity.ShardDiskID = rand.Uint64()
		}
		found.identity.HasUncheckedMounts = fileSystems.HasUncheckedMounts
		return disk.saveIdentity(found.identity)
	})
	return formattedPaths, err
}

// listEmptyPaths fails with ErrNotEmpty instead of returning no path.
func (disk *Disk) listEmptyPaths(found *survey) (paths []string, err error) {
	for _, directory := range found.listDirectories() {
		hasUnboundFiles := directory.DataFileCount > 0 && len(directory.Superblocks) == 0
		if hasUnboundFiles && found.identity.Storage != unconfirmedStorage {
			return nil, fmt.Errorf("%s has files without a superblock: %w", directory.path, ErrNotEmpty)
		}
		if directory.IsEmpty() && directory.opened != nil {
			paths = append(paths, directory.path)
		}
	}
	hasShardFiles := found.shards.DataFileCount > 0
	switch state := found.identity.Storage; {
	case !found.identity.HasJoined && !hasShardFiles:
		// A start that the cluster has refused has left an identity file, and nothing of value.
		if found.hasIdentityFile {
			err = disk.refuseFilesOfOtherPrograms()
		} else {
			err = disk.refuseUnknownFiles()
		}
		return []string{disk.settings.Directory}, err
	case !found.hasIdentityFile && disk.refuseUnknownFiles() == nil:
		return append(paths, disk.settings.Directory), nil
	case len(paths) == 0 || state == noStorage || state == unconfirmedStorage && hasShardFiles:
		return nil, fmt.Errorf("%s holds node %s: %w", disk.settings.Directory, found.identity.NodeID, ErrNotEmpty)
	}
	return paths, nil
}

// unusedNames are the entries that the directory of an empty disk may have.
var unusedNames = []string{
	"lost+found", lockFileName, identityFormat.FileName,
	config.ShardSubdirectory, JournalSubdirectory, MetadataSubdirectory,
}

// refuseFilesOfOtherPrograms is refuseUnknownFiles after a start that the cluster has not admitted. A metadata server
// has then created an empty store, and it does not start on that of another node.
func (disk *Disk) refuseFilesOfOtherPrograms() error {
	names := append(slices.Clone(unusedNames), RootFileName, EpochFileName, filepath.Base(disk.settings.AccessLogFile))
	err := disk.refuseOtherFiles(disk.settings.Directory, names)
	if err != nil || disk.getConfiguredOwner().HasMetadataRole {
		return err
	}
	return disk.refuseOtherFiles(disk.getPath(MetadataSubdirectory), unusedNames)
}

// refuseUnknownFiles fails if a directory without an identity file has replicas, or files of another program.
func (disk *Disk) refuseUnknownFiles() error {
	return cmp.Or(disk.refuseOtherFiles(disk.settings.Directory, unusedNames),
		disk.refuseOtherFiles(disk.getPath(MetadataSubdirectory), unusedNames))
}

// refuseOtherFiles fails if the directory at path has an entry that is none of expectedNames, nor the temporary file of
// one.
func (disk *Disk) refuseOtherFiles(path string, expectedNames []string) error {
	names, err := disk.fileSystems.Metadata.List(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		if !slices.Contains(expectedNames, strings.TrimSuffix(name, statefile.TemporarySuffix)) {
			return fmt.Errorf("%s exists: %w", filepath.Join(path, name), ErrNotEmpty)
		}
	}
	return nil
}
