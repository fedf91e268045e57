package budget

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBuffersStayWithinTheirPoolAndAllFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bufferCount, poolChunkCount, maxChunkCount = 200, 16, 32
		buffers := NewBufferPool(poolChunkCount * ChunkBytes)
		var chargedCount, finishedCount atomic.Int64
		var writers sync.WaitGroup
		for index := range bufferCount {
			writers.Go(func() {
				random, ctx := rand.New(rand.NewPCG(1, uint64(index))), t.Context()
				if index%4 == 0 {
					var cancel context.CancelFunc
					ctx, cancel = context.WithTimeout(ctx, time.Duration(random.IntN(100))*time.Millisecond)
					defer cancel()
				}
				buffer, expected, count := buffers.NewBuffer(ctx), []byte{}, int64(0)
				defer buffer.ReleaseChunks()
				defer func() { chargedCount.Add(-count) }()
				for range 1 + random.IntN(maxChunkCount) {
					data := bytes.Repeat([]byte{byte(random.Int())}, 1+random.IntN(ChunkBytes))
					if _, err := buffer.Write(data); err != nil {
						assert.ErrorIs(t, err, context.DeadlineExceeded)
						return
					}
					addedCount := int64(len(buffer.GetChunks())-1) - count
					expected, count = append(expected, data...), count+addedCount
					assert.LessOrEqual(t, chargedCount.Add(addedCount),
						int64(poolChunkCount+OverdraftCount*maxChunkCount))
					time.Sleep(time.Millisecond)
				}
				assert.True(t, bytes.Equal(expected, slices.Concat(buffer.GetChunks()...)))
				finishedCount.Add(1)
			})
		}
		writers.Wait()
		require.GreaterOrEqual(t, finishedCount.Load(), int64(bufferCount*3/4))
		require.Less(t, finishedCount.Load(), int64(bufferCount), "no wait was cancelled")
		require.Equal(t, []int{poolChunkCount, OverdraftCount, 0, 0},
			[]int{buffers.freeChunkCount, buffers.freeOverdraftCount, len(buffers.contenders), buffers.waiterCount})
	})
}

func TestFreedOverdraftGoesToTheNewestBufferWhileItFillsAChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		buffers := NewBufferPool(ChunkBytes)
		// startWrite returns a buffer and the number of chunks that it has accepted. It pauses for 1 ms after each
		// chunk.
		startWrite := func(chunkCount int) (*Buffer, *atomic.Int64) {
			buffer, writtenChunkCount := buffers.NewBuffer(t.Context()), new(atomic.Int64)
			go func() {
				for range chunkCount {
					if _, err := buffer.Write(make([]byte, ChunkBytes)); err != nil {
						return
					}
					writtenChunkCount.Add(1)
					time.Sleep(time.Millisecond)
				}
			}()
			time.Sleep(time.Second)
			synctest.Wait()
			return buffer, writtenChunkCount
		}
		chunkHolder, _ := startWrite(2)
		var overdraftHolder *Buffer
		for range OverdraftCount {
			overdraftHolder, _ = startWrite(2)
		}
		_, olderChunkCount := startWrite(10)
		_, newestChunkCount := startWrite(10)

		chunkHolder.ReleaseChunks()
		synctest.Wait()
		require.EqualValues(t, 2, newestChunkCount.Load())
		overdraftHolder.ReleaseChunks()
		time.Sleep(time.Second)
		require.EqualValues(t, 10, newestChunkCount.Load())
		require.EqualValues(t, 1, olderChunkCount.Load())
	})
}
