package sweeper

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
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

// countingReader counts the calls of Get.
type countingReader struct {
	tablet.Reader
	getCount int
}

func (reader *countingReader) Get(key []byte) ([]byte, uint64, error) {
	reader.getCount++
	return reader.Reader.Get(key)
}

// F1321.
func TestQueryReadsEachVolumeRecordOnce(t *testing.T) {
	leader, settings := tablettest.StartLeader(t), metadata.NewDefaultSettings()
	volume := volumemeta.Volume{Code: settings.Code, Profile: settings.DefaultProfile}
	for _, role := range settings.Code.ListRoles(volume.Profile) {
		volume.Shards = append(volume.Shards,
			volumemeta.Shard{Number: volume.ShardCount, Role: role, Node: topology.NodeID(volume.ShardCount + 1)})
		volume.ShardCount++
	}
	// The shard with the last number has been dropped.
	volume.ShardCount++
	require.NoError(t, tablet.UpdateLocally(t.Context(), leader, "", func(transaction *tablet.Transaction) error {
		_, err := volumemeta.CreateVolume(transaction, leader.GetID(), 0, &volume, 100)
		return err
	}))
	dropped := shardFile{Shard: shard.ID{Volume: volume.ID, Number: volume.ShardCount - 1}, Node: 1}
	query := OrphanQuery{Shards: []shard.ID{dropped.Shard}, Nodes: []topology.NodeID{dropped.Node}}
	for _, entry := range volume.Shards {
		query.Shards, query.Nodes = append(query.Shards, volume.GetShardID(entry)), append(query.Nodes, entry.Node)
	}
	var counter countingReader
	unlisted, err := tablet.View(t.Context(), leader, func(reader tablet.Reader) (unlistedFiles, error) {
		counter = countingReader{Reader: reader}
		return selectUnlistedFiles(&counter, new(cluster.Map), query)
	})
	require.NoError(t, err)
	require.Equal(t, unlistedFiles{orphans: []shardFile{dropped}}, unlisted)
	require.Equal(t, 3, counter.getCount, "the last sequence, and the version and the record of the volume")
}
