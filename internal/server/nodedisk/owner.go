package nodedisk

import (
	"errors"
	"fmt"
	"slices"

	"restripe/internal/config"
)

// ErrForeignDirectory means that the directory is that of a node with another name and other roles.
var ErrForeignDirectory = errors.New("the directory is that of another node")

// Owner is the configuration with which the root has last admitted the node of a directory.
type Owner struct {
	Name            string `json:"name"`
	HasMetadataRole bool   `json:"has_metadata_role"`
	HasStorageRole  bool   `json:"has_storage_role"`
}

func (disk *Disk) getConfiguredOwner() Owner {
	return Owner{disk.settings.Name, slices.Contains(disk.settings.Roles, config.RoleMetadata), disk.hasStorageRole()}
}

// refuseOtherOwner accepts a change of either the name or the roles. Two nodes with equal roles that have exchanged
// their disks only exchange their names. With other roles, one would ignore the replicas of the other's disk, or store
// shards on a metadata disk.
func (disk *Disk) refuseOtherOwner(stored Owner) error {
	renamed := disk.getConfiguredOwner()
	renamed.Name = stored.Name
	if stored == (Owner{}) || stored.Name == disk.settings.Name || stored == renamed {
		return nil
	}
	return fmt.Errorf("%w: %s belongs to %s, whose roles differ from those of %s: mount each disk at its own "+
		"directory; to both rename a node and change its roles, let it register after each change",
		ErrForeignDirectory, disk.settings.Directory, stored.Name, disk.settings.Name)
}

// RecordOwner stores the name and the roles with which the root has admitted the node.
func (disk *Disk) RecordOwner() error {
	return disk.updateIdentity(func(identity *Identity) { identity.Owner = disk.getConfiguredOwner() })
}
