package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore"
)

func TestDiskThatHangsInAnyOperationFailsItsCheck(t *testing.T) {
	t.Parallel()
	volume := newVolume(t, erasure.Nested, wideProfile)
	ranges := shard.Ranges{volume.appendFullRow(1).blocks}
	operations := []func(storage.Location){
		func(location storage.Location) { _ = volume.client.PunchRanges(volume.ctx, location, ranges) },
		func(location storage.Location) { _ = volume.client.DeleteShard(volume.ctx, location) },
		func(location storage.Location) { _, _ = volume.client.ListAllocatedRanges(volume.ctx, location) },
		func(location storage.Location) {
			_, _ = volume.client.ListShards(volume.ctx, location.Peer, shardstore.AllTablets)
		},
	}
	for index, runOperation := range operations {
		blocked := volume.hangNodes(index)
		go runOperation(volume.locateShard(volume.shards[index]))
		<-blocked
	}
	for index := range operations {
		isHung := func() bool { return volume.nodes[index].service.CheckDisk(t.Context()) != nil }
		require.Eventually(t, isHung, stallTestTimeout, 100*time.Millisecond, "operation %d", index)
	}
	require.NoError(t, volume.nodes[len(operations)].service.CheckDisk(t.Context()))
}
