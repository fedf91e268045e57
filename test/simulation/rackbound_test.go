package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Every volume is being built when 1 of 33 racks is cut off, and the repair interrupts the batches that still run.
func TestByteBoundHoldsThroughTheLossOfThreePercentOfTheNodes(t *testing.T) {
	t.Parallel()
	wave := runScenario(t, "rack-loss",
		`{"LargeBytes": 700000000, "SmallCount": 10, "GetsPerSecond": 2, "PutsPerSecond": 0}`,
		`{"RepairDelaySeconds": 2}`,
		`{"Faults": [{"Kind": "cut-off", "Target": "rack", "Index": 32, "StartSeconds": 5}]}`).Wave
	getStatedBound := func(minimumBytes int64) float64 {
		const bytesPerVolume = 256 << 10
		return maxByteRatio + float64(wave.VolumeCount*bytesPerVolume)/float64(minimumBytes)
	}
	assert.LessOrEqual(t, max(wave.NetworkRatio, wave.WireRatio), getStatedBound(wave.Minimum.NetworkBytes))
	assert.LessOrEqual(t, wave.ReadRatio, getStatedBound(wave.Minimum.DiskReadBytes))
	// No target gets a batch twice, so the writes have nothing but their checksums above the minimum.
	assert.LessOrEqual(t, wave.WriteRatio, 1.01)
}

// Every volume of a small wave is being built when 3 of 21 nodes are cut off. docs/reference/guarantees.md states these
// bounds.
func TestByteBoundHoldsWhenARackLossInterruptsEveryVolume(t *testing.T) {
	t.Parallel()
	for startSeconds := 4; startSeconds > 0; startSeconds-- {
		fault := fmt.Sprintf(`{"Kind": "cut-off", "Target": "rack", "Index": 6, "StartSeconds": %d}`, startSeconds)
		wave := runScenario(t, "rack-loss",
			`{"MachineCount": 21, "RackCount": 7, "MetadataServerCount": 3, "TabletCount": 1, "RepairDelaySeconds": 2}`,
			`{"ChunkBytes": 1048576, "LargeBytes": 100000000, "SmallCount": 10, "GetsPerSecond": 2, "PutsPerSecond": 0}`,
			`{"Faults": [`+fault+`]}`).Wave
		assert.LessOrEqual(t, wave.WireRatio, 1.3)
		// Each of the lost builders can have read 3 batches, which are a sixth of this wave.
		assert.LessOrEqual(t, wave.ReadRatio, 1.55)
		assert.LessOrEqual(t, wave.WriteRatio, maxByteRatio)
	}
}
