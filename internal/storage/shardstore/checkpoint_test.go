package shardstore_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// writeBackRecorder sends the end offset of each WriteBack to a channel.
type writeBackRecorder struct {
	shardstore.FileSystem
	shardstore.Directory
	endOffsets chan int64
}

func (recorder writeBackRecorder) OpenDirectory(path string) (_ shardstore.Directory, err error) {
	recorder.Directory, err = recorder.FileSystem.OpenDirectory(path)
	return recorder, err
}

func (recorder writeBackRecorder) OpenFile(name string, mode shardstore.OpenMode) (shardstore.File, error) {
	file, err := recorder.Directory.OpenFile(name, mode)
	if err != nil {
		return nil, err
	}
	return recordedFile{file, recorder.endOffsets}, nil
}

type recordedFile struct {
	shardstore.File
	endOffsets chan int64
}

func (file recordedFile) WriteBack(offset, length int64) { file.endOffsets <- offset + length }

func TestCheckpointWritesALargeShardBackInSlices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunkBlocks, chunkCount, sliceCount = 32, 32, 4
		fileSystem := memfs.New()
		recorder := writeBackRecorder{FileSystem: fileSystem, endOffsets: make(chan int64, chunkCount)}
		options := newJournalOptions(fileSystem)
		options.FileSystem, options.ReservedBytes = recorder, 64<<20
		store := openStore(t, options)
		for index := int64(chunkCount - 1); index >= 0; index-- {
			require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges(index*chunkBlocks, chunkBlocks)))
		}
		time.Sleep(time.Minute)
		require.Len(t, recorder.endOffsets, sliceCount-1, "the sync takes the last slice")
		for slice := int64(1); slice < sliceCount; slice++ {
			require.Equal(t, shardstore.GetBlockOffset(slice*chunkCount*chunkBlocks/sliceCount), <-recorder.endOffsets)
		}
		for name, state := range fileSystem.ListFileStates() {
			require.Equal(t, state.AllocatedBytes, state.DurableBytes, name)
		}
	})
}
