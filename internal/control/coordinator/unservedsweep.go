package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/controller"
	"restripe/internal/tablet"
)

const (
	unservedSweepCheckInterval = 250 * time.Millisecond
	// unservedSweepInterval also bounds the wait for the files of a finished repair, because no tablet deletes those.
	unservedSweepInterval = time.Minute
)

// listUnservedNodes returns the former storage nodes that are up and have shard files. It omits those whose files may be the
// only chunks of objects that a restore has not found; see resumeQuarantineIfUnsurveyed.
func listUnservedNodes(clusterMap *cluster.Map, disks map[topology.NodeID]DiskReport) (nodes []cluster.Node) {
	for id, disk := range disks {
		node, restore := clusterMap.Nodes[id], clusterMap.Restore
		isAwaited := (restore.HasQuarantine || restore.AwaitsUnsurveyedNodes) && node.SurveyedEpoch != restore.Epoch
		if disk.HasUnservedShards && node.State == cluster.NodeUp && (node.HasLostStorageRole || node.Intent.IsDraining) && !isAwaited {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// newUnservedSweepTask returns the task that sweeps listUnservedNodes. Their disks fail no probe, so it is separate from sweepNodes,
// and no wave waits for it.
func (c *coordinator) newUnservedSweepTask() func(context.Context, *cluster.Map) error {
	attempts := map[topology.NodeID]sweepRecord{}
	return func(ctx context.Context, clusterMap *cluster.Map) error {
		now := c.leader.GetClock().GetTime()
		nodes := slices.DeleteFunc(listUnservedNodes(clusterMap, c.listDiskReports()), func(node cluster.Node) bool {
			return attempts[node.ID].coversEpochs(clusterMap, node) && now.Sub(attempts[node.ID].StartedAt) < unservedSweepInterval
		})
		if len(nodes) == 0 {
			return nil
		}
		rootLineage, err := tablet.View(ctx, c.leader, c.readRootLineage)
		if err != nil {
			return err
		}
		request := controller.SweepRequest{MapVersion: clusterMap.Version, RootLineage: rootLineage}
		for _, node := range nodes {
			request.Nodes = append(request.Nodes, node.GetPeer())
			attempts[node.ID] = sweepRecord{StartedAt: now, NodeGeneration: node.GetGeneration(), CollectionEpoch: clusterMap.CollectionEpoch}
		}
		ctx, cancel := context.WithTimeout(ctx, controller.MaxSweepDuration)
		defer cancel()
		results, err := c.runSweep(ctx, request)
		for id, result := range results {
			if result.Failure != "" {
				err = errors.Join(err, fmt.Errorf("node %s: %s", clusterMap.Nodes[id].Name, result.Failure))
			}
		}
		return err
	}
}
