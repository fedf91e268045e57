package storage_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore"
)

func TestSweepServiceReopensADirectoryThatIsMountedAfterItsFirstCall(t *testing.T) {
	for _, subdirectory := range []string{"shards", "journal"} {
		t.Run(subdirectory, func(t *testing.T) {
			ctx, directory := qos.WithClass(t.Context(), qos.ClassClient), t.TempDir()
			options := shardstore.Options{Directory: filepath.Join(directory, "shards"), JournalDirectory: filepath.Join(directory, "journal")}
			id, marker := shard.ID{Volume: volumeID}, bytes.Repeat([]byte("deleted!"), 8)
			countMarkedFiles := func() (fileCount int) {
				paths, err := filepath.Glob(filepath.Join(directory, "*", "*.v*"))
				require.NoError(t, err)
				for _, path := range paths {
					content, err := os.ReadFile(path)
					require.NoError(t, err)
					fileCount += min(1, bytes.Count(content, marker))
				}
				return fileCount
			}
			store, err := shardstore.Open(options)
			require.NoError(t, err)
			buffer := make(shard.Buffer, shard.GetBufferSize(1))
			copy(buffer, marker)
			for blockIndex := range int64(2) {
				buffer.SetDataTags(id.Volume, id.Role, shard.NewRanges(blockIndex, 1))
				require.NoError(t, store.Write(ctx, id, shard.NewRanges(blockIndex, 1), buffer))
			}
			require.NoError(t, store.Close())
			require.Equal(t, 2, countMarkedFiles(), "the shard file and a journal file")
			mountPoint, unmountedDirectory := filepath.Join(directory, subdirectory), filepath.Join(directory, "unmounted")
			require.NoError(t, os.Rename(mountPoint, unmountedDirectory))

			credentials := rpctest.NewCredentials(t)
			node := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1})
			client := storage.NewClient(rpctest.StartEndpoint(t, credentials, topology.Peer{ID: gatewayID}).Client)
			sweeps := storage.RegisterSweepService(node.Server, node.Client, node.Peer.ID, func() (*shardstore.Store, *storage.LineageGuard, error) {
				store, err := shardstore.Open(options)
				return store, storage.NewLineageGuard(storage.Lineage{}, func(storage.Lineage) error { return os.ErrPermission }), err
			})
			t.Cleanup(func() { require.NoError(t, sweeps.Close()) })
			currentContext, obsoleteContext := storage.WithRootLineage(ctx, newLineage(0, 10, 20)), storage.WithRootLineage(ctx, newLineage(0, 10))
			require.NoError(t, client.AnnounceGeneration(currentContext, node.Peer, 1))

			require.NoError(t, os.Rename(mountPoint, filepath.Join(directory, "hidden")))
			require.NoError(t, os.Rename(unmountedDirectory, mountPoint))
			location := storage.Location{Shard: id, Peer: node.Peer}
			require.ErrorIs(t, client.DeleteShard(obsoleteContext, location), storage.ErrObsoleteLeader)
			require.NoError(t, client.DeleteShard(currentContext, location))
			require.NoError(t, client.EraseJournal(currentContext, node.Peer))
			require.Zero(t, countMarkedFiles())
		})
	}
}

func TestIdleSweepServiceReleasesTheDirectoryLock(t *testing.T) {
	ctx, credentials := qos.WithClass(t.Context(), qos.ClassClient), rpctest.NewCredentials(t)
	options := shardstore.Options{Directory: t.TempDir(), JournalDirectory: t.TempDir()}
	node := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1})
	client := storage.NewClient(rpctest.StartEndpoint(t, credentials, topology.Peer{ID: gatewayID}).Client)
	sweeps := storage.RegisterSweepService(node.Server, node.Client, node.Peer.ID, func() (*shardstore.Store, *storage.LineageGuard, error) {
		store, err := shardstore.Open(options)
		return store, storage.NewLineageGuard(storage.Lineage{}, func(storage.Lineage) error { return os.ErrPermission }), err
	})
	t.Cleanup(func() { require.NoError(t, sweeps.Close()) })
	waitForLockRelease := func() {
		require.Eventually(t, func() bool {
			store, err := shardstore.Open(options)
			return err == nil && store.Close() == nil
		}, 10*time.Second, 20*time.Millisecond, "the idle SweepService still locks the directory")
	}
	currentContext, obsoleteContext := storage.WithRootLineage(ctx, newLineage(0, 10, 20)), storage.WithRootLineage(ctx, newLineage(0, 10))
	require.NoError(t, client.AnnounceGeneration(currentContext, node.Peer, 1))
	waitForLockRelease()

	location := storage.Location{Shard: shard.ID{Volume: volumeID}, Peer: node.Peer}
	require.ErrorIs(t, client.DeleteShard(obsoleteContext, location), storage.ErrObsoleteLeader)
	require.NoError(t, client.DeleteShard(currentContext, location))
	waitForLockRelease()
}
