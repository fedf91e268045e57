package test

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
)

func TestBenchListsAndChecksManyBuckets(t *testing.T) {
	cluster := startCluster(t)
	newBenchCommand := func(arguments ...string) *exec.Cmd {
		dataSet := []string{"--cluster", cluster.directory, "--buckets", "8", "--count", "80", "--size", "1KiB-4KiB"}
		return newCommand(t, nil, executable, slices.Concat([]string{"bench"}, arguments, dataSet)...)
	}
	requireSuccess(t, newBenchCommand("load"))
	requireSuccess(t, newBenchCommand("delete", "--deleted", "30%"))
	output := requireSuccess(t, newBenchCommand(
		"run", "--deleted", "30%", "--mix", "get,list:2,put:2,delete", "--rate", "200", "--requests", "200", "--json"))
	report, counts := decodeJSON[workload.BenchmarkReport](t, output), map[string]int64{}
	for _, row := range report.Measurements {
		if row.SizeClass == workload.AllClasses {
			counts[row.Operation] = row.Count
		}
	}
	require.Positive(t, min(counts["get"], counts["list"], counts["put"], counts["delete"]))
	require.EqualValues(t, 200, counts["get"]+counts["list"]+counts["put"]+counts["delete"])
	requireSuccess(t, newBenchCommand("verify", "--deleted", "30%"))

	requireSuccess(t, newBenchCommand("load"))
	_, stderr, err := captureOutput(newBenchCommand("run", "--deleted", "30%", "--mix", "list", "--requests", "100"))
	require.Error(t, err)
	require.Contains(t, stderr, "wrong answers; the first: list")
}
