// Package simulation tests waves, faults and overload on simulated clusters. Every duration here is virtual, so
// the limits do not depend on the speed of the machine that runs the tests.
package simulation

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/devtools/simulation"
)

// maxByteRatio is the stated bound on the bytes of a wave, relative to the minimum.
const maxByteRatio = 1.05

var (
	executable string
	// runSemaphore bounds the memory of the simulated disks.
	runSemaphore = make(chan struct{}, 2)
)

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		// Every test skips itself in runSimulator, so the simulator is not built.
		os.Exit(m.Run())
	}
	exitCode, err := buildAndRunTests(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(exitCode)
}

func buildAndRunTests(m *testing.M) (exitCode int, err error) {
	directory, err := os.MkdirTemp("", "restripe-simulate")
	if err != nil {
		return 1, err
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "simulate")
	output, err := exec.Command("go", "build", "-tags", "simulation", "-ldflags=-checklinkname=0", "-o", executable,
		"restripe/bench/simulate").CombinedOutput()
	if err != nil {
		return 1, fmt.Errorf("build the simulator: %w\n%s", err, output)
	}
	return m.Run(), nil
}

// runSimulator applies the JSON objects in changes to the scenario or the script with name, runs it, and fills in
// report.
func runSimulator(t testing.TB, report interface{ WriteSummary(io.Writer) }, name string, changes ...string) {
	if testing.Short() {
		t.Skip("slow: runs the simulator")
	}
	runSemaphore <- struct{}{}
	defer func() { <-runSemaphore }()
	var errorOutput bytes.Buffer
	command := exec.CommandContext(t.Context(), executable, append([]string{"-json", name}, changes...)...)
	command.Env, command.Stderr = append(os.Environ(), "TMPDIR="+t.TempDir()), &errorOutput
	output, err := command.Output()
	require.NoError(t, err, errorOutput.String())
	require.NoError(t, json.Unmarshal(output, report))
	var summary strings.Builder
	report.WriteSummary(&summary)
	t.Log("\n" + summary.String())
}

// runScenario applies the JSON objects in changes to the scenario with name, and runs it. It checks that all work has
// ended, that every request got the right answer, and that no node without a fault counted as lost.
func runScenario(t testing.TB, name string, changes ...string) *simulation.Report {
	report := &simulation.Report{}
	runSimulator(t, report, name, changes...)
	assert.True(t, report.HasFinished, "the wave or a repair has not ended")
	assert.Empty(t, report.FalselyLostNodes)
	assert.Positive(t, report.Work.Gets.Count)
	for _, requests := range []simulation.RequestReport{
		report.Baseline.Gets, report.Baseline.Puts, report.Work.Gets, report.Work.Puts,
	} {
		assert.Zero(t, requests.RefusalCount+requests.WrongAnswerCount, requests.FirstError)
	}
	return report
}

func checkByteBound(t *testing.T, wave simulation.WaveReport) {
	for name, ratio := range map[string]float64{
		"network": wave.NetworkRatio, "wire": wave.WireRatio, "read": wave.ReadRatio, "written": wave.WriteRatio,
	} {
		assert.LessOrEqual(t, ratio, maxByteRatio, "%s bytes relative to the minimum", name)
	}
}

func TestOverloadEndsWithoutLostNodesOrRefusals(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"overstated-link", "crowded"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, name)
		})
	}
}

func TestByteBoundHoldsUnderLeaderKillsAndPauses(t *testing.T) {
	t.Parallel()
	checkByteBound(t, runScenario(t, "kills-and-pauses").Wave)
}

func TestNetworkBoundHoldsUnderRackLoss(t *testing.T) {
	t.Parallel()
	report := runScenario(t, "rack-loss-many-volumes")
	// Disk reads are 1.03 to 1.045, too near the bound for a random placement: the samples of a retirement and the
	// checksum pages weigh much in such small volumes. See journal/repair-start.md.
	assert.LessOrEqual(t, max(report.Wave.NetworkRatio, report.Wave.WireRatio), maxByteRatio)
	assert.Less(t, report.Work.Gets.P99Milliseconds, 50.0)
}

// The baseline outlasts the seals and the idle connections, so the wave and the repair find every volume ready and must
// dial.
func TestSplitAndRepairStartWithoutABurst(t *testing.T) {
	t.Parallel()
	report := runScenario(t, "cohort",
		`{"MachineCount": 16, "RackCount": 16, "MetadataServerCount": 3, "TabletCount": 1}`,
		`{"ChunkBytes": 524288, "VolumeBytes": 25165824, "LargeBytes": 1000000000, "SmallCount": 20, "GetsPerSecond": 2, "PutsPerSecond": 0.01}`,
		`{"BaselineSeconds": 95, "RepairDelaySeconds": 2, "Faults": [{"Kind": "cut-off", "Target": "rack", "Index": 15, "StartSeconds": 0.1}]}`)
	// Storage nodes dial connections of the control class only to probe each other.
	assert.Less(t, report.Work.Counters.Traffic[qos.ClassControl].ConnectionCount, int64(150))
	assert.Less(t, report.Peaks.Metadata.HandshakeCount, 150.0)
	assert.Less(t, report.Peaks.Storage.HandshakeCount, 42.0)
}

