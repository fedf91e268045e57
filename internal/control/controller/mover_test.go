package controller

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

func TestBackgroundPassFailsNoRequest(t *testing.T) {
	leader, _ := tablettest.StartLeaderWithRouter(t, func(host *tablet.Host) {
		metadata.RegisterHandlers(host, func(volume *metadata.Volume, extent metadata.Extent) (isGone bool, mayRecover bool) {
			return redundancy.IsExtentLost(new(cluster.Map), volume, extent)
		}, nil)
	})
	m := &mover{}
	getSummaryAfterPass := func(passErr error) PackingSummary {
		m.recordPassOutcome(passErr)
		summary, err := tablet.View(t.Context(), leader, func(reader tablet.Reader) (summary PackingSummary, err error) {
			err = m.readSummary(reader, &summary)
			return summary, err
		})
		require.NoError(t, err)
		return summary
	}
	require.Zero(t, getSummaryAfterPass(shard.ErrSealed.Errorf("volume 1-1p is sealed")))
	require.Equal(t, PackingSummary{Failure: "no space"}, getSummaryAfterPass(errors.New("no space")))
	require.Zero(t, getSummaryAfterPass(nil))
}

// A background move can commit after a request has freed the garbage, and leave the requested passes no work.
func TestRequestFreesOldCopyOfMoveThatPrecedesItsPasses(t *testing.T) {
	ctx := t.Context()
	leader, router := tablettest.StartLeaderWithRouter(t, func(host *tablet.Host) {
		metadata.RegisterHandlers(host, func(volume *metadata.Volume, extent metadata.Extent) (isGone bool, mayRecover bool) {
			return redundancy.IsExtentLost(new(cluster.Map), volume, extent)
		}, nil)
	})
	_, err := metadata.UpdateMarker.Call(ctx, router, leader.GetID(), metadata.MarkerRequest{Action: metadata.CreateMarker})
	require.NoError(t, err)
	requireUpdate := func(update func(*tablet.Transaction) error) {
		require.NoError(t, metadata.UpdateLocally(ctx, leader, "", update))
	}
	createExtent := func(kind metadata.VolumeKind, offset int64) metadata.Extent {
		volume := metadata.Volume{Kind: kind, Code: metadata.NewDefaultSettings().Code, Profile: metadata.NewDefaultSettings().DefaultProfile}
		requireUpdate(func(transaction *tablet.Transaction) error {
			allocation, err := metadata.CreateVolume(transaction, leader.GetID(), 0, &volume, 100)
			metadata.ReserveBlocks(transaction, volume.ID, allocation, 1)
			return err
		})
		return metadata.Extent{Volume: volume.ID, Length: 10, Shape: shard.RowShape{ChunkBlocks: 1, UsedSlots: 1}, Offset: offset}
	}
	staged, packed := createExtent(metadata.StagingVolume, 0), createExtent(metadata.PackedVolume, 100)
	address := metadata.ContentAddress{ObjectAddress: metadata.ObjectAddress{Key: "key"}, Content: metadata.NewContentID()}
	requireUpdate(func(transaction *tablet.Transaction) error {
		return metadata.ImportObject(transaction, metadata.CommitObjectRequest{
			BodyRequest: metadata.BodyRequest{ContentAddress: address, Extent: &staged, EndOffset: staged.Length},
			Object:      metadata.Object{Content: address.Content, Size: staged.Length},
		})
	})
	requireUpdate(func(transaction *tablet.Transaction) error {
		members, err := metadata.ListRowMembers(transaction, staged.Volume, staged.Block)
		require.NoError(t, err)
		_, err = metadata.CommitMove(transaction, metadata.Move{Members: []metadata.MovedMember{{Member: members[0], NewExtent: packed}}})
		return err
	})
	getOldCopyBytes := func() int64 {
		state, err := tablet.View(ctx, leader, func(reader tablet.Reader) (metadata.VolumeState, error) {
			return metadata.ReadVolumeState(reader, staged.Volume)
		})
		require.NoError(t, err)
		return state.Usage.OldCopyBytes
	}
	require.Equal(t, staged.Length, getOldCopyBytes())

	service := &Service{cluster: mapclient.New(nil, nil), limits: newProcessLimits()}
	service.cluster.GetMap().Settings = metadata.NewDefaultSettings()
	c := &controller{Service: service, leader: leader, logger: slog.Default(), index: newVolumeIndex(bulkLimiter{ctx, service.limits.budget})}
	c.mover = newMover(c)
	failure, err := c.mover.runRequestedPasses(ctx, collectionID{})
	require.NoError(t, err)
	require.Empty(t, failure)
	require.Zero(t, getOldCopyBytes())
}
