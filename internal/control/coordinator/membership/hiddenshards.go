package membership

import (
	"context"
	"fmt"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/rpc"
)

// GetNameHolder makes a metadata server return the node that has a name in its latest map, or a zero value. It fails
// with errkind.Unavailable on a server without a map. It needs level 5.
const GetNameHolder rpc.Method[string, NameHolder] = "coordinator.GetNameHolder"

// ErrHiddenShards refuses the format of a disk that is mounted over the files of its node.
const ErrHiddenShards errkind.Kind = "hidden shards"

const (
	// holderSeedCount exceeds the number of nodes that may be absent.
	holderSeedCount      = 5
	holderTimeout        = 2 * time.Second
	expectedBytesTimeout = time.Minute
)

// NameHolder is what a node without access to the map may know about its predecessor.
type NameHolder struct {
	ID     topology.NodeID
	Mounts cluster.Mounts
}

func (relay *registrationRelay) getNameHolder(_ context.Context, name string) (NameHolder, error) {
	clusterMap := relay.client.GetMap()
	if len(clusterMap.Nodes) == 0 {
		return NameHolder{}, errkind.Unavailable.Errorf("this server has no cluster map")
	}
	holder := mapstore.IndexNameHolders(clusterMap)[name]
	return NameHolder{holder.ID, holder.Mounts}, nil
}

// RefuseHiddenShards fails if the node of settings has run before one of mounts existed, and the volumes still place
// shards on it. It succeeds if no seed has a map, because a cluster that is down may need the format to start.
func RefuseHiddenShards(ctx context.Context, client *rpc.Client, settings config.Server, mounts cluster.Mounts) error {
	if len(mounts.MountPoints) == 0 || client.GetCredentials().GetLevels().Active < release.Level5 {
		return nil
	}
	seeds := liveness.RankSeeds(settings.Address, settings.Seeds)
	for _, address := range seeds[:min(len(seeds), holderSeedCount)] {
		seed := topology.Peer{Address: address}
		callCtx, cancel := context.WithTimeout(ctx, holderTimeout)
		holder, err := GetNameHolder.Call(callCtx, client, seed, settings.Name)
		cancel()
		if err != nil {
			continue
		}
		if mountPoint, isHidden := holder.Mounts.FindHidingMountPoint(mounts); isHidden {
			return refuseExpectedShards(ctx, client, seed, holder.ID, settings.Name, mountPoint)
		}
		return nil
	}
	return nil
}

func refuseExpectedShards(
	ctx context.Context, client *rpc.Client, seed topology.Peer, id topology.NodeID, name, mountPoint string,
) error {
	ctx, cancel := context.WithTimeout(ctx, expectedBytesTimeout)
	defer cancel()
	expectedBytes, err := CountExpectedBytes.Call(ctx, client, seed, id)
	if err != nil {
		return fmt.Errorf("count the shards that the mount at %s may hide: %w", mountPoint, err)
	}
	if expectedBytes == 0 {
		return nil
	}
	return ErrHiddenShards.Errorf("node %s has run while nothing was mounted at %s, so %d bytes of its shards are "+
		"beneath that mount point: unmount the disk, move those files onto it, and mount it again; if they are gone, "+
		"wait for their rebuild, or give the node a new name", name, mountPoint, expectedBytes)
}
