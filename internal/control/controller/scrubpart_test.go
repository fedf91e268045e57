package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/control/planner"
	"restripe/internal/metadata"
	"restripe/internal/shard"
)

func TestScrubReadsOnlyTheBuiltBlocksOfEachTarget(t *testing.T) {
	first, second := metadata.Shard{Number: 1}, metadata.Shard{Number: 2}
	parts := splitByTargets(shard.NewRanges(0, 10), []planner.ScrubTarget{
		{Shard: first, Spans: shard.NewRanges(0, 6)}, {Shard: second, Spans: shard.NewRanges(0, 2)}, {Shard: metadata.Shard{Number: 3}},
	})
	require.Equal(t, []scrubPart{
		{shard.NewRanges(0, 2), []metadata.Shard{first, second}}, {shard.NewRanges(2, 4), []metadata.Shard{first}}, {ranges: shard.NewRanges(6, 4)},
	}, parts)
}
