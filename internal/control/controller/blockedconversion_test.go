package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
)

func TestBlockedConversionBlocksNoOtherBacklog(t *testing.T) {
	for _, isLeaseRefused := range []bool{false, true} {
		state, environment := newCappedSplit(t)
		state.IsSealed = true
		environment.Map.ScrubEpoch++
		draining, parity := environment.Map.Nodes[state.Shards[0].Node], environment.Map.Nodes[state.Shards[12].Node]
		draining.Intent.IsDraining, draining.State = true, cluster.NodeDown
		var failure *stepFailure
		if isLeaseRefused {
			failure = failure.addFailure(planner.Step{Action: planner.Build}, errkind.NoSpace, time.Time{}, environment.Map)
		} else {
			parity.FreeBytes, parity.RepairFreeBytes = 0, 0
		}
		// The drain has no target for the moment.
		spares := environment.Map.ListNodes(func(node cluster.Node) bool { return !slices.Contains(state.ListSlotNodes(), node.ID) })
		for index := range spares {
			spares[index].State = cluster.NodeDown
		}
		environment.Map = environment.Map.ApplyDelta(cluster.Delta{Version: environment.Map.Version + 1, Nodes: append(spares, draining, parity)})
		entry, report := &indexEntry{state: state}, UsageReport{Nodes: map[topology.NodeID]NodeUsage{}}
		entry.decideStep(environment, failure)
		report.addVolume(environment.Map, &entry.state, entry.step)
		require.Equal(t, 1, entry.summary.conversion.BlockedCount)
		for name, backlog := range map[string]Backlog{"drain": report.Drain, "repair": entry.summary.repair, "scrub": entry.summary.scrub} {
			require.Equal(t, 1, backlog.VolumeCount, name)
			require.Empty(t, backlog.Blocked, name)
		}
	}
}
