package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCongestionFollowsTheShareOfSlowAnswers(t *testing.T) {
	const nodeCount = 100
	var meter congestionMeter
	now := time.Now()
	for _, slowCount := range []int{0, 3, 7, nodeCount, 0} {
		for index := range 2 * nodeCount {
			duration := slowProbeDuration
			if index%nodeCount == 0 {
				now = now.Add(congestionWindow)
			}
			if index%nodeCount < slowCount {
				duration++
			}
			meter.addAnswer(now, duration)
		}
		require.Equal(t, slowCount > 3, meter.isCongested, "%d slow nodes", slowCount)
	}
}
