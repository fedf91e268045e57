package converter

import (
	"context"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
)

// requiresStoppedJobs reports whether the jobs of the volume's build, if it has one, have to be stopped and their
// progress committed before step.
//
// Every step that removes the blocks of freed rows requires that, be it a punch, an audit or the volume's deletion: a
// job would take the holes for damage, and read many times its bytes to decode around them. A wait requires it because
// it has no bound, and a node keeps the progress of a job only for build.RetentionDuration.
func requiresStoppedJobs(state *volumemeta.VolumeState, step planner.Step) bool {
	switch step.Action {
	case planner.Build, planner.Abort:
		return step.NeedsStoppedJobs
	case planner.Audit:
		return state.HasFreedRows
	default:
		return true
	}
}

func hasUnfinishedBuild(state *volumemeta.VolumeState) bool {
	return state.Operation != nil && !state.Operation.IsBuilt
}

// isCollection reports whether step submits no jobs, and only stops and collects those that exist. It does not apply to
// the steps of the index, which omit their shards.
func isCollection(step planner.Step) bool {
	return step.Action == planner.Build && len(step.Shards) == 0
}

// cancelAbandonedJobs cancels the jobs of an unfinished build that the record next no longer has. An earlier leader or
// step may have left them running, and their batches would use the cap until a target refuses a write.
func (runner *stepRunner) cancelAbandonedJobs(ctx context.Context, next *volumemeta.Volume) {
	volume, clusterMap := &runner.state.Volume, runner.environment.Map
	key, hasKey := findBuildKey(volume)
	if nextKey, _ := findBuildKey(next); !hasKey || !hasUnfinishedBuild(&runner.state) || nextKey == key {
		return
	}
	// The calls submit no job, so layout only supplies the addresses of builders.
	var layout storage.BuildLayout
	var builders []topology.NodeID
	for _, entry := range volume.ListAllShards() {
		if clusterMap.Nodes[entry.Node].GetShardState() == cluster.NodeUp && !slices.Contains(builders, entry.Node) {
			layout.Sources, builders = append(layout.Sources, clusterMap.LocateShard(volume, entry)),
				append(builders, entry.Node)
		}
	}
	nodes := runner.Storage.NewJobNodes(runner.Leader.GetFirstTerm(), func() storage.BuildLayout { return layout })
	build.CancelBuild(ctx, nodes, key, builders)
}

// findBuildKey accepts a nil volume.
func findBuildKey(volume *volumemeta.Volume) (key build.Key, exists bool) {
	if volume == nil || volume.Operation == nil || len(volume.Operation.Pending) == 0 {
		return key, false
	}
	return build.Key{Volume: volume.ID, ShardNumber: volume.Operation.GetBuildNumber()}, true
}
