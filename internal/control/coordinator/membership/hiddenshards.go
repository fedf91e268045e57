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

// ErrMissingMount refuses the format of a bare mount point, whose disk would later hide what the node stores there.
const ErrMissingMount errkind.Kind = "missing mount"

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
// shards on it. It also fails if that node has had a mount that is missing. A cluster that is down may need the format
// to start, so if no seed has a map, it leaves both checks to ValidateUncheckedMounts.
func RefuseHiddenShards(
	ctx context.Context, client *rpc.Client, settings config.Server, mounts cluster.Mounts,
) (isChecked bool, err error) {
	if len(mounts.MountPoints) == 0 || client.GetCredentials().GetLevels().Active < release.Level5 {
		return false, nil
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
		if err := refuseMissingMount(settings.Name, holder.Mounts, mounts); err != nil {
			return true, err
		}
		if mountPoint, isHidden := holder.Mounts.FindHidingMountPoint(mounts); isHidden {
			return true, refuseExpectedShards(ctx, client, seed, holder.ID, settings.Name, mountPoint)
		}
		return true, nil
	}
	return false, nil
}

// ValidateUncheckedMounts is RefuseHiddenShards at the admission of a disk whose format no seed has checked. former is
// the record that the disk continues or replaces. It counts no shards, which would delay the other registrations.
func ValidateUncheckedMounts(disk liveness.DiskIdentity, former cluster.NodeInfo) error {
	if err := refuseMissingMount(former.Name, former.Mounts, disk.UncheckedMounts); err != nil {
		return fmt.Errorf("%w; first delete the files that `restripe format` has created there", err)
	}
	mountPoint, isHidden := former.Mounts.FindHidingMountPoint(disk.UncheckedMounts)
	if !isHidden || !former.HasRole(config.RoleStorage) {
		return nil
	}
	return ErrHiddenShards.Errorf("node %s has run while nothing was mounted at %s, so its shards may be beneath that "+
		"mount point: empty the formatted disk, and repeat `restripe format` while the cluster runs", former.Name, mountPoint)
}

func refuseMissingMount(name string, former, current cluster.Mounts) error {
	mountPoint, isMissing := former.FindMissingMountPoint(current)
	if !isMissing {
		return nil
	}
	return ErrMissingMount.Errorf("node %s has run with a disk at %s, where none is mounted now: mount its disk or a new "+
		"one, or give the node a new name or directory", name, mountPoint)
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
