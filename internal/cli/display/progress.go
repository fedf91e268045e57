package display

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/sys/unix"

	"restripe/internal/admin"
	"restripe/internal/admin/waveadmin"
)

const progressLineInterval = 5 * time.Second

// WaitWithProgress is client.WaitForConversion with a progress bar if output is a terminal, and occasional lines
// otherwise. It ends with client.CheckDeletions.
func WaitWithProgress(
	ctx context.Context, output io.Writer, client *admin.Client, started *waveadmin.ConversionReport,
) (*waveadmin.ConversionReport, error) {
	report, err := waitForWave(ctx, output, client, started)
	if err != nil {
		return report, err
	}
	return report, client.CheckDeletions(ctx)
}

func waitForWave(
	ctx context.Context, output io.Writer, client *admin.Client, started *waveadmin.ConversionReport,
) (*waveadmin.ConversionReport, error) {
	if !isTerminal(output) {
		return client.WaitForConversion(ctx, started, newLinePrinter(output, started))
	}
	updateBar, removeBar := startProgressBar(output, started)
	defer removeBar()
	return client.WaitForConversion(ctx, started, updateBar)
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	_, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ)
	return err == nil
}

func newLinePrinter(output io.Writer, started *waveadmin.ConversionReport) func(*waveadmin.ConversionReport) {
	fmt.Fprintln(output, FormatConversionSummary(started))
	printTime, printedState := time.Now(), started.State
	return func(report *waveadmin.ConversionReport) {
		isDue := report.State != waveadmin.ConversionWaiting && time.Since(printTime) >= progressLineInterval
		if report.State != waveadmin.ConversionFinished && (report.State != printedState || isDue) {
			fmt.Fprintln(output, FormatConversionSummary(report))
			printTime, printedState = time.Now(), report.State
		}
	}
}

func startProgressBar(
	output io.Writer, started *waveadmin.ConversionReport,
) (updateBar func(*waveadmin.ConversionReport), removeBar func()) {
	var latest atomic.Pointer[waveadmin.ConversionReport]
	latest.Store(started)
	container := mpb.New(mpb.WithOutput(output), mpb.WithWidth(24))
	// A bar that starts with total 0 does not complete by itself. The total changes while clients write and delete.
	bar := container.AddBar(0,
		mpb.PrependDecorators(decor.Any(func(decor.Statistics) string { return latest.Load().State })),
		mpb.AppendDecorators(decor.Any(func(decor.Statistics) string { return formatProgress(latest.Load()) })),
	)
	updateBar = func(report *waveadmin.ConversionReport) {
		latest.Store(report)
		bar.SetTotal(report.LogicalBytes, false)
		bar.SetCurrent(int64(report.ProgressFraction * float64(report.LogicalBytes)))
	}
	return updateBar, func() {
		bar.Abort(true)
		container.Wait()
	}
}
