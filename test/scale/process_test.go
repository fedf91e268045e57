// Package scale measures the metadata of a large cluster on one machine, with real nodes and synthetic records. Each
// metadata server is a process. The storage nodes of a rack share one, and have in-memory disks.
// Each scenario is a benchmark, and a test at a small size.
package scale

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/config"
	"restripe/internal/server"
	"restripe/internal/storage/shardstore/memfs"
)

// childVariable makes the test binary run the nodes that its standard input describes.
const childVariable = "RESTRIPE_SCALE_CHILD"

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	if os.Getenv(childVariable) == "" {
		os.Exit(m.Run())
	}
	exitOnError(runNodes(os.Stdin))
}

func exitOnError(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runNodes(input io.Reader) error {
	var nodes []config.Server
	requests, log := json.NewDecoder(input), &leadershipLog{}
	if err := requests.Decode(&nodes); err != nil {
		return err
	}
	slog.SetDefault(slog.New(log))
	go func() { exitOnError(serveCounters(requests, os.Stdout, log)) }()
	server.TuneGarbageCollector()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	servers, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		fileSystems := server.FileSystems{Metadata: vfs.NewMem(), Shards: memfs.New()}
		if os.Getenv(deduplicationVariable) != "" {
			fileSystems.Shards = &deduplicatingDisk{}
		}
		if slices.Contains(node.Roles, config.RoleMetadata) {
			fileSystems.Metadata = vfs.Default
		}
		servers.Go(func() error { return server.RunOnFileSystems(ctx, node, fileSystems) })
	}
	return servers.Wait()
}

// process runs nodes on coreCount cores.
type process struct {
	tb         testing.TB
	nodes      []config.Server
	coreCount  int
	command    *exec.Cmd
	requests   *json.Encoder
	responses  *json.Decoder
	isStopping atomic.Bool
	// supervisor fails tb if command exits before killNodes or terminateNodes.
	supervisor sync.WaitGroup
}

// startProcess runs nodes until the end of tb.
func startProcess(tb testing.TB, coreCount int, nodes ...config.Server) *process {
	started := &process{tb: tb, nodes: nodes, coreCount: coreCount}
	started.startNodes()
	tb.Cleanup(started.killNodes)
	return started
}

func (p *process) startNodes() {
	p.command = exec.Command(os.Args[0])
	p.command.Env = append(os.Environ(), childVariable+"=1", fmt.Sprint("GOMAXPROCS=", p.coreCount))
	p.command.Stderr = os.Stderr
	input, err := p.command.StdinPipe()
	require.NoError(p.tb, err)
	output, err := p.command.StdoutPipe()
	require.NoError(p.tb, err)
	p.requests, p.responses = json.NewEncoder(input), json.NewDecoder(output)
	p.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(p.tb, p.command.Start())
	require.NoError(p.tb, p.requests.Encode(p.nodes))
	p.isStopping.Store(false)
	p.supervisor.Go(func() {
		_ = p.command.Wait() // ProcessState has the result.
		if !p.isStopping.Load() {
			p.tb.Errorf("process %d of node %s exited unexpectedly: %s", p.command.Process.Pid, p.nodes[0].Name,
				p.command.ProcessState)
		}
	})
}

func (p *process) killNodes() {
	p.isStopping.Store(true)
	_ = p.command.Process.Kill()
	p.supervisor.Wait()
}

func (p *process) terminateNodes() {
	p.isStopping.Store(true)
	p.sendSignal(syscall.SIGTERM)
}

func (p *process) waitForSuccessfulExit() {
	p.supervisor.Wait()
	require.True(p.tb, p.command.ProcessState.Success(), "node %s: %s", p.nodes[0].Name, p.command.ProcessState)
}

func (p *process) sendSignal(sent syscall.Signal) {
	require.NoError(p.tb, p.command.Process.Signal(sent))
}

func (p *process) readUsage() usage { return readUsage(p.tb, p.command.Process.Pid) }

// usage is what a process has used since its start, and holds now.
type usage struct {
	cpuTime                      time.Duration
	residentMiB, peakResidentMiB float64
}

func readUsage(tb testing.TB, pid int) usage {
	const clockTick = 10 * time.Millisecond
	readFile := func(name string) string {
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
		require.NoError(tb, err)
		return string(content)
	}
	parseNumber := func(text string) int64 {
		value, err := strconv.ParseInt(text, 10, 64)
		require.NoError(tb, err)
		return value
	}
	statFields, labeled := strings.Fields(readFile("stat")), readFile("status")
	getValue := func(label string) int64 {
		match := regexp.MustCompile(label + `:\s+(\d+)`).FindStringSubmatch(labeled)
		require.NotNil(tb, match, "the status of process %d lacks %s:\n%s", pid, label, labeled)
		return parseNumber(match[1])
	}
	return usage{
		// The fields are utime and stime.
		cpuTime:     time.Duration(parseNumber(statFields[13])+parseNumber(statFields[14])) * clockTick,
		residentMiB: float64(getValue("VmRSS")) / 1024, peakResidentMiB: float64(getValue("VmHWM")) / 1024,
	}
}
