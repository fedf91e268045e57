package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
)

func TestOnlyAStandingQueueHoldsARepairAtTheLowestShare(t *testing.T) {
	const capRate, delay = 1 << 30, 200 * time.Millisecond
	for name, test := range map[string]struct {
		medianLateness, queueingDelay time.Duration
		expectedRate                  int64
	}{
		"stalls":             {time.Millisecond, 0, capRate / 2},
		"processor overload": {delay / 10, 0, capRate / 128},
		"link overload":      {time.Millisecond, delay, capRate / 128},
	} {
		t.Run(name, func(t *testing.T) {
			pacer, measured := newPacer(), newMeasurement(delay, test.medianLateness, test.queueingDelay)
			measured.isLinkActive[qos.ClassRepair] = true
			for range 100 {
				pacer.addMeasurement(measured)
			}
			require.Equal(t, test.expectedRate, pacer.getRate(qos.ClassRepair, capRate))
		})
	}
}
