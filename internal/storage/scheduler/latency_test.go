package scheduler_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/base/qos"
)

func TestWaveKeepsReadLatencyOnHardDisk(t *testing.T) {
	const maxP99 = 50 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		load := clientLoad{readRate: 10}
		baseline := runDiskLoad(newCappedScheduler(), newHardDisk(), load, measureTime)
		t.Logf("the get p99 without a wave: %s", baseline.getP99)
		require.Less(t, baseline.getP99, maxP99)
		result := runDiskLoad(newCappedScheduler(), newHardDisk(), load, measureTime, qos.ClassConversion)
		knownbug.ExpectFailure(t, "K37", knownbug.CheckMaximum("the get p99", result.getP99, maxP99))
	})
}

func TestWaveKeepsReadLatencyOnSolidStateDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		result := runDiskLoad(newCappedScheduler(), &simulatedDisk{bytesPerSecond: 2500 << 20}, clientLoad{readRate: 2000}, 5*time.Second, qos.ClassConversion)
		knownbug.ExpectFailure(t, "K42", knownbug.CheckMaximum("the get p99", result.getP99, 2*time.Millisecond))
	})
}

func TestOverloadedDiskGivesEachClassHalfAMegabytePerSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rates := runDiskLoad(newCappedScheduler(), newHardDisk(), clientLoad{readRate: 75}, 5*time.Minute, qos.ClassRepair, qos.ClassConversion, qos.ClassScrub).bytesPerSecond
		minRate := slices.Min(rates[qos.ClassRepair : qos.ClassScrub+1])
		t.Logf("the slowest class moves %.0f bytes/s", minRate)
		require.Greater(t, minRate, 5e5)
	})
}
