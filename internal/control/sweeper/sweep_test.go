package sweeper

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// Each of 1024 tablets has an orphan on node 1, and a copy on node 2 whose verification takes copyVerificationTimeout.
func TestSlowVerificationsOfCopiesLeaveTimeToDeleteAllOrphans(t *testing.T) {
	const tabletCount = 1024
	for _, isOriginalComplete := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			queries := map[tablet.ID]OrphanQuery{}
			for tabletID := range tablet.ID(tabletCount) {
				id := shard.ID{Volume: shard.VolumeID(tabletID)}
				queries[tabletID] = OrphanQuery{Shards: []shard.ID{id, id}, Nodes: []topology.NodeID{1, 2}}
			}
			search := newOrphanSearch(func(ctx context.Context, _ tablet.ID, query OrphanQuery) (reply OrphanReply,
				err error) {
				if !query.KeepsAllCopies {
					err = clock.Sleep(ctx, copyVerificationTimeout)
				}
				orphan, copied := shardFile{Shard: query.Shards[0], Node: 1}, shardFile{Shard: query.Shards[1], Node: 2}
				if isOriginalComplete && !query.KeepsAllCopies {
					return OrphanReply{Orphans: []shardFile{orphan, copied}}, err
				}
				return OrphanReply{Orphans: []shardFile{orphan}, KeptCopies: []strayCopy{{File: copied}}}, err
			})
			require.NoError(t, search.queryTablets(t.Context(), queries))
			require.Less(t, time.Since(search.startedAt), MaxSweepDuration-sweepTimeout,
				"no time remains for the deletions")
			keptCount := len(search.keptCopies[2])
			require.Equal(t, isOriginalComplete, keptCount < tabletCount)
			require.Len(t, search.isOrphan, 2*tabletCount-keptCount)
			require.Empty(t, search.keptCopies[1])
		})
	}
}

func TestUnresponsiveTabletLeavesTimeToDeleteTheConfirmedOrphans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		search := newOrphanSearch(func(ctx context.Context, tabletID tablet.ID, _ OrphanQuery) (OrphanReply, error) {
			if tabletID == 2 {
				return OrphanReply{}, clock.Sleep(ctx, time.Hour)
			}
			return OrphanReply{Orphans: []shardFile{{Node: 1}}}, nil
		})
		require.ErrorIs(t, search.queryTablets(t.Context(), map[tablet.ID]OrphanQuery{1: {}, 2: {}}),
			context.DeadlineExceeded)
		require.Less(t, time.Since(search.startedAt), MaxSweepDuration)
		require.Len(t, search.isOrphan, 1)
	})
}
