package shardstore_test

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
	"restripe/internal/storage/shardstore/memfs"
)

// generateRanges returns up to 3 ranges within a blockSet. Half of their bounds are at or next to a segment boundary.
func generateRanges(random *rand.Rand) (ranges shard.Ranges) {
	const blockLimit = int64(len(blockSet{}))
	bounds := make([]int64, 2*(1+random.IntN(3)))
	for index := range bounds {
		bounds[index] = random.Int64N(blockLimit)
		if random.IntN(2) == 0 {
			bounds[index] = min(blockLimit, max(0, random.Int64N(5)*blocksPerSegment+random.Int64N(3)-1))
		}
	}
	slices.Sort(bounds)
	for pair := range slices.Chunk(bounds, 2) {
		ranges = ranges.AppendRange(shard.Range{Start: pair[0], Count: pair[1] - pair[0]})
	}
	return ranges
}

func TestRandomOperationsMatchModel(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runOnBothFileSystems(t, func(t *testing.T, options shardstore.Options) {
		random := rand.New(rand.NewPCG(1, 2))
		store := openStore(t, options)
		models := map[shard.ID]*blockSet{dataID: {}, parityID: {}}
		for range 400 {
			id := []shard.ID{dataID, parityID}[random.IntN(2)]
			ctx := []context.Context{clientContext, conversionContext}[random.IntN(2)]
			model, ranges := models[id], generateRanges(random)
			switch choice := random.IntN(20); {
			case choice < 8:
				require.NoError(t, writeBlocks(ctx, store, id, ranges))
				model.setBlocks(ranges, true)
			case choice < 14:
				require.NoError(t, store.Punch(ctx, id, ranges))
				model.setBlocks(ranges, false)
			case choice < 18:
				if absent := ranges.SubtractRanges(model.getRanges()); len(absent) > 0 {
					requireKind(t, errkind.Corrupt, readBlocks(ctx, store, id, ranges))
					requireKind(t, errkind.Corrupt, readBlocks(ctx, store, id, shard.NewRanges(absent[0].Start, 1)))
				}
			case choice < 19:
				require.NoError(t, store.Delete(id))
				*model = blockSet{}
			default:
				require.NoError(t, store.Close())
				store = openStore(t, options)
			}
			requireAllocatedRanges(t, store, id, model.getRanges())
			require.NoError(t, readBlocks(ctx, store, id, model.getRanges()))
		}
	})
}

func TestPunchFreesEmptyChecksumPages(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	store := openStore(t, newMemoryOptions(memfs.New()))
	initialFreeBytes := getSpace(t, store).FreeBytes
	var model blockSet
	for iteration := range 200 {
		ranges, isWrite := generateRanges(random), iteration%3 == 0
		if isWrite {
			require.NoError(t, writeBlocks(clientContext, store, dataID, ranges))
		} else {
			require.NoError(t, store.Punch(clientContext, dataID, ranges))
		}
		model.setBlocks(ranges, isWrite)
		expectedPageCount := model.getRanges().CountBlocks()
		for segment := range slices.Chunk(model[:], blocksPerSegment) {
			if slices.Contains(segment, true) {
				expectedPageCount++
			}
		}
		require.Equal(t, expectedPageCount*shard.BlockSize, initialFreeBytes-getSpace(t, store).FreeBytes)
	}
}

func TestPunchAcceptsRangesBeyondEndOfFile(t *testing.T) {
	runOnBothFileSystems(t, func(t *testing.T, options shardstore.Options) {
		store := openStore(t, options)
		require.NoError(t, store.Punch(clientContext, dataID, shard.NewRanges(0, math.MaxInt64)))
		require.NoError(
			t,
			writeBlocks(clientContext, store, dataID, shard.Ranges{{Start: 3, Count: 5}, {Start: 1 << 26, Count: 300}}),
		)
		require.NoError(t, store.Punch(clientContext, dataID, shard.NewRanges(math.MaxInt64-1, 1)))
		require.NoError(t, store.Punch(clientContext, dataID, shard.NewRanges(5, math.MaxInt64)))
		requireAllocatedRanges(t, store, dataID, shard.NewRanges(3, 2))
		require.NoError(t, readBlocks(clientContext, store, dataID, shard.NewRanges(3, 2)))
	})
}

// Each goroutine owns every third block of one segment, so the checksum page is often nearly empty.
func TestConcurrentWritesAndPunchesShareChecksumPage(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runOnBothFileSystems(t, func(t *testing.T, options shardstore.Options) {
		const workerCount = 3
		store := openStore(t, options)
		var group errgroup.Group
		for worker := range int64(workerCount) {
			group.Go(func() error {
				for iteration := range int64(300) {
					ctx := []context.Context{clientContext, repairContext}[iteration%2]
					ranges := shard.NewRanges((iteration*workerCount+worker)%(blocksPerSegment-1), 1)
					if err := writeBlocks(ctx, store, parityID, ranges); err != nil {
						return err
					}
					if err := readBlocks(ctx, store, parityID, ranges); err != nil {
						return err
					}
					if err := store.Punch(ctx, parityID, ranges); err != nil {
						return err
					}
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
		requireAllocatedRanges(t, store, parityID, nil)
	})
}

func TestDeleteRacesWithWritesAndReads(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runOnBothFileSystems(t, func(t *testing.T, options shardstore.Options) {
		options.CapacityBytes = 1 << 26
		store := openStore(t, options)
		initialSpace := getSpace(t, store)
		var group errgroup.Group
		for worker := range int64(4) {
			group.Go(func() error {
				for range 100 {
					ranges := shard.NewRanges(worker*3, 3)
					assert.NoError(t, writeBlocks(clientContext, store, dataID, ranges))
					if err := readBlocks(clientContext, store, dataID, ranges); err != nil {
						assert.ErrorIs(t, err, errkind.Corrupt)
					}
					assert.NoError(t, store.Delete(dataID))
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
		requireAllocatedRanges(t, store, dataID, nil)
		require.Equal(t, initialSpace, getSpace(t, store))
	})
}
