package statusadmin

import (
	"fmt"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/control/coordinator/liveness"
)

// NewNodeStatus describes node by its record alone.
func NewNodeStatus(node cluster.Node) NodeStatus {
	entry := NodeStatus{
		Name: node.Name, ID: node.ID.String(), Address: node.Address, Rack: node.Rack, Cohort: node.Cohort,
		IsDraining: node.Intent.IsDraining,
		State:      node.State.String(), Reason: node.DownReason.String(), CapacityBytes: node.CapacityBytes,
		FreeBytes:         node.FreeBytes,
		UnconfirmedLabels: node.UnconfirmedLabels, Release: node.Release.Version,
	}
	if node.IsInMaintenance() {
		entry.MaintenanceExpiry = time.Unix(node.Intent.MaintenanceExpiry, 0).UTC()
	}
	for _, role := range node.Roles {
		entry.Roles = append(entry.Roles, string(role))
	}
	return entry
}

func (status *Status) addDiskWarnings(clusterMap *cluster.Map, report clusterstate.Report) {
	for id, disk := range report.Disks {
		if disk.IsSlow {
			status.Warnings = append(status.Warnings, fmt.Sprintf("the disk of node %s is slow: its operations keep "+
				"taking over %s, which delays repairs and conversions",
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
					fmt.Sprintf("the %s disk of node %s refuses writes, so %s: %s", disk, node.Name, consequence,
						refusal))
			}
		}
		refusals := refusalsByID[node.ID]
		status.Nodes[index].DiskRefusals = refusals
		addWarning("shard", "it counts as full", refusals.Shards)
		addWarning("journal", "small writes are slower", refusals.Journal)
		addWarning("metadata", "it counts as full", refusals.Metadata)
	}
}

func (status *Status) addLabelWarnings(clusterMap *cluster.Map) {
	if clusterMap.HasTooFewConfiguredRacks() {
		status.addProblem("the unconfirmed racks join too many recorded ones, so only the recorded racks count: " +
			"if the nodes' files are right, the cluster may not survive the loss of a rack")
	}
	for _, node := range clusterMap.ListNodes(func(node cluster.Node) bool {
		return node.State != cluster.NodeReplaced && node.UnconfirmedLabels != nil
	}) {
		warning := fmt.Sprintf("node %s is configured with %s, and keeps %s: correct its file, or run "+
			"`restripe node confirm %s`", node.Name, node.UnconfirmedLabels, node.GetLabels(), node.Name)
		if rack := node.UnconfirmedLabels.Rack; !cluster.IsSameRack(rack, node.Rack) {
			warning += fmt.Sprintf("; if it is in rack %s, data may not survive the loss of that rack until then", rack)
		}
		if node.DownReason == cluster.RackConflict {
			warning += "; meanwhile it counts as down"
		}
		status.Warnings = append(status.Warnings, warning)
	}
	for host, nodes := range clusterMap.GroupHostsInSeveralRacks() {
		status.Warnings = append(status.Warnings, fmt.Sprintf("host %s has nodes in several racks (%s), so data may "+
			"not survive its loss: correct `rack` or `host` in their files, restart them, and run "+
			"`restripe node confirm --host %[1]s`", host, cluster.DescribeRacks(nodes)))
	}
}

// addClockSkews requires that the nodes have been added. A wrong clock is only a warning, because the other clocks
// outvote it.
func (status *Status) addClockSkews(skews map[topology.NodeID]time.Duration) {
	skewsByID := map[string]time.Duration{}
	for id, skew := range skews {
		skewsByID[id.String()] = skew.Round(time.Second)
	}
	for index, node := range status.Nodes {
		skew, isSkewed := skewsByID[node.ID]
		if !isSkewed {
			continue
		}
		direction := "ahead of"
		if skew < 0 {
			direction = "behind"
		}
		status.Nodes[index].ClockSkewSeconds = skew.Seconds()
		status.Warnings = append(status.Warnings,
			fmt.Sprintf("the clock of node %s is %s %s the cluster time", node.Name, skew.Abs(), direction))
	}
}
