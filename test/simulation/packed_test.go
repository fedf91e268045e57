package simulation

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"restripe/internal/base/qos"
)

// The reads fill half of the gateway's link. A hedge of a packed object fetches 12 times its size, so hedges that
// follow from mere lateness would fill the rest, and make every read late.
func TestHedgesOfPackedReadsDoNotFeedThemselves(t *testing.T) {
	t.Parallel()
	const objectBytes = 512 << 10
	report := runScenario(t, "split",
		`{"TargetProfile": "12+3", "ChunkBytes": 1048576, "TabletCount": 1, "PacksDataSet": true}`,
		`{"LargeBytes": 0, "SmallCount": 200, "SmallSizes": "512KiB", "GetsPerSecond": 120, "PutsPerSecond": 0}`)
	sentBytes := report.Baseline.Counters.Traffic[qos.ClassClient].ByteCount
	assert.Less(t, float64(sentBytes)/float64(report.Baseline.Gets.Count*objectBytes), 1.1)
	assert.Less(t, report.Baseline.Gets.P99Milliseconds, 150.0)
}
