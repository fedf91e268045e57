package shardstore_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// probeDisk checks the disk once a second for 45 seconds, and returns the last result.
func probeDisk(t *testing.T, store *shardstore.Store) (err error) {
	for range 45 {
		time.Sleep(time.Second)
		err = store.CheckDisk(t.Context())
	}
	return err
}

func TestDiskWithoutRequestsIsSampled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memfs.New()
		store := openStore(t, shardstore.Options{Directory: "shards", FileSystem: fileSystem})
		require.NoError(t, probeDisk(t, store))
		require.Empty(t, fileSystem.ListFileStates())

		fileSystem.SetInjector(failOperation(memfs.OperationSync, syscall.EIO))
		require.ErrorIs(t, probeDisk(t, store), syscall.EIO)
		fileSystem.SetInjector(nil)
		require.NoError(t, probeDisk(t, store))

		fileSystem.SetInjector(func(memfs.Operation, string) error {
			<-t.Context().Done()
			return nil
		})
		require.NoError(t, probeDisk(t, store), "a probe does not wait for a sample")
		require.Greater(t, store.GetOldestCallAge(), 10*time.Second)
	})
}
