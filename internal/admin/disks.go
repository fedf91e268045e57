package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator"
)

func describeUnservedShards(node cluster.Node) string {
	return fmt.Sprintf("node %s has shard files but not the storage role, so deleted bytes stay in them: give it the role again, "+
		"or delete its shards/ and journal/ once the cluster is healthy", node.Name)
}

func (status *Status) addDiskWarnings(clusterMap *cluster.Map, report coordinator.Report) {
	for id, disk := range report.Disks {
		if disk.IsSlow {
			status.Warnings = append(status.Warnings, fmt.Sprintf("the disk of node %s is slow: its operations keep taking over %s, which delays repairs and conversions",
				clusterMap.Nodes[id].Name, coordinator.SlowDiskCallDuration))
		}
		if disk.HasUnservedShards {
			status.Warnings = append(status.Warnings, describeUnservedShards(clusterMap.Nodes[id]))
		}
	}
}

// addDiskRefusals requires that the nodes have been added.
func (status *Status) addDiskRefusals(disks map[topology.NodeID]coordinator.DiskReport) {
	refusalsByID := map[string]coordinator.DiskRefusals{}
	for id, disk := range disks {
		refusalsByID[id.String()] = disk.Refusals
	}
	for index, node := range status.Nodes {
		addWarning := func(disk, consequence, refusal string) {
			if refusal != "" {
				status.Warnings = append(status.Warnings,
					fmt.Sprintf("the %s disk of node %s refuses writes, so %s: %s", disk, node.Name, consequence, refusal))
			}
		}
		refusals := refusalsByID[node.ID]
		status.Nodes[index].DiskRefusals = refusals
		addWarning("shard", "it counts as full", refusals.Shards)
		addWarning("journal", "small writes are slower", refusals.Journal)
		addWarning("metadata", "it counts as full", refusals.Metadata)
	}
}

// checkUnservedShards gives the sweep of such a node blockedTimeout, because no collection waits for it.
func (client *Client) checkUnservedShards(ctx context.Context, clusterMap *cluster.Map) error {
	startedAt := time.Now()
	return client.waitUntil(ctx, func() (string, error) {
		report, err := callRoot(ctx, client, coordinator.GetReport, time.Minute)
		var unservedErr error
		for id, disk := range report.Disks {
			if disk.HasUnservedShards {
				unservedErr = errors.Join(unservedErr, errors.New(describeUnservedShards(clusterMap.Nodes[id])))
			}
		}
		if unservedErr != nil && time.Since(startedAt) < blockedTimeout {
			return unservedErr.Error(), nil
		}
		return "", errors.Join(err, unservedErr)
	})
}
