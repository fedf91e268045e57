package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/storage/build"
)

// The bytes in flight bound a builder's memory, and what its failure wastes.
func TestConversionHasMoreBatchesThanRepairAndNoMoreBytesInFlight(t *testing.T) {
	for capRate, expectedCount := range map[float64]int64{1e3: 3, 1.25e6: 3, 2.5e6: 3, 4e6: 4, 5.3e6: 6, 12.5e6: 6, 30e6: 4, 125e6: 3} {
		repairBlocks, repairExtraCount := sizeBatches(qos.ClassRepair, capRate)
		require.Zero(t, repairExtraCount, "cap %v", capRate)
		batchBlocks, extraCount := sizeBatches(qos.ClassConversion, capRate)
		require.EqualValues(t, expectedCount, build.MinBatchCount+extraCount, "cap %v", capRate)
		require.LessOrEqual(t, expectedCount*batchBlocks, build.MinBatchCount*(repairBlocks+1), "cap %v", capRate)
	}
}
