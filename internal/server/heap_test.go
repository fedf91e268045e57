package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeadroomFollowsAllocationRateAndLiveHeap(t *testing.T) {
	require.EqualValues(t, minHeadroomBytes, computeHeadroom(3<<20, 3<<20, maxHeadroomBytes, 2*time.Minute), "idle")
	require.EqualValues(t, maxHeadroomBytes, computeHeadroom(54<<20, 3<<20, 5<<20, 1500*time.Millisecond), "starved gateway with a backlog")
	require.EqualValues(t, 16<<20, computeHeadroom(8<<20, 3<<20, 4<<20, 250*time.Millisecond), "steady load")
	require.EqualValues(t, maxHeadroomBytes, computeHeadroom(8<<20, 3<<20, 4<<20, 0), "burst")
	require.EqualValues(t, 80<<20, computeHeadroom(800<<20, 3<<20, 4<<20, 0), "large heap")
}

func TestHeadroomGrowsWithTheCostOfACollection(t *testing.T) {
	const liveBytes, previousBytes = 146 << 20, 32 << 20
	require.EqualValues(t, maxHeadroomBytes, computeHeadroom(liveBytes, 10<<20, previousBytes, time.Second), "mostly buffers")
	require.EqualValues(t, 5*previousBytes, computeHeadroom(liveBytes, 60<<20, previousBytes, time.Second), "8,000 connections")
	require.EqualValues(t, 5*maxHeadroomBytes, computeHeadroom(1<<30, 1<<30, previousBytes, 0), "upper limit")
}
