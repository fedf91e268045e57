package shardstore_test

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
)

// measureDiskBytes returns the bytes that the kernel charges to this process for block I/O while action runs.
func measureDiskBytes(t testing.TB, action func()) (read, written float64) {
	getCounters := func() (read, written float64) {
		text, err := os.ReadFile("/proc/self/io")
		if err != nil {
			t.Skipf("the kernel has no I/O accounting: %v", err)
		}
		var ignored int64
		_, err = fmt.Sscanf(string(text), "rchar: %d\nwchar: %d\nsyscr: %d\nsyscw: %d\nread_bytes: %f\nwrite_bytes: %f",
			&ignored, &ignored, &ignored, &ignored, &read, &written)
		require.NoError(t, err)
		return read, written
	}
	initialRead, initialWritten := getCounters()
	action()
	read, written = getCounters()
	return read - initialRead, written - initialWritten
}

func openStoreOnBlockDevice(t testing.TB) *shardstore.Store {
	options := newDiskOptions(t)
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(options.Directory, &status))
	if status.Type != unix.EXT4_SUPER_MAGIC && status.Type != unix.XFS_SUPER_MAGIC {
		t.Skipf("%s is on file system type %#x, expected ext4 or XFS", options.Directory, status.Type)
	}
	return openStore(t, options)
}

type blockOperation func(context.Context, *shardstore.Store, shard.ID, shard.Ranges) error

// runOnDistantThirds applies operation to 4 MiB pieces at unaligned offsets from three goroutines, and returns the
// payload bytes.
func runOnDistantThirds(t testing.TB, ctx context.Context, store *shardstore.Store, operation blockOperation) float64 {
	const pieceBlocks, pieceCount = 1024, 4
	var group errgroup.Group
	for third := range int64(3) {
		group.Go(func() error {
			for piece := range int64(pieceCount) {
				if err := operation(
					ctx,
					store,
					parityID,
					shard.NewRanges(77+third*1_000_003+piece*pieceBlocks, pieceBlocks),
				); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	return 3 * pieceCount * pieceBlocks * shard.BlockSize
}

func TestKernelCountersConfirmConversionBytes(t *testing.T) {
	store := openStoreOnBlockDevice(t)
	var payloadBytes float64
	_, written := measureDiskBytes(
		t,
		func() { payloadBytes = runOnDistantThirds(t, conversionContext, store, writeBlocks) },
	)
	read, _ := measureDiskBytes(t, func() { runOnDistantThirds(t, conversionContext, store, readBlocks) })
	t.Logf("bytes per payload byte: %.4f written, %.4f read", written/payloadBytes, read/payloadBytes)
	require.InEpsilon(t, payloadBytes, written, 0.03)
	require.InEpsilon(t, payloadBytes, read, 0.03)

	// Neither pass may have left the payload in the page cache.
	read, _ = measureDiskBytes(t, func() { runOnDistantThirds(t, clientContext, store, readBlocks) })
	require.InEpsilon(t, payloadBytes, read, 0.03)
}

func TestScrubReadsDiskAndKeepsClientCache(t *testing.T) {
	store := openStoreOnBlockDevice(t)
	payloadBytes := runOnDistantThirds(t, clientContext, store, writeBlocks)
	read, _ := measureDiskBytes(t, func() { runOnDistantThirds(t, scrubContext, store, readBlocks) })
	require.InEpsilon(t, payloadBytes, read, 0.03)
	read, _ = measureDiskBytes(t, func() { runOnDistantThirds(t, clientContext, store, readBlocks) })
	require.Less(t, read, payloadBytes/2)
}

// Readahead would put checksum pages in folios of up to 2 MiB, each of which a small write dirties as a whole.
func TestSmallWritesAfterColdReadAreNotAmplified(t *testing.T) {
	const segmentCount = 32
	store := openStoreOnBlockDevice(t)
	require.NoError(t, writeBlocks(conversionContext, store, dataID, shard.NewRanges(0, segmentCount*blocksPerSegment)))
	for segment := range int64(segmentCount) {
		require.NoError(
			t,
			readBlocks(clientContext, store, dataID, shard.NewRanges(segment*blocksPerSegment, blocksPerSegment)),
		)
	}
	_, written := measureDiskBytes(t, func() {
		for segment := range int64(segmentCount) {
			require.NoError(t, writeBlocks(clientContext, store, dataID, shard.NewRanges((segment+1)*blocksPerSegment-1, 1)))
		}
	})
	t.Logf("%.1f KiB per write of 4 KiB", written/segmentCount/1024)
	// The block and its checksum page, and on ext4 without a journal some metadata blocks.
	require.LessOrEqual(t, written/segmentCount, 8.0*shard.BlockSize)
}

func BenchmarkWrite(b *testing.B) {
	for _, blockCount := range []int64{1, 256} {
		for _, writerCount := range []int{1, 16} {
			b.Run(fmt.Sprintf("KiB=%d/writers=%d", 4*blockCount, writerCount), func(b *testing.B) {
				store := openStore(b, newDiskOptions(b))
				buffer := generateBuffer(parityID, shard.NewRanges(0, blockCount))
				b.SetBytes(blockCount * shard.BlockSize)
				var nextIndex atomic.Int64
				var group errgroup.Group
				for range writerCount {
					group.Go(func() (err error) {
						for index := nextIndex.Add(1); index <= int64(b.N) && err == nil; index = nextIndex.Add(1) {
							err = store.Write(clientContext, parityID, shard.NewRanges(index*blockCount, blockCount), buffer)
						}
						return err
					})
				}
				require.NoError(b, group.Wait())
			})
		}
	}
}

func BenchmarkRead(b *testing.B) {
	const fileBlocks = 16384
	for name, ctx := range map[string]context.Context{"cached": clientContext, "direct": conversionContext} {
		for _, blockCount := range []int64{1, 1024} {
			b.Run(fmt.Sprintf("%s/KiB=%d", name, 4*blockCount), func(b *testing.B) {
				store := openStore(b, newDiskOptions(b))
				require.NoError(b, writeBlocks(clientContext, store, dataID, shard.NewRanges(0, fileBlocks)))
				buffer := shard.AllocateBuffer(blockCount)
				b.SetBytes(blockCount * shard.BlockSize)
				for start := int64(0); b.Loop(); start = (start + blockCount) % fileBlocks {
					require.NoError(b, store.Read(ctx, dataID, shard.NewRanges(start, blockCount), buffer))
				}
			})
		}
	}
}
