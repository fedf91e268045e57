package test

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
)

func TestBoundarySizesSurviveCyclesAndNodeLoss(t *testing.T) {
	const (
		blockSize = 4 * kibibyte
		chunkSize = 2 * blockSize
		rowSize   = 12 * chunkSize
	)
	// Every chunk and row boundary is also a block boundary.
	sizes := []int64{0, 1}
	byteRanges := []workload.Range{{Offset: 0, Length: 1}, {Offset: 1, Length: 3 * rowSize}, {Offset: chunkSize + 1, Length: rowSize}}
	for boundary := int64(blockSize); boundary <= 2*rowSize+blockSize; boundary += blockSize {
		sizes = append(sizes, boundary-1, boundary, boundary+1)
		byteRanges = append(byteRanges, workload.Range{Offset: boundary - 1, Length: 2})
	}
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		// The long repair delay keeps the reads degraded.
		cluster := startCluster(t, "--parity-basis", string(basis), "--chunk-size", strconv.Itoa(chunkSize), "--repair-delay", "1h")
		narrowObjects := cluster.putObjects("narrow/", sizes)
		cluster.convertAndWait("12+3")
		wideObjects := cluster.putObjects("wide/", sizes)
		verifyWithNodeLoss := func(rangeReadObjects []workload.Object) []string {
			killedNodes := cluster.killDataNodes()
			cluster.verifyObjects(slices.Concat(narrowObjects, wideObjects))
			require.NoError(t, cluster.client.VerifyRanges(t.Context(), rangeReadObjects, byteRanges))
			return killedNodes
		}
		for _, profile := range []string{"6+3", "12+3", "6+3"} {
			cluster.convertAndWait(profile)
		}
		cluster.restartNodes(verifyWithNodeLoss(wideObjects))
		cluster.convertAndWait("12+3")
		verifyWithNodeLoss(narrowObjects)
	})
}
