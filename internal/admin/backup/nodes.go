package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
)

const (
	nodeCallTimeout = 10 * time.Second
	nodeConcurrency = 256
)

// nodeSet holds the nodes that have answered a restore.
type nodeSet map[topology.NodeID]coordinator.RestoreState

// runOnNodes returns the first error of task.
func runOnNodes[Node any](ctx context.Context, nodes []Node, task func(context.Context, Node) error) error {
	var calls errgroup.Group
	calls.SetLimit(nodeConcurrency)
	for _, node := range nodes {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
			defer cancel()
			return task(ctx, node)
		})
	}
	return calls.Wait()
}

// inspectNodes returns the nodes at addresses, and the error of one that has not answered.
func inspectNodes(ctx context.Context, client *rpc.Client, addresses []string) (nodeSet, error) {
	var mutex sync.Mutex
	nodes := nodeSet{}
	return nodes, runOnNodes(ctx, slices.Compact(slices.Sorted(slices.Values(addresses))), func(ctx context.Context, address string) error {
		state, err := coordinator.InspectNode.Call(ctx, client, topology.Peer{Address: address}, metadata.Empty{})
		if err != nil {
			return fmt.Errorf("node %s: %w", address, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		nodes[state.Info.ID] = state
		return nil
	})
}

// inspectSeeds returns once the storage nodes have had the time to announce themselves.
func inspectSeeds(ctx context.Context, client *rpc.Client, addresses []string) (nodeSet, error) {
	for {
		seeds, err := inspectNodes(ctx, client, addresses)
		if err != nil {
			return nil, fmt.Errorf("a restore needs every seed: %w", err)
		}
		var delay time.Duration
		for _, seed := range seeds {
			if !seed.Info.HasRole(config.RoleMetadata) {
				return nil, errkind.Invalid.Errorf("seed %s does not have the metadata role", seed.Info.Address)
			}
			delay = max(delay, coordinator.AnnouncementPeriod-seed.Uptime)
		}
		if err := seeds.requireNoObstacles(); err != nil || delay <= 0 {
			return seeds, err
		}
		if err := clock.Sleep(ctx, delay); err != nil {
			return nil, err
		}
	}
}

// findNodes returns the seeds, and those nodes of the backup and of the announcements that answer.
func findNodes(ctx context.Context, client *rpc.Client, seeds nodeSet, backupNodes []cluster.Node) (nodeSet, error) {
	var addresses []string
	for _, node := range backupNodes {
		if node.State != cluster.NodeReplaced {
			addresses = append(addresses, node.Address)
		}
	}
	for _, seed := range seeds {
		for _, peer := range seed.AnnouncedNodes {
			addresses = append(addresses, peer.Address)
		}
	}
	nodes, _ := inspectNodes(ctx, client, addresses)
	maps.Copy(nodes, seeds)
	return nodes, cmp.Or(ctx.Err(), nodes.requireNoObstacles())
}

func (nodes nodeSet) listInfos() (infos []cluster.NodeInfo) {
	for _, node := range nodes {
		infos = append(infos, node.Info)
	}
	slices.SortFunc(infos, func(a, b cluster.NodeInfo) int { return cmp.Compare(a.Name, b.Name) })
	return infos
}

func (nodes nodeSet) requireNoObstacles() error {
	for _, info := range nodes.listInfos() {
		if obstacle := nodes[info.ID].Obstacle; obstacle != "" {
			return errkind.Conflict.Errorf("a restore needs empty metadata servers, and node %s is not one: %s", info.Name, obstacle)
		}
	}
	return nil
}

// listMissingNodes returns the names of the backup's storage nodes whose disks have not answered. It fails if they are
// more than maxMissingCount, or no minority: some node must have seen the epoch of every earlier restore.
func (nodes nodeSet) listMissingNodes(backupNodes []cluster.Node, maxMissingCount int) (names []string, err error) {
	storageCount := 0
	for _, node := range backupNodes {
		if node.State.IsGone() || !node.HasRole(config.RoleStorage) {
			continue
		}
		if storageCount++; nodes[node.ID].Info.ID == 0 {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	description := fmt.Sprintf("%d of the backup's %d storage nodes are unreachable or have a new disk (%s)", len(names), storageCount, strings.Join(names, ", "))
	switch {
	case len(names) > 0 && 2*len(names) >= storageCount:
		err = errkind.Unavailable.Errorf("%s, and a restore needs a majority", description)
	case len(names) > maxMissingCount:
		err = errkind.Unavailable.Errorf("%s: start them, or pass --max-missing-nodes %d", description, len(names))
	}
	return names, err
}

// beginEpoch records on every node an epoch that follows backupEpoch and all that the nodes have seen.
func (nodes nodeSet) beginEpoch(ctx context.Context, client *rpc.Client, backupEpoch metadata.RestoreEpoch) (metadata.RestoreEpoch, error) {
	epoch := backupEpoch + 1
	for _, node := range nodes {
		epoch = max(epoch, node.Epoch+1)
	}
	if epoch > metadata.MaxRestoreEpoch {
		return 0, errkind.Invalid.Errorf("the cluster has had the maximum of %d restores", metadata.MaxRestoreEpoch)
	}
	return epoch, runOnNodes(ctx, nodes.listInfos(), func(ctx context.Context, info cluster.NodeInfo) error {
		if _, err := coordinator.BeginRestore.Call(ctx, client, info.GetPeer(), epoch); err != nil {
			return fmt.Errorf("node %s: %w", info.Name, err)
		}
		return nil
	})
}
