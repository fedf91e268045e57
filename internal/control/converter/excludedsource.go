package converter

import (
	"context"
	"slices"
	"sync"

	"restripe/internal/base/topology"
	"restripe/internal/control/planner"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

func (current *volumeBuild) listExcludedSources() []storage.Location {
	volume, clusterMap, maxUsedSlots := &current.state.Volume, current.environment.Map, 1
	for usedSlots := range current.rows {
		maxUsedSlots = max(maxUsedSlots, usedSlots)
	}
	return clusterMap.LocateShards(volume, planner.ListExcludedSources(volume, volume.Operation, clusterMap,
		maxUsedSlots))
}

// selectSkippedRows returns the rows that need excluded nodes only if the builds have failed persistently, and no
// builder reaches those nodes.
func (current *volumeBuild) selectSkippedRows(ctx context.Context) shard.Ranges {
	volume, clusterMap := &current.state.Volume, current.environment.Map
	if excluded := current.listExcludedSources(); len(excluded) > 0 {
		if failure := current.Index.Backoffs.GetFailure(volume.ID); failure == nil || !failure.IsPersistent {
			return nil
		}
		candidates := slices.Concat(clusterMap.LocateSources(volume),
			clusterMap.LocateShards(volume, volume.ListBuildTargets()))
		_, reachable := current.findBuilderForSources(ctx, candidates, excluded)
		if len(reachable) == len(excluded) || ctx.Err() != nil {
			return nil
		}
	}
	return planner.SelectSkippedRows(volume, clusterMap, current.rows)
}

// rebuildBlocks is shardclient.Client.RebuildBlocksOnNode. It gives the blocks that builder cannot decode to a node
// that reaches the excluded sources, because a source with IsDown gets one attempt with a short timeout.
func (runner *stepRunner) rebuildBlocks(
	ctx context.Context, builder topology.Peer, layout storage.BuildLayout, usedSlots int, ranges shard.Ranges,
) (undecodable shard.Ranges, err error) {
	undecodable, err = runner.Storage.RebuildBlocksOnNode(ctx, builder, layout, shard.RowSet{usedSlots: ranges})
	if err != nil || len(undecodable) == 0 {
		return undecodable, err
	}
	volume, clusterMap := &runner.state.Volume, runner.environment.Map
	excluded := clusterMap.LocateShards(volume, planner.ListExcludedShards(volume, clusterMap))
	builder, reachable := runner.findBuilderForSources(ctx, layout.Sources, excluded)
	if len(reachable) == 0 {
		return undecodable, ctx.Err()
	}
	layout.Sources = markSourcesUp(layout.Sources, reachable)
	return runner.Storage.RebuildBlocksOnNode(ctx, builder, layout, shard.RowSet{usedSlots: undecodable})
}

// findBuilderForSources returns the node of candidates that is up and reaches the most of sources, and the sources that
// it reaches. It selects at random among equal nodes, so that a step that has failed on one builder tries another.
func (runner *stepRunner) findBuilderForSources(
	ctx context.Context, candidates, sources []storage.Location,
) (builder topology.Peer, reachable []storage.Location) {
	for peer, peerSources := range runner.probeBuilderLinks(ctx, candidates, sources) {
		if len(peerSources) > len(reachable) {
			builder, reachable = peer, peerSources
		}
	}
	return builder, reachable
}

// probeBuilderLinks returns, for each node of candidates that is up, those of sources that it holds or reaches.
func (runner *stepRunner) probeBuilderLinks(
	ctx context.Context, candidates, sources []storage.Location,
) map[topology.Peer][]storage.Location {
	sourcesByBuilder := map[topology.Peer][]storage.Location{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, candidate := range candidates {
		for _, source := range sources {
			probes.Go(func() {
				if candidate.IsDown || candidate.Peer != source.Peer &&
					!runner.Storage.CanNodeReachPeer(ctx, candidate.Peer, source.Peer) {
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				if !slices.Contains(sourcesByBuilder[candidate.Peer], source) {
					sourcesByBuilder[candidate.Peer] = append(sourcesByBuilder[candidate.Peer], source)
				}
			})
		}
	}
	probes.Wait()
	return sourcesByBuilder
}

// markSourcesUp returns a copy of sources in which those of selected do not have IsDown.
func markSourcesUp(sources, selected []storage.Location) []storage.Location {
	marked := slices.Clone(sources)
	for index, source := range sources {
		marked[index].IsDown = source.IsDown && !slices.Contains(selected, source)
	}
	return marked
}
