package wave

import (
	"context"

	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata/volumemeta"
)

// PreviewWave serves Preview.
func (tracker *Tracker) PreviewWave(ctx context.Context, request cluster.WaveRequest) (Progress, error) {
	clusterMap, err := tracker.root.Client.SyncMap(ctx)
	if err != nil {
		return Progress{}, err
	}
	now, err := tracker.root.Leader.GetClock().WaitForTime(ctx)
	if err != nil {
		return Progress{}, err
	}
	preview, err := reconfig.PlanWave(clusterMap, request, now)
	if err != nil {
		return Progress{}, err
	}
	// A closed window would conceal the moves and obstacles of the wave.
	preview.IsWindowClosed = false
	summary, err := reporting.CollectSummaries(ctx, tracker.root.Client, clusterMap, &preview)
	return Progress{
		Window: preview.Settings.ConversionWindow, Wave: preview.Wave, Remaining: summary.Remaining,
		Backlog: summary.Conversion, ForcedMoveBytes: summary.ForcedMoveBytes,
		Measured:        liveness.ClassTraffic{Scrub: volumemeta.Traffic{DiskReadBytes: summary.ForcedScrubBytes}},
		Shortfalls:      summary.SpaceDemands.ListShortfalls(tracker.probeFreeSpace(ctx, clusterMap)),
		MinDuration:     summary.LinkDemands.ComputeMinWaveDuration(clusterMap, summary.Remaining.Minimum.NetworkBytes),
		PlannedDuration: summary.LinkDemands.EstimateWave(clusterMap, summary.Remaining.Minimum.NetworkBytes),
	}, err
}

// probeFreeSpace describes the storage nodes that are neither lost nor replaced. The map lags and omits small changes
// of free space, so it serves only for the nodes that do not answer.
func (tracker *Tracker) probeFreeSpace(ctx context.Context, clusterMap *cluster.Map) (infos []cluster.NodeInfo) {
	replies := tracker.monitor.CollectRecentReplies(ctx, clusterMap)
	for _, node := range clusterMap.ListNodes(func(node cluster.Node) bool {
		return node.HasRole(config.RoleStorage) && !node.State.NeedsRebuild()
	}) {
		if reply, hasReplied := replies[node.ID]; hasReplied {
			node.NodeInfo = reply.Info
		}
		infos = append(infos, node.NodeInfo)
	}
	return infos
}
