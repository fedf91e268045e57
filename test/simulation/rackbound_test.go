package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Every volume is being built when 1 of 33 racks is cut off, and the repair interrupts the batches that still run.
func TestByteBoundHoldsWhenARackLossInterruptsEveryVolume(t *testing.T) {
	t.Parallel()
	// The stated bound allows these bytes for the samples of each volume.
	const bytesPerVolume = 256 << 10
	for _, startSeconds := range []int{3, 6} {
		wave := runScenario(t, "rack-loss", `{"RepairDelaySeconds": 2, "SmallCount": 10, "GetsPerSecond": 2, "PutsPerSecond": 0}`,
			fmt.Sprintf(`{"Faults": [{"Kind": "cut-off", "Target": "rack", "Index": 32, "StartSeconds": %d}]}`, startSeconds)).Wave
		getBound := func(minimumBytes int64) float64 {
			return maxByteRatio + float64(wave.VolumeCount*bytesPerVolume)/float64(minimumBytes)
		}
		assert.LessOrEqual(t, max(wave.NetworkRatio, wave.WireRatio), getBound(wave.Minimum.NetworkBytes))
		assert.LessOrEqual(t, wave.ReadRatio, getBound(wave.Minimum.DiskReadBytes))
		// No target gets a batch twice, so the writes have nothing but their checksums above the minimum.
		assert.LessOrEqual(t, wave.WriteRatio, 1.01)
	}
}
