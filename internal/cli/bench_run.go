package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"restripe/internal/cli/display"
	"restripe/internal/config"
	"restripe/internal/devtools/workload"
)

const (
	maxBenchRate               = 1e6
	maxListKeyCount            = 1000
	maxZipfExponent            = 10
	defaultOpenLoopConcurrency = 1024
)

func newBenchRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "run", Short: "Measure throughput and latency, and verify every answer", Args: cobra.NoArgs,
	}
	flags := command.Flags()
	options := addBenchFlags(flags, 32,
		fmt.Sprintf("number of concurrent requests; with --rate their limit, by default %d",
			defaultOpenLoopConcurrency))
	options.addRetryFlag(flags, "how long a refused request of --read-back and --clean-up is repeated")
	benchmark := addBenchmarkFlags(flags)
	seriesPath := flags.String("series", "", "CSV `file` that receives one row per second and operation")
	samplesPath := flags.String("samples", "", "CSV `file` that receives one row per request")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if benchmark.Rate > 0 && !flags.Changed("concurrency") {
			options.batch.Concurrency = defaultOpenLoopConcurrency
		}
		if err := completeBenchmarkOptions(benchmark, options); err != nil {
			return err
		}
		client, err := options.newClient(workload.SignNoPayload)
		if err != nil {
			return err
		}
		defer client.Close()
		outputs := map[*io.Writer]string{&benchmark.SeriesOutput: *seriesPath, &benchmark.SampleOutput: *samplesPath}
		for output, path := range outputs {
			if path == "" {
				continue
			}
			file, createErr := os.Create(path)
			if createErr != nil {
				return createErr
			}
			defer func() { err = errors.Join(err, file.Close()) }()
			*output = file
		}
		ctx := command.Context()
		if err := client.EnsureBucket(ctx); err != nil {
			return err
		}
		defer keepHeapBallast()()
		report, err := client.RunBenchmark(context.WithoutCancel(ctx), ctx.Done(), *benchmark)
		if report == nil {
			return err
		}
		return cmp.Or(err, printReport(command, *options.isJSON, report, display.PrintBenchmark))
	}
	return command
}

func addBenchmarkFlags(flags *pflag.FlagSet) *workload.BenchmarkOptions {
	benchmark := &workload.BenchmarkOptions{RangeThreshold: 64 << 20, RangeSize: 1 << 20}
	benchmark.Operations, _ = workload.ParseOperationMix("get") // The text is valid.
	flags.Var(parsedValue[workload.OperationMix]{&benchmark.Operations, workload.ParseOperationMix, "operations"},
		"mix", "operations and their weights, such as get:80,list:10,put:8,delete:2")
	flags.DurationVar(&benchmark.Duration, "duration", 30*time.Second,
		"duration of the measurement; SIGINT or SIGTERM ends it early")
	flags.Int64Var(&benchmark.MaxRequestCount, "requests", 0,
		"number of requests that ends the measurement early; 0 is no limit")
	flags.Float64Var(&benchmark.Rate, "rate", 0, "mean arrivals per second of an open loop; 0 is a closed loop")
	flags.Float64Var(&benchmark.ZipfExponent, "zipf", 0.99,
		"Zipf `exponent` of the keys of gets and listings; 0 is uniform")
	flags.Var(parsedValue[workload.SizeMix]{&benchmark.PutSizes, workload.ParseSizeMix, "sizes"}, "put-size",
		"sizes of puts (default --size)")
	flags.IntVar(&benchmark.ListKeyCount, "list-keys", 10, "number of keys that a listing asks for")
	flags.Var((*config.Size)(&benchmark.RangeThreshold), "range-above",
		"object size above which a get reads a random range")
	flags.Var((*config.Size)(&benchmark.RangeSize), "range-size", "length of that range")
	flags.BoolVar(&benchmark.ShouldReadBack, "read-back", true, "verify all puts and deletes after the measurement")
	flags.BoolVar(&benchmark.ShouldCleanUp, "clean-up", true, "delete the objects of the puts at the end")
	return benchmark
}

// completeBenchmarkOptions validates benchmark and fills in the values of the common flags.
func completeBenchmarkOptions(benchmark *workload.BenchmarkOptions, options *benchFlags) (err error) {
	switch {
	case benchmark.Duration <= 0:
		return fmt.Errorf("--duration %s must be positive", benchmark.Duration)
	case benchmark.MaxRequestCount < 0:
		return fmt.Errorf("--requests %d must not be negative", benchmark.MaxRequestCount)
	case !isWithin(benchmark.Rate, maxBenchRate):
		return fmt.Errorf("--rate %g must be from 0 to %.0f", benchmark.Rate, maxBenchRate)
	case !isWithin(benchmark.ZipfExponent, maxZipfExponent):
		return fmt.Errorf("--zipf %g must be from 0 to %d", benchmark.ZipfExponent, maxZipfExponent)
	case benchmark.ListKeyCount < 1 || benchmark.ListKeyCount > maxListKeyCount:
		return fmt.Errorf("--list-keys %d must be from 1 to %d", benchmark.ListKeyCount, maxListKeyCount)
	case benchmark.RangeSize == 0:
		return errors.New("--range-size must be positive")
	}
	benchmark.Concurrency, benchmark.RetryTimeout, benchmark.Sizes = options.batch.Concurrency,
		options.batch.RetryTimeout, options.dataSet.Sizes
	benchmark.KeyPrefix = options.dataSet.KeyPrefix
	if benchmark.PutSizes == nil {
		benchmark.PutSizes = benchmark.Sizes
	}
	benchmark.Objects, _, err = options.listObjects(benchmark.Operations.HasReads())
	return err
}

// isWithin is false for NaN.
func isWithin(number, limit float64) bool { return number >= 0 && number <= limit }
