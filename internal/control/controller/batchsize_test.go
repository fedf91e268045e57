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
		repairBlocks, repairCount := sizeBatches(qos.ClassRepair, capRate, 1)
		require.Equal(t, build.DefaultBatchCount, repairCount, "cap %v", capRate)
		batchBlocks, batchCount := sizeBatches(qos.ClassConversion, capRate, 1)
		require.EqualValues(t, expectedCount, batchCount, "cap %v", capRate)
		require.LessOrEqual(t, expectedCount*batchBlocks, build.DefaultBatchCount*(repairBlocks+1), "cap %v", capRate)
	}
}

func TestNodesOfOneLinkDivideItsBatches(t *testing.T) {
	for _, test := range []struct {
		class          qos.Class
		capRate        float64
		linkNodeCount  int
		expectedBlocks int64
		expectedCount  int
	}{
		{qos.ClassConversion, 0.5e6, 30, 65, 1},
		{qos.ClassConversion, 5e6, 30, 659, 1},
		{qos.ClassConversion, 5e6, 3, 329, 2},
		{qos.ClassRepair, 1.5e6, 30, 197, 1},
		{qos.ClassRepair, 1.5e6, 2, 112, 2},
		// A disk that has to move this much needs several batches itself.
		{qos.ClassConversion, 40e6, 30, 1024, 3},
	} {
		batchBlocks, batchCount := sizeBatches(test.class, test.capRate, test.linkNodeCount)
		require.Equal(t, test.expectedBlocks, batchBlocks, "%+v", test)
		require.Equal(t, test.expectedCount, batchCount, "%+v", test)
	}
}
