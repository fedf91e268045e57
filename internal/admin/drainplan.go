package admin

import (
	"restripe/internal/base/errkind"
	"restripe/internal/control/reporting"
)

// DrainPlan is what a drain would move, and why it would be refused.
type DrainPlan struct {
	// Nodes are the selected ones, with what they hold now.
	Nodes        []NodeEntry `json:"nodes"`
	ShardCount   int         `json:"shard_count"`
	StoredBytes  int64       `json:"stored_bytes"`
	ReplicaCount int         `json:"replica_count"`
	// CopiedBytesByCohort is what the other nodes of each cohort would receive. It includes the shards that must move
	// with those of Nodes, and omits the volumes that cannot move or are moving already.
	CopiedBytesByCohort map[string]int64 `json:"copied_bytes_by_cohort"`
	DestinationCount    int              `json:"destination_count"`
	// DurationSeconds is estimated from the repair cap and the rates of the disks.
	DurationSeconds float64 `json:"duration_seconds"`
	// IsPossible is true if Reasons is empty.
	IsPossible bool     `json:"possible"`
	Reasons    []string `json:"reasons"`
}

func newDrainPlan(selected selection, usage reporting.UsageReport, copied reporting.NodeBytes, reasons []string) *DrainPlan {
	plan := &DrainPlan{
		Nodes: newNodeReport(selected, usage).Nodes, CopiedBytesByCohort: map[string]int64{},
		IsPossible: len(reasons) == 0, Reasons: append([]string{}, reasons...),
	}
	for _, node := range plan.Nodes {
		plan.ShardCount += node.ShardCount
		plan.StoredBytes += node.StoredBytes
		plan.ReplicaCount += node.ReplicaCount
	}
	for id, byteCount := range copied {
		if byteCount > 0 {
			plan.CopiedBytesByCohort[selected.Nodes[id].Cohort] += byteCount
			plan.DestinationCount++
		}
	}
	demands := reporting.LinkDemands{}
	for id, byteCount := range copied {
		demands[id] = reporting.LinkDemand{ReceivedBytes: byteCount}
	}
	for _, node := range selected.nodes {
		demands[node.ID] = reporting.LinkDemand{SentBytes: usage.Nodes[node.ID].StoredBytes}
	}
	plan.DurationSeconds = demands.EstimateDrain(selected.Map).Seconds()
	return plan
}

// GetError returns nil if the drain is possible.
func (plan *DrainPlan) GetError() error {
	if plan.IsPossible {
		return nil
	}
	return errkind.Conflict.Errorf("the drain is refused: %s", joinReasons(plan.Reasons))
}
