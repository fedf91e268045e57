package nodedisk

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"

	"restripe/internal/base/statefile"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/storage/shardstore"
)

// storageState says whether the shard and journal directories must have superblocks.
type storageState string

const (
	// noStorage is the state of a node that has no shards: a new one, or one without the storage role.
	noStorage storageState = "none"
	// boundStorage requires both superblocks at every start.
	boundStorage storageState = "bound"
	// unconfirmedStorage is the state of a directory of a release without superblocks.
	unconfirmedStorage storageState = "unconfirmed"
)

// Identity ties a node's directory to its node ID and its cluster.
type Identity struct {
	ClusterID string          `json:"cluster_id"`
	NodeID    topology.NodeID `json:"node_id,string"`
	HasJoined bool            `json:"has_joined"`
	// InitializationID is that of the root that has last registered the node.
	InitializationID cluster.InitializationID `json:"initialization_id,string"`
	// ReplacedName is the name whose holder Format has declared this disk to replace, or empty.
	ReplacedName string       `json:"replaced_name,omitempty"`
	Storage      storageState `json:"storage"`
	// HasUncheckedMounts means that no seed has compared the mounts of the latest Format with the node's former ones.
	// The next registration does.
	HasUncheckedMounts bool `json:"has_unchecked_mounts,omitempty"`
	// ShardDiskID is 0 on the disk with which the node has joined; see GetShardDiskID.
	ShardDiskID uint64 `json:"shard_disk_id,string,omitempty"`
	// Owner is zero until a binary of level 5 has registered the node.
	Owner Owner `json:"owner,omitzero"`
}

// unknownShardDiskID marks an identity that was derived from superblocks, which lack the ShardDiskID.
const unknownShardDiskID = math.MaxUint64

// GetShardDiskID returns the value of cluster.NodeInfo.ShardDiskID.
func (identity Identity) GetShardDiskID() uint64 {
	if identity.ShardDiskID == unknownShardDiskID {
		return 0
	}
	return cmp.Or(identity.ShardDiskID, cluster.InitialShardDiskID)
}

var identityFormat = statefile.Format[Identity]{
	FileName: "identity.json",
	Version:  2,
	DecodeReleased: func(version int, content []byte) (Identity, error) {
		identity := Identity{Storage: unconfirmedStorage}
		if version != 1 {
			return identity, fmt.Errorf("%w: the file has format %d", statefile.ErrUnknownFormat, version)
		}
		err := json.Unmarshal(content, &identity)
		return identity, err
	},
}

func (identity Identity) getSuperblock() shardstore.Superblock {
	return shardstore.Superblock{
		ClusterID: identity.ClusterID, NodeID: identity.NodeID, InitializationID: uint64(identity.InitializationID),
	}
}
