package display

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/waveadmin"
)

func TestPlannedDurationHasNoFigureWithoutTransfers(t *testing.T) {
	require.Contains(t, describePlannedDuration(&waveadmin.ConversionReport{}), "not estimated")
	require.Contains(t, describePlannedDuration(&waveadmin.ConversionReport{DurationSeconds: 40}), "about 40")
}
