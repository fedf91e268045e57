// Package demo runs a merge and a split on a temporary local cluster, under verified S3 traffic.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"restripe/internal/admin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/cli/display"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
)

const (
	demoTimeout = 10 * time.Minute
	// warmUpDuration lets the hot keys be written before the first conversion.
	warmUpDuration = 2 * time.Second
)

// killedNodes are in three different racks, and none is a gateway.
var killedNodes = []string{"n04", "n09", "n17"}

// Options configure a run.
type Options struct {
	// Executable is the path of the restripe binary.
	Executable string
	Basis      erasure.Basis
	// Output receives the steps and the cost tables; ProgressOutput receives the progress of each conversion.
	Output, ProgressOutput io.Writer
}

type demoRun struct {
	Options
	startTime   time.Time
	cluster     *devcluster.Cluster
	adminClient *admin.Client
	s3Client    *workload.Client
}

// RunDemo returns an error if any request is refused or answered wrongly. It always stops the nodes and deletes
// their directory, also when ctx is cancelled.
func RunDemo(ctx context.Context, options Options) (err error) {
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "restripe-demo-")
	if err != nil {
		return err
	}
	defer func() {
		if err != nil && errors.Is(ctx.Err(), context.Canceled) {
			err = fmt.Errorf("demo stopped: %w", context.Cause(ctx))
		}
		err = errors.Join(err, os.RemoveAll(directory))
	}()
	run := &demoRun{Options: options, startTime: time.Now()}
	return run.runOnNewCluster(ctx, directory)
}

func (run *demoRun) runOnNewCluster(ctx context.Context, directory string) (err error) {
	options := devcluster.NewDefaultOptions()
	ports, err := devcluster.ReservePorts(options.GetPortCount())
	if err != nil {
		return err
	}
	defer ports.Close()
	change := func(options *devcluster.Options) error {
		options.BasePort, options.Settings.Code.Basis = ports.BasePort, run.Basis
		return nil
	}
	run.printStep("Starting %d node processes in %d racks, with the %s parity basis, in %s", options.NodeCount,
		options.RackCount, run.Basis, directory)
	if run.cluster, err = devcluster.StartCluster(ctx, directory, change,
		devcluster.Launcher{Executable: run.Executable}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, run.cluster.StopCluster(context.WithoutCancel(ctx))) }()
	if run.adminClient, err = run.cluster.NewAdminClient(); err != nil {
		return err
	}
	defer run.adminClient.Close()
	manifest, err := run.cluster.ReadManifest()
	if err != nil {
		return err
	}
	target := workload.Target{
		Endpoints: manifest.S3Endpoints, AccessKey: manifest.AccessKey, SecretKey: manifest.SecretKey, Bucket: "demo",
	}
	if run.s3Client, err = workload.NewClient(target); err != nil {
		return err
	}
	defer run.s3Client.Close()
	return run.runSteps(ctx)
}

func (run *demoRun) runSteps(ctx context.Context) error {
	objects, err := run.loadObjects(ctx)
	if err != nil {
		return err
	}
	run.printStep("Starting S3 traffic through all gateways: reads, overwrites and deletes, with every byte verified")
	traffic := run.s3Client.StartTraffic(ctx, workload.TrafficOptions{
		WorkerCount: 8, RequestInterval: 80 * time.Millisecond, MaxObjectSize: 512 << 10, StaticObjects: objects,
	})
	defer traffic.StopWorkers()
	time.Sleep(warmUpDuration)
	if err := run.convertCluster(ctx, "Merging 6+3 to 12+3",
		erasure.Profile{DataCount: 12, ParityCount: 3}); err != nil {
		return err
	}
	if err := run.convertCluster(ctx, "Splitting 12+3 to 6+3",
		erasure.Profile{DataCount: 6, ParityCount: 3}); err != nil {
		return err
	}
	if err := verifyTraffic(ctx, traffic); err != nil {
		return err
	}
	run.printStep("The history is linearizable: %s", traffic.GetReport())

	run.printStep("Killing nodes %s and reading everything back", strings.Join(killedNodes, ", "))
	if err := run.cluster.KillNodes(killedNodes...); err != nil {
		return err
	}
	if err := run.s3Client.VerifyObjects(ctx, objects); err != nil {
		return err
	}
	if err := verifyTraffic(ctx, traffic); err != nil {
		return err
	}
	run.printStep("Every byte is correct, and no request was refused. Stopping the cluster")
	return nil
}

func verifyTraffic(ctx context.Context, traffic *workload.Traffic) error {
	if err := traffic.VerifyHistory(ctx); err != nil {
		return err
	}
	return traffic.GetReport().CheckNoRefusals()
}

// loadObjects uploads 504 MiB, as objects of one row, of two rows, and of three parts.
func (run *demoRun) loadObjects(ctx context.Context) ([]workload.Object, error) {
	objects := workload.NewObjects("backup/", slices.Repeat([]int64{12 << 20, 24 << 20, 36 << 20}, 7))
	run.printStep("Uploading %d objects as 6+3", len(objects))
	if err := run.s3Client.CreateBucket(ctx); err != nil {
		return nil, err
	}
	if err := run.s3Client.PutObjects(ctx, objects); err != nil {
		return nil, err
	}
	return objects, run.printStorage(ctx)
}

func (run *demoRun) convertCluster(ctx context.Context, description string, profile erasure.Profile) error {
	run.printStep("%s", description)
	report, err := run.adminClient.StartConversion(ctx, waveadmin.ConversionRequest{Profile: profile})
	if err == nil {
		report, err = display.WaitWithProgress(ctx, run.ProgressOutput, run.adminClient, report)
	}
	if err != nil {
		return fmt.Errorf("convert to %s: %w", profile, err)
	}
	fmt.Fprintln(run.Output)
	display.PrintConversion(run.Output, report)
	fmt.Fprintln(run.Output)
	return run.printStorage(ctx)
}

func (run *demoRun) printStorage(ctx context.Context) error {
	status, err := run.adminClient.GetStatus(ctx)
	if err == nil {
		run.printStep("The cluster holds %s", display.FormatStorage(status))
	}
	return err
}

func (run *demoRun) printStep(format string, arguments ...any) {
	fmt.Fprintf(run.Output, "[%5.1fs] %s\n", time.Since(run.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}
