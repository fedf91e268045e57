package simulation

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/waveadmin"
	"restripe/internal/devtools/simulation"
)

// These four reviews have every kind of event of the whole year, which `simulate year` runs.
func TestAdviceRetunesCohortsThroughAYear(t *testing.T) {
	t.Parallel()
	report := &simulation.YearReport{}
	runSimulator(t, report, "year", `{"Months": [0, 2, 7, 10], "InitialRowCount": 96}`)
	var months []string
	for _, month := range report.Months {
		months = append(months, strings.Join(append(month.Policies, month.Events...), ", "))
		assert.GreaterOrEqual(t, month.MinNines, 12.0)
	}
	require.Equal(t, []string{
		"aging 12+3, old 6+3",
		"aging 12+3, old 12+4, fourth parity slot",
		"aging 12+4, new 12+3, old 12+4, a disk of old fails",
		"aging 12+4, new 12+3, old retires",
	}, months)
	assert.Positive(t, report.WindowWaitCount)
	assert.Zero(t, report.BytesOutsideWindow)
	assert.Positive(t, report.RepairNetworkBytes)
	assert.Less(t, report.GetMeanOverhead(), 1.4)
	require.Len(t, report.Waves, 4)
	assert.Equal(t, waveadmin.ConversionFinished, report.Waves[0].State)
	_, minimum, _ := report.SumWaves()
	assert.Less(t, float64(report.ConversionNetworkBytes), maxByteRatio*float64(minimum.NetworkBytes))
}
