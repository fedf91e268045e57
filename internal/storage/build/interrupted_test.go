package build_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/shard"
	"restripe/internal/storage/build"
)

func TestBatchStartsAfterTheInterruptedBatchOfItsBuildHasReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, job := build.NewQueue(), newPlan(1, qos.ClassConversion, batchBlocks).Job
		defer queue.Close()
		var hasStoredInputs atomic.Bool
		require.NoError(t, queue.SubmitJob(build.JobID{Nonce: 1}, job, func(ctx context.Context, _ shard.RowSet, _ *build.Progress) build.Report {
			<-ctx.Done()
			time.Sleep(time.Millisecond)
			hasStoredInputs.Store(true)
			return build.Report{}
		}))
		_, err := queue.ShortenJob(build.JobID{Nonce: 1}, build.Cancel)
		require.NoError(t, err)
		require.NoError(t, queue.SubmitJob(build.JobID{Nonce: 2}, job, func(context.Context, shard.RowSet, *build.Progress) build.Report {
			assert.True(t, hasStoredInputs.Load())
			return build.Report{}
		}))
		status, err := queue.PollJob(t.Context(), build.JobID{Nonce: 2}, 0)
		require.NoError(t, err)
		require.EqualValues(t, batchBlocks, status.NextBlock)
	})
}
