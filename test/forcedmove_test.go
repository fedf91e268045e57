package test

import (
	"slices"
	"testing"

	"restripe/internal/base/knownbug"
)

// A rack of 3 nodes may hold 3 chunks of a 3+3 stripe, but only one of a 4+1 stripe.
func TestDroppingParityOnSixRacksStaysWithinBound(t *testing.T) {
	cluster := startCluster(t, "--tablets", "1", "--profile", "3+3", "--chunk-size", "256KiB", "--volume-size", "6MiB")
	objects := cluster.putObjects("rows/", slices.Repeat([]int64{3 * mebibyte}, 24))
	plan := cluster.runConversion("4+1", "--dry-run")
	report := cluster.convertAndWait("4+1")
	cluster.verifyObjects(objects)
	t.Logf("%d volumes, %d bytes of forced moves; measured %+v, minimum %+v", plan.RemainingVolumeCount, plan.ForcedMoveBytes, report.Measured, report.Minimum)
	maxBytes := int64(costBoundFactor*float64(report.Minimum.DiskWriteBytes)) + int64(plan.RemainingVolumeCount)*volumeOverheadBytes
	knownbug.ExpectFailure(t, "K34", knownbug.CheckMaximum("disk_write_bytes", report.Measured.DiskWriteBytes, maxBytes))
}
