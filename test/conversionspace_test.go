package test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
)

func TestSplitThatDoesNotFitLeavesSpaceForClients(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startCluster(t, "--parity-basis", string(basis), "--profile", "12+3", "--nodes", "15", "--racks", "5",
			"--node-capacity", "48MiB", "--volume-size", "12MiB", "--conversion-cap", "100%")
		objects := cluster.putObjects("fits/", slices.Repeat([]int64{3 * mebibyte}, 20))
		require.Empty(t, cluster.runConversion("6+3", "--dry-run").SpaceShortfalls)
		// With 420 MiB each node has about 7 MiB free, and the split needs as much.
		objects = append(objects, cluster.putObjects("objects/", slices.Repeat([]int64{3 * mebibyte}, 120))...)

		stdout, stderr, err := captureOutput(cluster.newAdminCommand("convert", "--to", "6+3", "--all", "--dry-run"))
		assert.Error(t, err)
		assert.Regexp(t, `not enough free space: the conversion does not fit by [\d.]+ MiB`, stderr)
		assert.Regexp(t, `node n\d+: .* needed, .* available, .* kept for clients; add or free`, stdout)
		stdout, _, _ = captureOutput(cluster.newAdminCommand("convert", "--to", "6+3", "--all", "--dry-run", "--json"))
		shortfalls := decodeJSON[admin.ConversionReport](t, stdout).SpaceShortfalls
		assert.NotEmpty(t, shortfalls)
		for _, shortfall := range shortfalls {
			assert.Greater(t, shortfall.RequiredBytes, shortfall.AvailableBytes, shortfall.Node)
		}

		_, stderr, err = captureOutput(cluster.newAdminCommand("convert", "--to", "6+3", "--all", "--wait"))
		require.Error(t, err)
		require.Regexp(t, `volume \S+: no space: node n\d+`, stderr)
		objects = append(objects, cluster.putObjects("added/", slices.Repeat([]int64{3 * mebibyte}, 8))...)
		cluster.verifyObjects(objects)
	})
}

func TestFullClusterCanBeMerged(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startCluster(t, "--parity-basis", string(basis), "--nodes", "15", "--racks", "5",
			"--node-capacity", "48MiB", "--volume-size", "12MiB", "--conversion-cap", "100%")
		var objects []workload.Object
		for {
			added := workload.NewObjects(fmt.Sprint(len(objects), "/"), []int64{3 * mebibyte})
			if err := cluster.client.PutObjects(t.Context(), added); err != nil {
				require.ErrorContains(t, err, "free space")
				break
			}
			objects = append(objects, added...)
		}
		require.Empty(t, cluster.runConversion("12+3", "--dry-run").SpaceShortfalls)
		cluster.convertAndWait("12+3")
		cluster.verifyObjects(objects)
	})
}