func TestCappedSplitSendsFewPackets(t *testing.T) {
	t.Parallel()
	report := runScenario(t, "split")
	checkByteBound(t, report.Wave)
	// The count includes handshakes, which weigh more in this short wave than in a real one.
	assert.Less(t, report.Background.PacketsPerMiB, 70.0)
	assert.Less(t, report.Work.Gets.P99Milliseconds, 50.0)
}

// With a cap for each node, the busiest machine uses about 55% of its sum.
func TestNodesShareTheCapOfTheirMachine(t *testing.T) {
	t.Parallel()
	report := runScenario(t, "shared-links",
		`{"SmallCount": 10, "GetsPerSecond": 2, "PutsPerSecond": 0, "LargeBytes": 600000000}`)
	checkByteBound(t, report.Wave)
	assert.LessOrEqual(t, report.Links.PeakShare, 1.0)
	assert.Greater(t, report.Links.BusiestShare, 0.7)
	assert.Greater(t, report.Wave.Seconds, report.Wave.MinSeconds)
	assert.Greater(t, report.Wave.MinSeconds, 0.5*report.Wave.Seconds)
	assert.InEpsilon(t, report.Wave.Seconds, report.Wave.PlannedSeconds, 0.25)
}

// The first drain measures the disks, which are far slower than the caps.
func TestDryRunsFollowTheMeasuredDisks(t *testing.T) {
	t.Parallel()
	report := runScenario(t, "hard-disk-split", `{"MachineCount": 18, "RackCount": 18, "MetadataServerCount": 3,
		"TabletCount": 1, "SmallCount": 10, "GetsPerSecond": 1, "PutsPerSecond": 0, "LargeBytes": 300000000,
		"ChunkBytes": 262144, "VolumeBytes": 12582912, "DrainCount": 2,
		"Disk": {"BytesPerSecond": 1e6, "IsRotational": false}}`)
	assert.InEpsilon(t, report.Drains[1].Seconds, report.Drains[1].PlannedSeconds, 0.25)
	assert.InEpsilon(t, report.Wave.Seconds, report.Wave.PlannedSeconds, 0.25)
}

func TestWindowThatClosesDuringBuildsStopsThemAndRepeatsNoBytes(t *testing.T) {
	t.Parallel()
	report := runScenario(t, "split",
		`{"SmallCount": 10, "GetsPerSecond": 1, "PutsPerSecond": 0, "LargeBytes": 200000000,
		"MachineCount": 16, "RackCount": 16, "NodesPerMachine": 1, "MetadataServerCount": 3, "TabletCount": 1,
		"WindowClosesAfterSeconds": 4}`)
	checkByteBound(t, report.Wave)
	assert.Greater(t, report.Window.BytesBeforeClosing, report.Wave.Minimum.NetworkBytes/20)
	// The connections that the builds have opened are closed when they are idle.
	assert.Less(t, report.Window.BytesWhileClosed, report.Wave.Minimum.NetworkBytes/1000)
	assert.Greater(t, report.Wave.Seconds, 64.0)
}

func TestSharedCapHoldsThroughAPartitionAndAChangeOfLeader(t *testing.T) {
	t.Parallel()
	report := runScenario(t, "shared-links", `{"SmallCount": 10, "GetsPerSecond": 2, "PutsPerSecond": 0, "Faults": [
		{"Kind": "cut-off", "Target": "rack", "Index": 9, "StartSeconds": 3, "DurationSeconds": 3},
		{"Kind": "pause", "Target": "storage-node", "Index": 0, "StartSeconds": 4, "DurationSeconds": 4},
		{"Kind": "kill", "Target": "leader", "Index": 0, "StartSeconds": 5, "DurationSeconds": 3}]}`)
	assert.LessOrEqual(t, report.Links.PeakShare, 1.0)
}

func TestHardDisksTransferLongRuns(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"hard-disk-split", "hard-disk-repair"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Such a short run is mostly its start and its tail. BenchmarkScenarios has the full size.
			assert.Greater(t, runScenario(t, name, `{"LargeBytes": 1500000000}`).Background.DiskMBPerSecond, 20.0)
		})
	}
}

// At 15 KB/s one batch takes over 6 minutes, as a full batch does at the lowest pace of a 1 Gbit/s link.
func TestSlowRepairOutlastsTheProgressTimeout(t *testing.T) {
	t.Parallel()
	report := runScenario(t, "hard-disk-repair",
		`{"MachineCount": 16, "RackCount": 16, "MetadataServerCount": 3, "TabletCount": 1}`,
		`{"NodeLinkBytesPerSecond": 50000, "LargeBytes": 20000000, "SmallCount": 2, "GetsPerSecond": 0.1, "PutsPerSecond": 0.0001, "TimeoutSeconds": 900}`)
	assert.Greater(t, report.Work.Seconds, 360.0, "the killed node holds no full batch")
}

// BenchmarkScenarios reports virtual figures. The largest scenario needs 20 GiB of memory.
func BenchmarkScenarios(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(simulation.ListScenarios())) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				report := runScenario(b, name)
				b.ReportMetric(report.Work.Seconds, "virtual-s")
				b.ReportMetric(report.Work.Gets.P99Milliseconds, "get-p99-ms")
				b.ReportMetric(100*report.Work.ProcessorFraction, "processor-%")
				b.ReportMetric(report.Wave.NetworkRatio, "network/minimum")
				b.ReportMetric(report.Background.PacketsPerMiB, "packets/MiB")
				b.ReportMetric(report.Background.DiskMBPerSecond, "MB/s/disk")
			}
		})
	}
}
