package test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/base/knownbug"
)

// The batches in flight need about 10 s at a cap of 250 KB/s, and over a minute at a tenth of that.
func TestPauseUnderALowCapEndsWithinItsDefaultTimeout(t *testing.T) {
	cluster := startCluster(t, "--profile", "12+3", "--chunk-size", "64KiB", "--tablets", "1", "--conversion-cap", "0.02%")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{6 * mebibyte}, 20))
	cluster.startSplit()
	cluster.runAdminCommand("settings", "--conversion-cap", "0.002%")
	var violation error
	if _, stderr, err := captureOutput(cluster.newAdminCommand("convert", "pause")); err != nil {
		require.Contains(t, stderr, "timeout after 30s")
		violation = errors.New(stderr)
	}
	require.Equal(t, admin.ConversionPaused, cluster.getConversion().State)
	cluster.verifyObjects(objects)
	knownbug.ExpectFailure(t, "K41", violation)
}
