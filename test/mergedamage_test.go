package test

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore"
)

// narrowOnlyLossPattern selects two data shards of each 6+3 stripe, whose loss is fatal as 12+3.
var narrowOnlyLossPattern = regexp.MustCompile(`-d(00|01|06|07)`)

// putSealedObject stores one object in new volumes, and returns it with their files of narrowOnlyLossPattern.
func (cluster *testCluster) putSealedObject(keyPrefix string) (objects []workload.Object, paths []string) {
	earlierPaths := map[string]bool{}
	for _, file := range listShardFiles(cluster.t, cluster.readManifest().Nodes...) {
		earlierPaths[file.path] = true
	}
	objects = cluster.putObjects(keyPrefix, []int64{48 * mebibyte})
	// The seal and its audit precede the damage, so only the merge can find it.
	cluster.runAdminCommand("gc", "--wait", "--no-pack")
	for _, file := range selectDataShards(listShardFiles(cluster.t, cluster.readManifest().Nodes...)) {
		if !earlierPaths[file.path] && narrowOnlyLossPattern.MatchString(filepath.Base(file.path)) {
			paths = append(paths, file.path)
		}
	}
	require.GreaterOrEqual(cluster.t, len(paths), 4)
	return objects, paths
}

// overwriteFile fills the part of a file between two fractions of its size with value.
func overwriteFile(t *testing.T, path string, startFraction, endFraction float64, value byte) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	start, end := int(startFraction*float64(len(content))), int(endFraction*float64(len(content)))
	copy(content[start:], bytes.Repeat([]byte{value}, end-start))
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestMergeRepairsUnnoticedDamageFirst(t *testing.T) {
	damages := map[string]func(t *testing.T, path string){
		"zeroed":      func(t *testing.T, path string) { overwriteFile(t, path, 0, 1, 0) },
		"start":       func(t *testing.T, path string) { overwriteFile(t, path, 0, 0.01, 0xa5) },
		"middle":      func(t *testing.T, path string) { overwriteFile(t, path, 0.25, 0.75, 0xa5) },
		"second half": func(t *testing.T, path string) { overwriteFile(t, path, 0.5, 1, 0) },
		"truncated":   func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 100)) },
		// The samples find one shard. Only the scrub that follows can find the bad blocks of the three others.
		"bad blocks": func(t *testing.T, path string) {
			if strings.Contains(filepath.Base(path), "-d00") {
				overwriteFile(t, path, 0, 1, 0)
			} else {
				flipByte(t, path, shardstore.GetBlockOffset(7))
			}
		},
	}
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startCluster(t, "--parity-basis", string(basis), "--tablets", "1", "--repair-delay", "1h", "--conversion-cap", "100%")
		objects, paths := map[string][]workload.Object{}, map[string][]string{}
		for name := range damages {
			objects[name], paths[name] = cluster.putSealedObject(name + "/")
		}
		for name, damage := range damages {
			for _, path := range paths[name] {
				damage(t, path)
			}
		}
		report := cluster.convertAndWait("12+3")
		cluster.killDataNodes()
		for _, name := range slices.Sorted(maps.Keys(objects)) {
			if err := cluster.client.VerifyObjects(t.Context(), objects[name]); err != nil {
				t.Errorf("after the damage %q: %v", name, err)
			}
		}
		require.Positive(t, report.Repair.DiskWriteBytes)
		require.Positive(t, report.Scrub.DiskReadBytes)
	})
}

func TestVerifiedMergeRepairsFourBadBlocksInOneRow(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startCluster(t, "--parity-basis", string(basis), "--tablets", "1", "--repair-delay", "1h", "--nodes", "15", "--racks", "5")
		objects, paths := cluster.putSealedObject("objects/")
		// A scrub that precedes the wave does not count.
		cluster.runAdminCommand("scrub", "--wait")
		for _, path := range paths {
			flipByte(t, path, shardstore.GetBlockOffset(7))
		}
		require.Zero(t, cluster.runConversion("12+3", "--dry-run").Scrub)
		require.Equal(t, sumSizes(objects)*3/2, cluster.runConversion("12+3", "--dry-run", "--verify").Scrub.DiskReadBytes)
		// Every volume has a slot on each node, so none can be scrubbed or merged before the restart of the cluster.
		cluster.killFullestNodes(1)
		volumeCount := int64(cluster.runConversion("12+3", "--verify").RemainingVolumeCount)
		requireSuccess(t, cluster.newDevCommand("down"))
		requireSuccess(t, cluster.newUpCommand("--detach"))
		waitUntil(t, "the merge finishes", func() bool { return cluster.getConversion().State == admin.ConversionFinished })
		report := cluster.getConversion()
		require.GreaterOrEqual(t, report.Scrub.DiskReadBytes, sumSizes(objects))
		require.LessOrEqual(t, report.Measured.DiskReadBytes, report.Minimum.DiskReadBytes*105/100+volumeCount*volumeOverheadBytes)
		cluster.waitUntilHealthy()
		cluster.killDataNodes()
		cluster.verifyObjects(objects)
	})
}
