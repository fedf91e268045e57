package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeadroomFollowsAllocationRateAndLiveHeap(t *testing.T) {
	require.EqualValues(t, minHeadroomBytes, computeHeadroom(3<<20, maxHeadroomBytes, 2*time.Minute), "idle")
	require.EqualValues(t, maxHeadroomBytes, computeHeadroom(54<<20, 5<<20, 1500*time.Millisecond), "starved gateway with a backlog")
	require.EqualValues(t, 16<<20, computeHeadroom(8<<20, 4<<20, 250*time.Millisecond), "steady load")
	require.EqualValues(t, maxHeadroomBytes, computeHeadroom(8<<20, 4<<20, 0), "burst")
	require.EqualValues(t, 80<<20, computeHeadroom(800<<20, 4<<20, 0), "large heap")
}
