package scale

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/config"
	"restripe/internal/devtools/devcluster"
)

const idleWindow = 20 * time.Second

var (
	idleNodeCount = flag.Int("nodes", 200, "node processes of BenchmarkIdleNodes")
	basePort      = flag.Int("base-port", 15000, "first port of BenchmarkIdleNodes")
)

// BenchmarkIdleNodes measures the processes of an idle `restripe dev up --racks 33`. It needs ss, from iproute2.
func BenchmarkIdleNodes(b *testing.B) {
	directory := b.TempDir()
	binary, clusterDirectory := filepath.Join(directory, "restripe"), filepath.Join(directory, "cluster")
	runCommand(b, "go", "build", "-o", binary, "restripe/cmd/restripe")
	defer runCommand(b, binary, "dev", "down", "--dir", clusterDirectory)
	runCommand(b, binary, "dev", "up", "--detach", "--dir", clusterDirectory, "--racks", "33",
		"--nodes", fmt.Sprint(*idleNodeCount), "--base-port", fmt.Sprint(*basePort))
	manifest, err := devcluster.ReadManifest(clusterDirectory)
	require.NoError(b, err)

	// The connections of the start close after a minute without a call.
	time.Sleep(70 * time.Second)
	before := readProcessStates(b, manifest.Nodes)
	time.Sleep(idleWindow)
	after := readProcessStates(b, manifest.Nodes)
	samples := map[string][]float64{}
	for index, node := range manifest.Nodes {
		role := "storage"
		if slices.Contains(node.Roles, config.RoleMetadata) {
			role = "metadata"
		}
		for metric, value := range after[index].getRates(before[index]) {
			samples[role+"-"+metric] = append(samples[role+"-"+metric], value)
		}
	}
	for metric, values := range samples {
		var sum float64
		for _, value := range values {
			sum += value
		}
		reportMetric(b, sum/float64(len(values)), "mean-"+metric)
		reportMetric(b, slices.Max(values), "max-"+metric)
	}
}

func runCommand(b *testing.B, name string, arguments ...string) string {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(b, err, "%s", output)
	return string(output)
}

type processState struct {
	usage
	// sockets holds the counters of each TCP connection, by its two addresses.
	sockets map[string]socketCounters
}

// socketCounters counts both directions.
type socketCounters struct{ byteCount, dataSegmentCount int }

func (state processState) getRates(before processState) map[string]float64 {
	rates := map[string]float64{
		"MiB": state.residentMiB, "cpu-%": 100 * float64(state.cpuTime-before.cpuTime) / float64(idleWindow),
		"connections": float64(len(state.sockets)),
	}
	for addresses, counters := range state.sockets {
		rates["B/s"] += float64(counters.byteCount-before.sockets[addresses].byteCount) / idleWindow.Seconds()
		rates["segments/s"] += float64(counters.dataSegmentCount-before.sockets[addresses].dataSegmentCount) /
			idleWindow.Seconds()
	}
	return rates
}

func readProcessStates(b *testing.B, nodes []devcluster.Node) []processState {
	states, socketsByPID := make([]processState, len(nodes)), map[string]map[string]socketCounters{}
	for index, node := range nodes {
		states[index] = processState{readUsage(b, node.PID), map[string]socketCounters{}}
		socketsByPID[fmt.Sprint(node.PID)] = states[index].sockets
	}
	socketPattern := regexp.MustCompile(`(\S+\s+\S+)\s+users:.*?pid=(\d+),(.*)`)
	bytePattern := regexp.MustCompile(`bytes_(?:sent|received):(\d+)`)
	segmentPattern := regexp.MustCompile(`data_segs_\w+:(\d+)`)
	for _, match := range socketPattern.FindAllStringSubmatch(runCommand(b, "ss", "-tinpOH", "state", "established"),
		-1) {
		sumCounters := func(pattern *regexp.Regexp) (sum int) {
			for _, counter := range pattern.FindAllStringSubmatch(match[3], -1) {
				value, _ := strconv.Atoi(counter[1])
				sum += value
			}
			return sum
		}
		if sockets := socketsByPID[match[2]]; sockets != nil {
			sockets[strings.Join(strings.Fields(match[1]), " ")] = socketCounters{
				sumCounters(bytePattern), sumCounters(segmentPattern),
			}
		}
	}
	return states
}
