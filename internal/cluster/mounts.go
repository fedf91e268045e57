package cluster

import (
	"slices"
	"strings"
)

// Mounts names the file systems on which a storage node or a metadata server keeps its files.
type Mounts struct {
	Directory string `cbor:"1,keyasint"`
	// MountPoints are those of the node's directory, its shards and its journal. Each ends with a slash.
	MountPoints []string `cbor:"2,keyasint"`
}

// FindHidingMountPoint returns a mount point of current beneath which the node has stored files while it had mounts.
func (mounts Mounts) FindHidingMountPoint(current Mounts) (mountPoint string, exists bool) {
	for _, mountPoint := range current.MountPoints {
		isParent := func(former string) bool { return strings.HasPrefix(mountPoint, former) }
		if current.Directory == mounts.Directory && !slices.Contains(mounts.MountPoints, mountPoint) &&
			slices.ContainsFunc(mounts.MountPoints, isParent) {
			return mountPoint, true
		}
	}
	return "", false
}

// FindMissingMountPoint returns a mount point of mounts that is a bare directory in current.
func (mounts Mounts) FindMissingMountPoint(current Mounts) (mountPoint string, exists bool) {
	return current.FindHidingMountPoint(mounts)
}

// HasChanged reports whether current hides or lacks one of mounts.
func (mounts Mounts) HasChanged(current Mounts) bool {
	_, isHidden := mounts.FindHidingMountPoint(current)
	_, isMissing := mounts.FindMissingMountPoint(current)
	return isHidden || isMissing
}

// InitialShardDiskID is the NodeInfo.ShardDiskID of the disk with which a node has joined.
const InitialShardDiskID = 1
