package simulation

import (
	"fmt"
	"testing"

	"restripe/internal/base/knownbug"
)

// Every volume is being built when 3 of 21 nodes are cut off. The excess depends on the random placement, and the
// bound must hold for every time of the fault.
func TestByteBoundHoldsWhenARackLossInterruptsEveryVolume(t *testing.T) {
	t.Parallel()
	var violation error
	for startSeconds := 4; startSeconds > 0 && violation == nil; startSeconds-- {
		wave := runScenario(t, "rack-loss", `{"MachineCount": 21, "RackCount": 7, "MetadataServerCount": 3, "TabletCount": 1, "RepairDelaySeconds": 2}`,
			`{"ChunkBytes": 1048576, "LargeBytes": 100000000, "SmallCount": 10, "GetsPerSecond": 2, "PutsPerSecond": 0}`,
			fmt.Sprintf(`{"Faults": [{"Kind": "cut-off", "Target": "rack", "Index": 6, "StartSeconds": %d}]}`, startSeconds)).Wave
		violation = knownbug.CheckMaximum("the bytes relative to the minimum", max(wave.WireRatio, wave.ReadRatio, wave.WriteRatio), maxByteRatio)
	}
	knownbug.ExpectFailure(t, "K33", violation)
}
