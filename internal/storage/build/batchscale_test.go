package build

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchesGrowOnlyWhileFullOnesFinishFast(t *testing.T) {
	job, scale := &Job{BatchBlocks: 100, MaxBatchBlocks: 700}, batchScale{}
	for _, step := range []struct {
		blockCount     int64
		duration       time.Duration
		expectedBlocks int64
	}{
		{100, fastBatchDuration, 100},
		{99, time.Millisecond, 100},
		{100, time.Millisecond, 200},
		{100, time.Millisecond, 200},
		{200, time.Millisecond, 400},
		{400, time.Millisecond, 700},
		{700, time.Millisecond, 700},
		{700, slowBatchDuration, 700},
		{700, 2 * slowBatchDuration, 400},
		{400, time.Minute, 100},
	} {
		scale.recordBatch(job, step.blockCount, step.duration)
		require.Equal(t, step.expectedBlocks, scale.getBatchBlocks(job), "%+v", step)
	}
	require.EqualValues(t, 100, batchScale{doublingCount: 3}.getBatchBlocks(&Job{BatchBlocks: 100}))
}
