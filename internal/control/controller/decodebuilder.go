package controller

import (
	"context"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/storage"
)

// builderSelector returns the node that writes targets in a Decode step. It is not safe for concurrent use.
type builderSelector func(targets []storage.Location) topology.Peer

// newBuilderSelector prefers the first target, which saves a transfer. If that has a broken link within the volume, it selects the
// node that reaches the most targets, and then the most sources. It probes the other nodes only then, and only once.
func (runner *stepRunner) newBuilderSelector(ctx context.Context) builderSelector {
	// The targets of a Decode step are sources too.
	sources := slices.DeleteFunc(runner.environment.Map.LocateSources(&runner.state.Volume), func(source storage.Location) bool { return source.IsDown })
	reachable, hasProbedAll := map[topology.Peer][]storage.Location{}, false
	return func(targets []storage.Location) topology.Peer {
		builder := targets[0].Peer
		if reachable[builder] == nil {
			reachable[builder] = runner.probeBuilderLinks(ctx, targets[:1], sources)[builder]
		}
		if len(reachable[builder]) == len(sources) {
			return builder
		}
		if !hasProbedAll {
			reachable, hasProbedAll = runner.probeBuilderLinks(ctx, sources, sources), true
		}
		// The iteration order is random, so a step that has failed tries another of the equal nodes.
		maxScore := 0
		for peer, locations := range reachable {
			score := len(locations)
			for _, target := range targets {
				if slices.ContainsFunc(locations, func(location storage.Location) bool { return location.Peer == target.Peer }) {
					score += len(sources)
				}
			}
			if score > maxScore {
				builder, maxScore = peer, score
			}
		}
		return builder
	}
}
