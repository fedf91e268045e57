package display

import (
	"fmt"
	"io"
	"math"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/devtools/workload"
)

const (
	clockLayout = "15:04:05.000"
	// maxPrintedPeriodCount limits the refusal periods per endpoint in text output.
	maxPrintedPeriodCount = 10
)

// PrintBatch prints the result of bench load, verify or delete.
func PrintBatch(output io.Writer, report workload.BatchReport) {
	fmt.Fprintf(output, "%d objects, %s in %.2f s (%.0f op/s, %.1f MiB/s); %d failed\n",
		report.ObjectCount, FormatBytes(report.ByteCount), report.DurationSeconds,
		float64(report.ObjectCount)/report.DurationSeconds, float64(report.ByteCount)/(1<<20)/report.DurationSeconds,
		report.FailedCount)
	printFailures(output, report.Failures)
}

// PrintCheck prints the result of bench check.
func PrintCheck(output io.Writer, report workload.CheckReport) {
	fmt.Fprintf(output, "%d gets, %d puts, %d deletes, %d versioned requests in %.1f s from %s; read latency p50 "+
		"%.1f ms, p99 %.1f ms\n",
		report.GetCount, report.PutCount, report.DeleteCount, report.VersionedCount, report.DurationSeconds,
		report.StartTime.Format(clockLayout),
		report.ReadLatencyP50Milliseconds, report.ReadLatencyP99Milliseconds)
	fmt.Fprintf(output, "Final reads: %d succeeded, %d failed\nSlowest successful requests:\n", report.FinalReadCount,
		report.FailedFinalReadCount)
	table := newTable(output)
	for _, request := range report.SlowestRequests {
		fmt.Fprintf(table, "  %.1f ms\t%s\t%s\t%s %s\n",
			request.LatencyMilliseconds, request.StartTime.Format(clockLayout), request.Endpoint, request.Operation,
			request.Key)
	}
	table.Flush()
	printFailures(output, report.Failures)
}

// PrintBenchmark prints the result of bench run.
func PrintBenchmark(output io.Writer, report *workload.BenchmarkReport) {
	table := newTable(output)
	fmt.Fprintln(table, "OPERATION\tSIZE\tCOUNT\tMISSES\tOP/S\tMIB/S\tP50 MS\tP99 MS\tP99.9 MS\tMAX MS")
	for index, row := range report.Measurements {
		// The last row of an operation is its sum, which repeats the previous row if there is one size class.
		if index > 0 {
			previous := report.Measurements[index-1]
			previous.SizeClass = workload.AllClasses
			if previous == row {
				continue
			}
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%.1f\t%.1f\t%s\t%s\t%s\t%s\n", row.Operation, row.SizeClass, row.Count,
			row.MissCount,
			row.OperationsPerSecond, row.MebibytesPerSecond, formatLatency(row.P50), formatLatency(row.P99),
			formatLatency(row.P999), formatLatency(row.Max))
	}
	table.Flush()
	fmt.Fprintf(output, "%.1f s from %s; this client used %.2f cores, and its start delay p99 was %s ms; %d keys "+
		"read back\n", report.DurationSeconds,
		report.StartTime.Format(clockLayout), report.ClientCPUSeconds/report.DurationSeconds, formatLatency(
			report.StartDelayP99), report.ReadBackCount)
	printFailures(output, report.Failures)
}

func formatLatency(latency workload.Milliseconds) string {
	if math.IsInf(float64(latency), 1) {
		return "miss"
	}
	return fmt.Sprintf("%.2f", latency)
}

func printFailures(output io.Writer, failures workload.Failures) {
	periodCounts := map[string]int{}
	for _, period := range failures.RefusalPeriods {
		periodCounts[period.Endpoint]++
		switch count := periodCounts[period.Endpoint]; {
		case count == 1:
			fmt.Fprintf(output, "Refused by %s: %d\n", period.Endpoint,
				failures.RefusalCountByEndpoint[period.Endpoint])
			fallthrough
		case count <= maxPrintedPeriodCount:
			fmt.Fprintf(output, "  %s to %s  %d x %s  (first: %s)\n",
				period.StartTime.Format(clockLayout), period.EndTime.Format(clockLayout), period.Count, period.Reason,
				period.FirstError)
		case count == maxPrintedPeriodCount+1:
			fmt.Fprintln(output, "  Further periods are in the output of --json.")
		}
	}
	for _, description := range failures.WrongAnswers {
		fmt.Fprintln(output, "Wrong answer:", description)
	}
	fmt.Fprintf(output, "%s, %s\n", english.Plural(failures.WrongAnswerCount, "wrong answer", ""),
		english.Plural(failures.RefusalCount, "refusal", ""))
}
