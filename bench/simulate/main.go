//go:build simulation

// Command simulate runs one scenario of a simulated cluster in virtual time. See docs/benchmark.md.
//
//	go run -tags simulation -ldflags=-checklinkname=0 ./bench/simulate [FLAGS] SCENARIO [JSON]
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"

	"restripe/internal/devtools/simulation"
)

// processorCount is fixed, because metadata servers and gateways size their limits by it.
const processorCount = 4

var (
	isJSON      = flag.Bool("json", false, "print the whole report as JSON")
	isVerbose   = flag.Bool("verbose", false, "print the load of each second and the logs of all nodes")
	profilePath = flag.String("cpu-profile", "", "write a CPU profile to this `file`")
)

func exitOnError(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "simulate:", err)
		os.Exit(1)
	}
}

// parseScenario applies each JSON object in arguments[1:] to the scenario that arguments[0] names.
func parseScenario(arguments []string) (simulation.Scenario, error) {
	scenarios := simulation.ListScenarios()
	if len(arguments) == 0 || scenarios[arguments[0]].MachineCount == 0 {
		return simulation.Scenario{}, fmt.Errorf("expected one of the scenarios %s", strings.Join(slices.Sorted(maps.Keys(scenarios)), ", "))
	}
	scenario := scenarios[arguments[0]]
	for _, changes := range arguments[1:] {
		decoder := json.NewDecoder(strings.NewReader(changes))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&scenario); err != nil {
			return scenario, fmt.Errorf("apply %s to the scenario: %w", changes, err)
		}
	}
	return scenario, nil
}

func runScenario(scenario simulation.Scenario, progress io.Writer) error {
	directory, err := os.MkdirTemp("", "restripe-simulation")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	report, err := simulation.Run(scenario, directory, progress)
	if report != nil && *isJSON {
		exitOnError(json.NewEncoder(os.Stdout).Encode(report))
	} else if report != nil {
		report.WriteSummary(os.Stdout)
	}
	return err
}

func main() {
	flag.Parse()
	scenario, err := parseScenario(flag.Args())
	exitOnError(err)
	progress := io.Writer(os.Stderr)
	if !*isVerbose {
		progress = io.Discard
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	runtime.GOMAXPROCS(processorCount)
	// Most of the heap is the content of the disks.
	debug.SetGCPercent(30)
	if *profilePath != "" {
		file, err := os.Create(*profilePath)
		exitOnError(err)
		exitOnError(pprof.StartCPUProfile(file))
	}
	results, exit := make(chan error), make(chan struct{})
	go func() {
		exitOnError(runInVirtualTime(func() {
			results <- runScenario(scenario, progress)
			// A wait for a channel from outside the bubble stops its clock.
			<-exit
		}))
	}()
	err = <-results
	pprof.StopCPUProfile()
	exitOnError(err)
}
