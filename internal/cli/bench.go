package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"restripe/internal/cli/display"
	"restripe/internal/config"
	"restripe/internal/devtools/workload"
)

const (
	maxCheckKeyCount = 1_000_000
	heapBallastSize  = 64 << 20
)

// keepHeapBallast makes garbage collections rare until its result is called. With the few MiB that a load generator
// needs, one would start every few hundred requests. The ballast is never written, so it takes no memory itself.
func keepHeapBallast() (release func()) {
	ballast := make([]byte, heapBallastSize)
	return func() { runtime.KeepAlive(ballast) }
}

func newBenchCommand() *cobra.Command {
	return newCommandGroup("bench", "Load, verify and measure any S3 endpoint",
		newBatchCommand("load", "Write a data set that is determined by the flags", loadDataSet),
		newBatchCommand("verify", "Read a data set and check every byte", verifyDataSet),
		newBatchCommand("delete", "Delete the share --deleted of a data set", deleteDataSet),
		newBenchRunCommand(), newBenchCheckCommand())
}

type batchAction func(
	ctx context.Context, client *workload.Client, live, deleted []workload.Object, options workload.BatchOptions,
) (*workload.BatchReport, error)

func loadDataSet(
	ctx context.Context, client *workload.Client, live, _ []workload.Object, options workload.BatchOptions,
) (*workload.BatchReport, error) {
	if err := client.EnsureBucket(ctx); err != nil {
		return nil, err
	}
	report, err := client.LoadObjects(ctx, live, options)
	return &report, err
}

func verifyDataSet(
	ctx context.Context, client *workload.Client, live, deleted []workload.Object, options workload.BatchOptions,
) (*workload.BatchReport, error) {
	report, err := client.VerifyDataSet(ctx, live, deleted, options)
	return &report, err
}

func deleteDataSet(
	ctx context.Context, client *workload.Client, _, deleted []workload.Object, options workload.BatchOptions,
) (*workload.BatchReport, error) {
	if len(deleted) == 0 {
		return nil, errors.New("no object is selected: pass a share such as --deleted 75% or --deleted 100%")
	}
	report, err := client.RemoveObjects(ctx, deleted, options)
	return &report, err
}

func newBatchCommand(name, description string, action batchAction) *cobra.Command {
	command := &cobra.Command{Use: name + " (--count N | --total SIZE)", Short: description, Args: cobra.NoArgs}
	options := addBenchFlags(command.Flags(), 16, "number of concurrent requests")
	options.addRetryFlag(command.Flags(), "how long a refused request is repeated")
	command.RunE = func(command *cobra.Command, _ []string) error {
		live, deleted, err := options.listObjects(true)
		if err != nil {
			return err
		}
		client, err := options.newClient(workload.SignNoPayload)
		if err != nil {
			return err
		}
		defer client.Close()
		defer keepHeapBallast()()
		report, err := action(command.Context(), client, live, deleted, options.batch)
		if report == nil {
			return err
		}
		return cmp.Or(err, printReport(command, *options.isJSON, *report, display.PrintBatch))
	}
	return command
}

func newBenchCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "check", Short: "Run skewed puts, gets and deletes, and check them for wrong answers and lost writes",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	options := addBenchFlags(flags, 4, "number of concurrent requests per endpoint")
	options.addRetryFlag(flags, "how long a refused final read is repeated")
	duration := flags.Duration("duration", time.Minute, "duration of the traffic; SIGINT or SIGTERM ends it early")
	traffic := workload.TrafficOptions{Seed: rand.Uint64(), HasWriteOnceKeys: true, ToleratesSilentGateways: true}
	flags.IntVar(&traffic.KeyCount, "keys", 64, "number of keys that are overwritten and deleted")
	flags.BoolVar(&traffic.HasVersionedKeys, "versioned", true,
		"also check versions and conditional puts, in the bucket BUCKET-versions")
	flags.DurationVar(&traffic.RequestInterval, "interval", 0,
		"time between the starts of one worker's requests; 0 is no pause")
	flags.Var((*config.Size)(&traffic.MaxObjectSize), "max-size", "largest put; 0 allows the whole mix, up to 28MiB")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if *duration <= 0 || traffic.KeyCount < 1 || traffic.KeyCount > maxCheckKeyCount ||
			traffic.RequestInterval < 0 {
			return fmt.Errorf("--duration %s must be positive, --keys %d from 1 to %d, and --interval %s not negative",
				*duration, traffic.KeyCount, maxCheckKeyCount, traffic.RequestInterval)
		}
		if traffic.StaticObjects, _, err = options.listObjects(false); err != nil {
			return err
		}
		client, err := options.newClient(workload.SignEvenVersions)
		if err != nil {
			return err
		}
		defer client.Close()
		ctx := command.Context()
		if err := client.EnsureBucket(ctx); err != nil {
			return err
		}
		traffic.WorkerCount = options.batch.Concurrency * len(options.target.Endpoints)
		finalReads := workload.BatchOptions{
			Concurrency: max(16, traffic.WorkerCount), RetryTimeout: options.batch.RetryTimeout,
		}
		report, err := client.RunCheck(context.WithoutCancel(ctx), ctx.Done(), *duration, traffic, finalReads)
		return cmp.Or(err, printReport(command, *options.isJSON, report, display.PrintCheck))
	}
	return command
}
