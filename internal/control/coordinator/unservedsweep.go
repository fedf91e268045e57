package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/tablet"
)

const (
	unservedSweepCheckInterval = 250 * time.Millisecond
	// unservedSweepInterval also bounds the wait for the files of a finished repair, because no tablet deletes those.
	unservedSweepInterval = time.Minute
)

// listUnservedNodes returns the nodes without the storage role that are up and report shard files. It omits those whose files may be the
// only chunks of objects that a restore has not found; see resumeQuarantineIfUnsurveyed.
func listUnservedNodes(clusterMap *cluster.Map, disks map[topology.NodeID]DiskReport) (nodes []cluster.Node) {
	for id, disk := range disks {
		node, restore := clusterMap.Nodes[id], clusterMap.Restore
		isAwaited := (restore.HasQuarantine || restore.AwaitsUnsurveyedNodes) && node.SurveyedEpoch != restore.Epoch
		if disk.HasUnservedShards && node.State == cluster.NodeUp && !isAwaited {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// unservedAttempt is the latest sweep of a node without the storage role.
type unservedAttempt struct {
	sweepRecord
	// serverIndex selects the server of the next sweep. It advances after each failure, because that server's link to the node may be broken.
	serverIndex int
}

// newUnservedSweepTask returns the task that sweeps listUnservedNodes. Their disks fail no probe, so it is separate from sweepNodes,
// and no wave waits for it. For the same reason, retries pause once the last server has failed.
func (c *coordinator) newUnservedSweepTask() func(context.Context, *cluster.Map) error {
	attempts := map[topology.NodeID]unservedAttempt{}
	return func(ctx context.Context, clusterMap *cluster.Map) error {
		now := c.leader.GetClock().GetTime()
		dueNodes := slices.DeleteFunc(listUnservedNodes(clusterMap, c.listDiskReports(clusterMap)), func(node cluster.Node) bool {
			return attempts[node.ID].coversEpochs(clusterMap, node) && now.Sub(attempts[node.ID].StartedAt) < unservedSweepInterval
		})
		if len(dueNodes) == 0 {
			return nil
		}
		rootLineage, err := tablet.View(ctx, c.leader, c.readRootLineage)
		if err == nil {
			_, err = c.cluster.SyncMapToVersion(ctx, clusterMap.Version)
		}
		if err != nil {
			return err
		}
		servers, groups := append([]topology.Peer{{}}, c.listOtherServers(clusterMap)...), map[int][]cluster.Node{}
		for _, node := range dueNodes {
			serverIndex := attempts[node.ID].serverIndex % len(servers)
			groups[serverIndex] = append(groups[serverIndex], node)
		}
		for serverIndex, nodes := range groups {
			results, callErr := c.requestSweep(ctx, clusterMap, rootLineage, servers[serverIndex], nodes)
			err = errors.Join(err, callErr)
			for _, node := range nodes {
				attempt := unservedAttempt{sweepRecord{StartedAt: now, NodeGeneration: node.GetGeneration(), CollectionEpoch: clusterMap.CollectionEpoch}, serverIndex}
				failure := results[node.ID].Failure
				if failure != "" {
					err = errors.Join(err, fmt.Errorf("node %s: %s", node.Name, failure))
				}
				if failure != "" || callErr != nil {
					if attempt.serverIndex++; attempt.serverIndex < len(servers) {
						attempt.StartedAt = time.Time{}
					}
				}
				attempts[node.ID] = attempt
			}
		}
		return err
	}
}
