package admin

import (
	"fmt"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/control/coordinator/liveness"
)

func (status *Status) addDiskWarnings(clusterMap *cluster.Map, report clusterstate.Report) {
	for id, disk := range report.Disks {
		if disk.IsSlow {
			status.Warnings = append(status.Warnings, fmt.Sprintf("the disk of node %s is slow: its operations keep taking over %s, which delays repairs and conversions",
				clusterMap.Nodes[id].Name, liveness.SlowDiskCallDuration))
		}
	}
}

// addDiskRefusals requires that the nodes have been added.
func (status *Status) addDiskRefusals(disks map[topology.NodeID]liveness.DiskReport) {
	refusalsByID := map[string]liveness.DiskRefusals{}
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
