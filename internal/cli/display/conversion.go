// Package display formats reports for a terminal.
package display

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/waveadmin"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata/volumemeta"
)

// referenceChunkCount is the number of logical chunks per which the design states costs.
const referenceChunkCount = 12

const maxPrintedShortfalls = 20

const timeLayout = "2006-01-02 15:04 MST"

// FormatBytes returns the form "1.50 GiB".
func FormatBytes(byteCount int64) string {
	if byteCount < 0 {
		return "-" + FormatBytes(-byteCount)
	}
	return humanize.IBytesN(uint64(byteCount), 3)
}

// FormatDuration rounds duration for display.
func FormatDuration(duration time.Duration) string {
	if duration >= time.Minute {
		return duration.Round(time.Second).String()
	}
	return duration.Round(10 * time.Millisecond).String()
}

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
}

// FormatConversionSummary returns one line with the targets, the state and the progress of a wave.
func FormatConversionSummary(report *waveadmin.ConversionReport) string {
	heading := fmt.Sprintf("Conversion of %s: %s", formatTargets(report), formatConversionState(report))
	if report.State == waveadmin.ConversionWaiting {
		heading += fmt.Sprintf(" for the window %s, until %s", report.Window, report.ResumesAt.Format(timeLayout))
	}
	if report.StaleSeconds > 0 {
		heading += fmt.Sprintf(" (last known, %s ago)", formatAge(report.StaleSeconds))
	}
	duration := formatSeconds(report.DurationSeconds)
	switch report.State {
	case waveadmin.ConversionPlanned:
		return fmt.Sprintf("%s, %s in %s", heading, FormatBytes(report.LogicalBytes),
			english.Plural(report.RemainingVolumeCount, "volume", ""))
	case waveadmin.ConversionFinished:
		if report.RemainingVolumeCount > 0 {
			return fmt.Sprintf("%s, %s in %s; the policy converts %s written to too few nodes near its end",
				heading, FormatBytes(report.ConvertedBytes), duration, english.Plural(report.RemainingVolumeCount,
					"more volume", ""))
		}
		return fmt.Sprintf("%s, %s in %s", heading, FormatBytes(report.LogicalBytes), duration)
	default:
		return fmt.Sprintf("%s, %s after %s", heading, formatProgress(report), duration)
	}
}

func formatTargets(report *waveadmin.ConversionReport) string {
	var targets []string
	for _, cohort := range slices.Sorted(maps.Keys(report.Targets)) {
		targets = append(targets, fmt.Sprintf("%s to %s", cohort, report.Targets[cohort]))
	}
	return strings.Join(targets, ", ")
}

// PrintConversionHistory prints one row per wave, with its measured bytes.
func PrintConversionHistory(output io.Writer, history waveadmin.ConversionHistory) {
	if len(history.Waves) == 0 {
		fmt.Fprintln(output, "No conversion has been started.")
		return
	}
	table := newTable(output)
	defer table.Flush()
	fmt.Fprintln(table,
		"WAVE\tSTARTED\tDURATION\tSTATE\tTARGETS\tCONVERTED\tSTORED CHANGE\tDISK READ\tDISK WRITE\tNETWORK")
	for _, wave := range history.Waves {
		storedChange := "-"
		if wave.State == waveadmin.ConversionFinished {
			storedChange = FormatBytes(wave.StoredBytesChange)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			wave.WaveID, wave.StartedAt.Format(timeLayout), formatSeconds(wave.DurationSeconds), wave.State,
			formatTargets(wave), FormatBytes(wave.ConvertedBytes), storedChange,
			FormatBytes(wave.Measured.DiskReadBytes),
			FormatBytes(wave.Measured.DiskWriteBytes), FormatBytes(wave.Measured.NetworkBytes))
	}
}

// formatConversionState names the cohorts if only some of them are paused.
func formatConversionState(report *waveadmin.ConversionReport) string {
	if len(report.PausedCohorts) == 0 || len(report.PausedCohorts) == len(report.Targets) {
		return report.State
	}
	paused := "paused in " + strings.Join(report.PausedCohorts, ", ")
	if report.State == waveadmin.ConversionPaused {
		return paused + ", finished in " + strings.Join(report.FinishedCohorts, ", ")
	}
	return report.State + ", but " + paused
}

func formatProgress(report *waveadmin.ConversionReport) string {
	return fmt.Sprintf("%.0f%% of %s done, %s remaining",
		100*report.ProgressFraction, FormatBytes(report.LogicalBytes), english.Plural(report.RemainingVolumeCount,
			"volume", ""))
}

