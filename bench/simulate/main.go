//go:build simulation

// Command simulate runs one scenario of a simulated cluster in virtual time. See bench/README.md.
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

// yearName selects a simulation.YearScript instead of a scenario.
const yearName = "year"

// runFunction runs a simulation with its credentials in directory, and prints its report.
type runFunction func(directory string, progress io.Writer) error

// parseArguments applies each JSON object in arguments[1:] to the scenario or the script that arguments[0] names.
func parseArguments(arguments []string) (runFunction, error) {
	if len(arguments) > 0 && arguments[0] == yearName {
		return prepareRun(simulation.NewYearScript(), arguments[1:], simulation.RunYear)
	}
	scenarios := simulation.ListScenarios()
	if len(arguments) == 0 || scenarios[arguments[0]].MachineCount == 0 {
		names := append(slices.Sorted(maps.Keys(scenarios)), yearName)
		return nil, fmt.Errorf("expected one of the scenarios %s", strings.Join(names, ", "))
	}
	return prepareRun(scenarios[arguments[0]], arguments[1:], simulation.Run)
}

type summaryWriter[Report any] interface {
	*Report
	WriteSummary(io.Writer)
}

func prepareRun[Input, Report any, Pointer summaryWriter[Report]](
	input Input, changes []string, run func(Input, string, io.Writer) (Pointer, error),
) (runFunction, error) {
	for _, change := range changes {
		decoder := json.NewDecoder(strings.NewReader(change))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&input); err != nil {
			return nil, fmt.Errorf("apply %s to the scenario: %w", change, err)
		}
	}
	return func(directory string, progress io.Writer) error {
		report, err := run(input, directory, progress)
		if report != nil && *isJSON {
			exitOnError(json.NewEncoder(os.Stdout).Encode(report))
		} else if report != nil {
			report.WriteSummary(os.Stdout)
		}
		return err
	}, nil
}

func runInTemporaryDirectory(run runFunction, progress io.Writer) error {
	directory, err := os.MkdirTemp("", "restripe-simulation")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	return run(directory, progress)
}

func main() {
	flag.Parse()
	run, err := parseArguments(flag.Args())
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
			results <- runInTemporaryDirectory(run, progress)
			// A wait for a channel from outside the bubble stops its clock.
			<-exit
		}))
	}()
	err = <-results
	pprof.StopCPUProfile()
	exitOnError(err)
}
