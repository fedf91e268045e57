package scale

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet"
)

// The keys of counters.
const (
	cpuCounter        = "cpu-ms"
	allocationCounter = "allocations"
	allocatedCounter  = "allocated-KiB"
	collectionCounter = "collections"
	// messageCounter counts write system calls. Each sends one batch of messages, or appends one batch to a log.
	messageCounter  = "messages"
	electionCounter = "elections"
	handoverCounter = "handovers"
	// balanceCounter counts the handovers that even out the leaders, as they do once after the start.
	balanceCounter = "balancing-handovers"
)

// counters holds what a process has used since its start.
type counters map[string]float64

func (sum counters) addCounters(added counters, factor float64) {
	for name, value := range added {
		sum[name] += factor * value
	}
}

// counterRequest asks a child process for its counters, and ends its CPU profile.
type counterRequest struct {
	// ProfilePath receives a new CPU profile, unless it is empty.
	ProfilePath string
	// CountsWorkers asks for countWorkerStates instead, and leaves the profile running.
	CountsWorkers bool
}

// leadershipLog is a log handler that counts changes of leader.
type leadershipLog struct{ electionCount, handoverCount, balanceCount atomic.Int64 }

func (*leadershipLog) Enabled(_ context.Context, level slog.Level) bool {
	return level == slog.LevelInfo
}
func (log *leadershipLog) WithAttrs([]slog.Attr) slog.Handler { return log }
func (log *leadershipLog) WithGroup(string) slog.Handler      { return log }

func (log *leadershipLog) Handle(_ context.Context, record slog.Record) error {
	switch record.Message {
	case "became the leader of a tablet":
		log.electionCount.Add(1)
	case "handing over the leadership of a tablet":
		log.handoverCount.Add(1)
		for attribute := range record.Attrs {
			if attribute.Value.Any() == tablet.CauseBalance {
				log.balanceCount.Add(1)
			}
		}
	}
	return nil
}

// serveCounters answers each counterRequest of the parent process.
func serveCounters(requests *json.Decoder, output io.Writer, log *leadershipLog) error {
	for requests.More() {
		var request counterRequest
		if err := requests.Decode(&request); err != nil {
			return err
		}
		values, err := answerRequest(request, log)
		if err != nil {
			return err
		}
		if err := json.NewEncoder(output).Encode(values); err != nil {
			return err
		}
	}
	return nil
}

func answerRequest(request counterRequest, log *leadershipLog) (counters, error) {
	if request.CountsWorkers {
		return countWorkerStates()
	}
	if err := restartProfile(request.ProfilePath); err != nil {
		return nil, err
	}
	return readOwnCounters(log)
}

// workerStates has the function by which each state of a converter's worker is recognized. The first match counts.
var workerStates = [][2]string{
	{"(*turnQueue).waitForTurn", "budget"}, {"(*fanOutPacer).waitForTurn", "pacer"}, {"(*buildRamp).waitForTurn", "ramp"},
	{"internal/tablet.", "commit"}, {"(*volumeBuild).", "builders"}, {"", "other-calls"},
}

// countWorkerStates returns the number of the process's workers in each of workerStates.
func countWorkerStates() (counters, error) {
	var profile strings.Builder
	if err := pprof.Lookup("goroutine").WriteTo(&profile, 1); err != nil {
		return nil, err
	}
	counts := counters{}
	_, stacks, _ := strings.Cut(profile.String(), "\n")
	for stack := range strings.SplitSeq(stacks, "\n\n") {
		if !strings.Contains(stack, "(*Converter).runWorker") {
			continue
		}
		var goroutineCount float64
		if _, err := fmt.Sscan(stack, &goroutineCount); err != nil {
			return nil, err
		}
		index := slices.IndexFunc(workerStates, func(state [2]string) bool { return strings.Contains(stack, state[0]) })
		counts[workerStates[index][1]] += goroutineCount
	}
	return counts, nil
}

// restartProfile leaves closing the previous file to the garbage collector.
func restartProfile(path string) error {
	pprof.StopCPUProfile()
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(file)
}

func readOwnCounters(log *leadershipLog) (counters, error) {
	var resources syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &resources); err != nil {
		return nil, err
	}
	content, err := os.ReadFile("/proc/self/io")
	if err != nil {
		return nil, err
	}
	var ignored, writeCount int64
	_, err = fmt.Sscanf(string(content), "rchar: %d\nwchar: %d\nsyscr: %d\nsyscw: %d", &ignored, &ignored,
		&ignored, &writeCount)
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:objects"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	return counters{
		cpuCounter:        float64(resources.Utime.Nano()+resources.Stime.Nano()) / float64(time.Millisecond),
		allocationCounter: float64(samples[0].Value.Uint64()),
		allocatedCounter:  float64(samples[1].Value.Uint64()) / 1024,
		collectionCounter: float64(samples[2].Value.Uint64()),
		messageCounter:    float64(writeCount),
		electionCounter:   float64(log.electionCount.Load()),
		handoverCounter:   float64(log.handoverCount.Load()),
		balanceCounter:    float64(log.balanceCount.Load()),
	}, err
}

func (p *process) readCounters(request counterRequest) (values counters) {
	require.NoError(p.tb, p.requests.Encode(request))
	require.NoError(p.tb, p.responses.Decode(&values))
	return values
}
