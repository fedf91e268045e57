package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
	"restripe/internal/storage/build"
)

func TestBatchWithAFreedRowProvesNoDamage(t *testing.T) {
	live := shard.Ranges{{Start: 0, Count: 10}, {Start: 12, Count: 10}}
	corrupt := []shard.ID{{Number: 7}}
	damaged := build.Report{Blocks: shard.Ranges{{Start: 8, Count: 2}, {Start: 12, Count: 4}}, CorruptSources: corrupt}
	punched := build.Report{Blocks: shard.NewRanges(8, 8), CorruptSources: corrupt}
	require.Equal(t, []build.Report{damaged}, selectValidReports([]build.Report{punched, damaged}, live))
}