// PrintConversion prints the summary, the cost table and the blocked volumes of a wave.
func PrintConversion(output io.Writer, report *waveadmin.ConversionReport) {
	fmt.Fprintln(output, FormatConversionSummary(report))
	table := newTable(output)
	fmt.Fprintf(table, "\tDISK READ\tDISK WRITE\tNETWORK\tCHUNKS PER %d (READ, WRITE, NETWORK)\n", referenceChunkCount)
	for _, row := range []struct {
		name      string
		traffic   volumemeta.Traffic
		isVisible bool
	}{
		{"measured", report.Measured, report.State != waveadmin.ConversionPlanned},
		{"minimum", report.Minimum, true},
		{"full rewrite", report.FullRewrite, true},
		{"repair", report.Repair, report.Repair != volumemeta.Traffic{}},
		{"scrub", report.Scrub, report.Scrub != volumemeta.Traffic{}},
	} {
		if row.isVisible {
			fmt.Fprintf(table, "  %s\t%s\t%s\t%s\t%s\n", row.name, FormatBytes(row.traffic.DiskReadBytes), FormatBytes(
				row.traffic.DiskWriteBytes),
				FormatBytes(row.traffic.NetworkBytes), formatChunkCounts(row.traffic, report.LogicalBytes))
		}
	}
	table.Flush()
	fmt.Fprintf(output, "  change in stored bytes: %s\n", FormatBytes(report.StoredBytesChange))
	if report.ForcedMoveBytes > 0 {
		fmt.Fprintf(output, "  besides the minimum, %s must move to other nodes or racks\n",
			FormatBytes(report.ForcedMoveBytes))
	}
	if report.State == waveadmin.ConversionPlanned {
		fmt.Fprintf(output, "  %s\n", describePlannedDuration(report))
	}
	if report.WindowSeconds > 0 {
		fmt.Fprintf(output, "  with the window %s: %s from now\n", report.Window, formatSeconds(report.WindowSeconds))
	}
	for _, cost := range report.RowCosts {
		fmt.Fprintf(output, "  a full row from %s to %s reads %d chunks and writes %d; the published bound, which "+
			"writes all new parity, is %d and %d\n",
			cost.From, cost.To, cost.Planned.DiskRead, cost.Planned.DiskWrite, cost.Bound.DiskRead,
			cost.Bound.DiskWrite)
	}
	printShortfalls(output, report.SpaceShortfalls)
	for _, blocked := range report.Blocked {
		fmt.Fprintf(output, "  volume %s is blocked: %s\n", blocked.Volume, blocked.Reason)
	}
}

// FormatShortfallSummary returns one line about shortfalls, which must not be empty.
func FormatShortfallSummary(shortfalls []reporting.SpaceShortfall) string {
	var totalBytes int64
	for _, shortfall := range shortfalls {
		totalBytes += shortfall.ShortfallBytes
	}
	return fmt.Sprintf("not enough free space: the conversion does not fit by %s, of which %s on %s",
		FormatBytes(totalBytes), FormatBytes(shortfalls[0].ShortfallBytes), formatShortfallNode(shortfalls[0]))
}

func formatShortfallNode(shortfall reporting.SpaceShortfall) string {
	if shortfall.Node == "" {
		return "the nodes for the added parity"
	}
	return "node " + shortfall.Node
}

func printShortfalls(output io.Writer, shortfalls []reporting.SpaceShortfall) {
	if len(shortfalls) == 0 {
		return
	}
	fmt.Fprintf(output, "  %s\n", FormatShortfallSummary(shortfalls))
	for _, shortfall := range shortfalls[:min(len(shortfalls), maxPrintedShortfalls)] {
		fmt.Fprintf(output, "    %s: %s needed, %s available, %s kept for clients; add or free %s\n",
			formatShortfallNode(shortfall),
			FormatBytes(shortfall.RequiredBytes), FormatBytes(shortfall.AvailableBytes), FormatBytes(
				shortfall.KeptBytes), FormatBytes(shortfall.ShortfallBytes))
	}
	if omittedCount := len(shortfalls) - maxPrintedShortfalls; omittedCount > 0 {
		fmt.Fprintf(output, "    and %s, which --json lists\n", english.Plural(omittedCount, "more node", ""))
	}
}

func formatChunkCounts(traffic volumemeta.Traffic, logicalBytes int64) string {
	if logicalBytes == 0 {
		return "-"
	}
	scale := referenceChunkCount / float64(logicalBytes)
	return fmt.Sprintf("%5.2f  %5.2f  %5.2f",
		scale*float64(traffic.DiskReadBytes), scale*float64(traffic.DiskWriteBytes), scale*float64(
			traffic.NetworkBytes))
}

// describePlannedDuration gives no figure if the transfers take under a second, as those of a merge do, because other
// work then dominates.
func describePlannedDuration(report *waveadmin.ConversionReport) string {
	if report.DurationSeconds < 1 {
		return "duration: not estimated, because the cap does not limit this wave; it grows with the number of " +
			"volumes and the bytes to scrub"
	}
	return fmt.Sprintf("duration: about %s; longer if nodes are overloaded", formatSeconds(report.DurationSeconds))
}
