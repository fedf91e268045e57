package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/storage/pack"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

// F299.
func TestMoveIsPostponedIfTheShardsOfAnUnreadableSourceHaveChanged(t *testing.T) {
	for name, test := range map[string]struct {
		changeVolume        func(*metadata.Volume)
		expectsPostponement bool
	}{
		"shard is replaced":    {func(volume *metadata.Volume) { volume.Shards[0].Number, volume.Shards[0].Node = 1, 2 }, true},
		"shards are unchanged": {func(volume *metadata.Volume) { volume.HasUnscrubbedDamage = true }, false},
	} {
		t.Run(name, func(t *testing.T) {
			leader, router := tablettest.StartLeaderWithRouter(t, func(host *tablet.Host) {
				metadata.RegisterHandlers(host, func(volume *metadata.Volume, extent metadata.Extent) (isGone bool, mayRecover bool) {
					return redundancy.IsExtentLost(new(cluster.Map), volume, extent)
				}, nil)
			})
			_, err := metadata.UpdateMarker.Call(t.Context(), router, leader.GetID(), metadata.MarkerRequest{Action: metadata.CreateMarker})
			require.NoError(t, err)
			requireUpdate := func(update func(*tablet.Transaction) error) {
				require.NoError(t, metadata.UpdateLocally(t.Context(), leader, "", update))
			}
			settings := metadata.NewDefaultSettings()
			source := metadata.Volume{
				Kind: metadata.StagingVolume, Code: settings.Code, Profile: settings.DefaultProfile,
				Shards: []metadata.Shard{{Role: settings.Code.ListRoles(settings.DefaultProfile)[0], Node: 1}}, ShardCount: 2,
			}
			requireUpdate(func(transaction *tablet.Transaction) error {
				allocation, err := metadata.CreateVolume(transaction, leader.GetID(), 0, &source, 100)
				metadata.ReserveBlocks(transaction, source.ID, allocation, 1)
				return err
			})
			extent := metadata.Extent{Volume: source.ID, Length: 10, Shape: shard.RowShape{ChunkBlocks: 1, UsedSlots: 1}}
			address := metadata.ContentAddress{ObjectAddress: metadata.ObjectAddress{Key: "key"}, Content: metadata.NewContentID()}
			requireUpdate(func(transaction *tablet.Transaction) error {
				return metadata.ImportObject(transaction, metadata.CommitObjectRequest{
					BodyRequest: metadata.BodyRequest{ContentAddress: address, Extent: &extent, EndOffset: extent.Length},
					Object:      metadata.Object{Content: address.Content, Size: extent.Length},
				})
			})
			requireUpdate(func(transaction *tablet.Transaction) error {
				volume, err := metadata.ReadVolume(transaction, source.ID)
				require.NoError(t, err)
				next := volume.CloneVolume()
				test.changeVolume(&next)
				return metadata.SwapVolume(transaction, volume, &next)
			})

			m := newTestMover(t, leader, newTestBudget())
			outcome := pack.MemberResult{Failure: errkind.EncodeError(errkind.Corrupt.Errorf("too few shards to decode block 0"))}
			err = m.handleReadOutcome(t.Context(), metadata.Member{Key: []byte("key"), Extent: extent}, &source, outcome)
			require.Error(t, err)
			require.Equal(t, test.expectsPostponement, isPostponement(err), err)
			require.Equal(t, test.expectsPostponement, len(m.unreadableMembers) == 0)
		})
	}
}
