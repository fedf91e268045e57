package test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"restripe/internal/erasure"
)

var storageRatios = map[string]float64{"6+3": 1.5, "12+3": 1.25}

func TestStorageOverheadOfLargeObjects(t *testing.T) {
	sizes := slices.Repeat([]int64{4 * mebibyte, 4 * mebibyte, 4*mebibyte + 1, 5*mebibyte + 123, 12*mebibyte + 1, 25 * mebibyte}, 2)
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) { checkStorageOverhead(t, basis, sizes, 0.03, false) })
}

// The tolerance is that of 1.35 times the size at 12+3.
func TestStorageOverheadOfSmallObjects(t *testing.T) {
	sizes := slices.Repeat([]int64{4 * kibibyte, 4*kibibyte + 1, 20 * kibibyte, 64 * kibibyte, 130 * kibibyte, 512 * kibibyte, 512 * kibibyte, mebibyte}, 48)
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) { checkStorageOverhead(t, basis, sizes, 0.08, true) })
}

// checkStorageOverhead writes sizes in each profile, packs them if shouldPack is set, and converts them to the other profile.
func checkStorageOverhead(t *testing.T, basis erasure.Basis, sizes []int64, tolerance float64, shouldPack bool) {
	cluster := startCluster(t, "--parity-basis", string(basis), "--tablets", "2")
	nodes := cluster.readManifest().Nodes
	var logicalBytes, allocatedBytes int64
	measureStorage := func(profile string) {
		allocatedBytes = sumAllocatedBytes(listShardFiles(t, nodes...))
		status := cluster.getStatus()
		t.Logf("%s: %d logical bytes, %d allocated, %d in status", profile, logicalBytes, allocatedBytes, status.StoredBytes)
		assert.InEpsilon(t, storageRatios[profile], float64(allocatedBytes)/float64(logicalBytes), tolerance, "allocated bytes in %s", profile)
		assert.InEpsilon(t, storageRatios[profile], float64(status.StoredBytes)/float64(logicalBytes), tolerance, "stored_bytes in %s", profile)
		assert.InEpsilon(t, allocatedBytes, status.StoredBytes, 0.03, "stored_bytes against allocated bytes in %s", profile)
		assert.Equal(t, logicalBytes, status.LogicalBytes)
		assert.Equal(t, logicalBytes, status.LogicalBytesByProfile[profile])
	}
	for _, step := range []struct{ writeProfile, targetProfile string }{{"6+3", "12+3"}, {"12+3", "6+3"}} {
		previousAllocatedBytes := allocatedBytes
		writtenBytes := sumSizes(cluster.putObjects(step.writeProfile+"/", sizes))
		logicalBytes += writtenBytes
		if shouldPack {
			cluster.runAdminCommand("gc", "--wait")
		}
		measureStorage(step.writeProfile)
		assert.InEpsilon(t, storageRatios[step.writeProfile], float64(allocatedBytes-previousAllocatedBytes)/float64(writtenBytes), tolerance,
			"bytes allocated by direct writes in %s", step.writeProfile)
		cluster.convertAndWait(step.targetProfile)
		measureStorage(step.targetProfile)
	}
}
