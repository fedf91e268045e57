package display

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
)

func TestPlannedDurationHasNoFigureWithoutTransfers(t *testing.T) {
	require.Contains(t, describePlannedDuration(&admin.ConversionReport{}), "not estimated")
	require.Contains(t, describePlannedDuration(&admin.ConversionReport{DurationSeconds: 40}), "about 40")
}
