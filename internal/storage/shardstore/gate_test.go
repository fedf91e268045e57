package shardstore_test

import (
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

const seekDuration = 10 * time.Millisecond

type rotationalFileSystem struct{ shardstore.FileSystem }

func (fileSystem rotationalFileSystem) OpenDirectory(path string) (shardstore.Directory, error) {
	directory, err := fileSystem.FileSystem.OpenDirectory(path)
	return rotationalDirectory{directory}, err
}

type rotationalDirectory struct{ shardstore.Directory }

func (rotationalDirectory) IsRotational() bool { return true }

// openRotationalStore returns a store with block 0 of dataID, on a disk that reports that it is rotational.
func openRotationalStore(t *testing.T) (*shardstore.Store, *memfs.FileSystem) {
	fileSystem := memfs.New()
	options := newJournalOptions(fileSystem)
	options.FileSystem = rotationalFileSystem{fileSystem}
	store := openStore(t, options)
	require.NoError(t, writeBlocks(repairContext, store, dataID, shard.NewRanges(0, 1)))
	return store, fileSystem
}

func isReadOfData(operation memfs.Operation, path string) bool {
	return operation == memfs.OperationRead && filepath.Base(path) == shardstore.GetFileName(dataID)
}

func TestClientReadOfHardDiskWaitsForOneOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, fileSystem := openRotationalStore(t)
		disk := make(chan struct{}, 1)
		fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
			isSync := operation == memfs.OperationSync || operation == memfs.OperationSyncDirectory
			if isSync || isReadOfData(operation, path) {
				disk <- struct{}{}
				time.Sleep(seekDuration)
				<-disk
			}
			return nil
		})
		var operations sync.WaitGroup
		for number := range uint32(2) {
			operations.Go(func() {
				assert.NoError(t, writeBlocks(repairContext, store, shard.ID{Number: number}, shard.NewRanges(0, 1)))
			})
		}
		operations.Go(func() { assert.NoError(t, readBlocks(scrubContext, store, dataID, shard.NewRanges(0, 1))) })
		synctest.Wait()
		startedAt := time.Now()
		require.NoError(t, readBlocks(clientContext, store, dataID, shard.NewRanges(0, 1)))
		require.Equal(t, 2*seekDuration, time.Since(startedAt))
		operations.Wait()
		fileSystem.SetInjector(nil)
	})
}

func TestClientReadDelaysWriteOnlyOnSlowDiskAndNotForever(t *testing.T) {
	for description, test := range map[string]struct {
		fastOperationCount          int
		readDuration, expectedDelay time.Duration
	}{
		"short read":          {0, seekDuration, seekDuration},
		"read that hangs":     {0, time.Hour, 100 * time.Millisecond},
		"disk without a seek": {200, seekDuration, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			store, fileSystem := openRotationalStore(t)
			require.NoError(t, writeBlocks(clientContext, store, parityID, shard.NewRanges(1, 1)))
			for range test.fastOperationCount {
				require.NoError(t, readBlocks(scrubContext, store, dataID, shard.NewRanges(0, 1)))
			}
			fileSystem.SetInjector(func(operation memfs.Operation, path string) error {
				if isReadOfData(operation, path) {
					time.Sleep(test.readDuration)
				}
				return nil
			})
			var reader sync.WaitGroup
			defer reader.Wait()
			reader.Go(func() { assert.NoError(t, readBlocks(clientContext, store, dataID, shard.NewRanges(0, 1))) })
			synctest.Wait()
			startedAt := time.Now()
			require.NoError(t, writeBlocks(clientContext, store, parityID, shard.NewRanges(0, 1)))
			require.Equal(t, test.expectedDelay, time.Since(startedAt), description)
		})
	}
}
