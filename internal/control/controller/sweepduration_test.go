package controller

import (
	"context"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// searchSlowCopies queries 1024 tablets within MaxSweepDuration. Each has an orphan on node 1 and a copy on nodes 2 and 3.
// A query with a copy takes copyVerificationTimeout. isKept makes the verifications fail.
func searchSlowCopies(t *testing.T, isKept bool) (*orphanSearch, error) {
	queries := map[tablet.ID]orphanQuery{}
	for tabletID := range tablet.ID(1024) {
		id := shard.ID{Volume: shard.VolumeID(tabletID)}
		queries[tabletID] = orphanQuery{Shards: []shard.ID{id, id, id}, Nodes: []topology.NodeID{1, 2, 3}}
	}
	search := newOrphanSearch(func(ctx context.Context, _ tablet.ID, query orphanQuery) (orphans []shardFile, err error) {
		if slices.Max(query.Nodes) > 1 {
			select {
			case <-time.After(copyVerificationTimeout):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		for index, node := range query.Nodes {
			if node == 1 || !isKept {
				orphans = append(orphans, shardFile{Shard: query.Shards[index], Node: node})
			}
		}
		if len(orphans) == 0 {
			return nil, errKeptCopy.Errorf("the verification has timed out")
		}
		return orphans, nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), MaxSweepDuration)
	defer cancel()
	err := search.queryTablets(ctx, queries)
	require.NoError(t, ctx.Err(), "no time remains for the deletions")
	return search, err
}

func TestKeptCopiesInManyTabletsFailOnlyTheSweepsOfTheirNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		search, err := searchSlowCopies(t, true)
		require.NoError(t, err)
		require.Equal(t, []topology.NodeID{2, 3}, slices.Sorted(maps.Keys(search.keptCopyErrors)))
		require.ErrorContains(t, search.getNodeError(2), "omitted some tablets")
		require.NoError(t, search.getNodeError(1))
		require.Len(t, search.isOrphan, 1024)
		for file := range search.isOrphan {
			require.EqualValues(t, 1, file.Node)
		}
	})
}

func TestSlowVerificationsLeaveTimeToDeleteTheConfirmedOrphans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		search, err := searchSlowCopies(t, false)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotEmpty(t, search.isOrphan)
	})
}
