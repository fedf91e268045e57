package display

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/drivestats"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/control/coordinator/advice"
	"restripe/internal/control/durability"
)

// maxPrintedRate, in failures per disk-year, is where a percentage stops being informative.
const maxPrintedRate = 10

func formatRate(rate float64) string {
	if rate >= maxPrintedRate {
		return fmt.Sprintf(">%d%%", 100*maxPrintedRate)
	}
	return fmt.Sprintf("%.2f%%", 100*rate)
}

func formatInterval(estimate durability.Estimate) string {
	if estimate.DiskDays < 1 {
		return "unknown"
	}
	return fmt.Sprintf("%s (%s to %s)", formatRate(estimate.Rate), formatRate(estimate.Lower),
		formatRate(estimate.Upper))
}

func formatSeconds(seconds float64) string {
	return FormatDuration(time.Duration(seconds * float64(time.Second)))
}

// PrintCohorts prints one row per cohort.
func PrintCohorts(output io.Writer, report waveadmin.AdviceReport) {
	table := newTable(output)
	fmt.Fprintln(table, "COHORT\tNODES UP\tAGE\tPOLICY\tLOGICAL BYTES\tSTORED\tANNUAL FAILURE RATE (95%)\tADVICE")
	for _, cohort := range report.Cohorts {
		policy, advice := cohort.Policy.String(), "keep"
		if cohort.IsFrozen {
			policy += " (cancelled)"
		}
		if request, isChange := cohort.GetWaveRequest(); isChange {
			advice = "convert to " + request.Profile.String()
		}
		nodes := fmt.Sprintf("%d of %d", cohort.UpNodeCount, len(cohort.Nodes))
		if cohort.DrainingNodeCount > 0 {
			nodes += fmt.Sprintf(", %d draining", cohort.DrainingNodeCount)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", cohort.Name, nodes, english.Plural(int(cohort.AgeDays),
			"day", ""),
			policy, formatCohortBytes(cohort), FormatBytes(cohort.StoredBytes), formatInterval(
				cohort.GetEstimate()), advice)
	}
	table.Flush()
}

func formatCohortBytes(cohort waveadmin.Cohort) string {
	var parts []string
	for _, profile := range slices.Sorted(maps.Keys(cohort.LogicalBytesByProfile)) {
		parts = append(parts, fmt.Sprintf("%s in %s", FormatBytes(cohort.LogicalBytesByProfile[profile]), profile))
	}
	if cohort.SharedLogicalBytes > 0 {
		parts = append(parts, FormatBytes(cohort.SharedLogicalBytes)+" shared with other cohorts")
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

// PrintAdvice prints the recommendation for each cohort with its evidence, and any wave that has been started.
func PrintAdvice(output io.Writer, report waveadmin.AdviceReport) {
	for _, cohort := range report.Cohorts {
		advice, action := cohort.Advice, "keep "+cohort.Advice.Current.String()
		if _, isChange := cohort.GetWaveRequest(); isChange {
			action = fmt.Sprintf("convert from %s to %s", advice.Current, advice.Recommended)
		}
		fmt.Fprintf(output, "Cohort %s: %s\n", cohort.Name, action)
		printEvidence(output, cohort)
		printOptions(output, cohort)
		fmt.Fprintln(output)
	}
	if report.Conversion != nil {
		PrintConversion(output, report.Conversion)
	}
}

func printEvidence(output io.Writer, cohort waveadmin.Cohort) {
	estimate, source, repairSource := cohort.GetEstimate(), "this cluster's disks", "estimated from the repair cap"
	if cohort.UsesImported {
		source = "imported " + strings.Join(cohort.ImportedModels, ", ")
	}
	if cohort.MeasuredRepairCount > 0 {
		repairSource = fmt.Sprintf("from %s", english.Plural(cohort.MeasuredRepairCount, "measured repair", ""))
	}
	trend := "no significant trend"
	if estimate.Trend != 0 {
		trend = fmt.Sprintf("trend %+.2f points per year", 100*estimate.Trend)
	}
	table := newTable(output)
	fmt.Fprintf(table, "  reason\t%s\n", cohort.Advice.Reason)
	fmt.Fprintf(table, "  failure rate\t%s, %s\n", formatInterval(estimate), trend)
	fmt.Fprintf(table, "  data\t%s: %s in %.0f disk-days, over %s until %s ago\n",
		source, english.Plural(estimate.FailureCount, "failure", ""), estimate.DiskDays, english.Plural(
			estimate.DayCount, "day", ""), english.Plural(estimate.AgeDays, "day", ""))
	fmt.Fprintf(table, "  repair time\t%s, %s; the model uses at least --min-repair-time\n",
		formatSeconds(cohort.RepairSeconds), repairSource)
	fmt.Fprintf(table, "  target\t%g nines per volume and year", cohort.TargetNines)
	if cohort.MaxRackLossRisk > 0 {
		fmt.Fprintf(table, ", and a risk of at most %g%% after the loss of a rack", 100*cohort.MaxRackLossRisk)
	}
	fmt.Fprintln(table)
	table.Flush()
}

func printOptions(output io.Writer, cohort waveadmin.Cohort) {
	table := newTable(output)
	fmt.Fprintln(table,
		"  PROFILE\tSPACE\tCOST\tTOLERATED RATE\tNINES\tREPAIR\tREPAIRS A YEAR\tAFTER A RACK LOSS\tRISK\tWAVE\tNOTE")
	for _, option := range cohort.Advice.Options {
		nines, repairBytes, risk, note := "-", "-", "-", option.Exclusion
		if cohort.GetEstimate().DiskDays >= 1 {
			nines, repairBytes = fmt.Sprintf("%.1f", option.Nines), FormatBytes(option.AnnualRepairBytes)
			risk = formatRackLossRisk(option.RackLoss)
		}
		switch option.Profile {
		case cohort.Advice.Current:
			note = "current"
		case cohort.Advice.Recommended:
			note = "recommended"
		}
		fmt.Fprintf(table, "  %s\t%.2fx\t%.2f\t%s\t%s\t%s\t%s\t%s\t%s\t%s, %s\t%s\n",
			option.Profile, option.Overhead, option.Cost, formatRate(option.ToleratedRate), nines,
			formatSeconds(option.RepairSeconds), repairBytes, formatRackLoss(option.RackLoss), risk,
			FormatBytes(option.WaveNetworkBytes), formatSeconds(option.WaveSeconds), note)
	}
	table.Flush()
}

func formatRackLoss(outcome durability.RackLossOutcome) string {
	if !outcome.IsSurvived {
		return "data is lost"
	}
	parities := "no parity"
	if outcome.SpareParityCount > 0 {
		parities = english.Plural(outcome.SpareParityCount, "parity", "")
	}
	return fmt.Sprintf("%s for %s", parities, formatSeconds(outcome.ExposureSeconds))
}

func formatRackLossRisk(outcome durability.RackLossOutcome) string {
	const minPrintedProbability = 1e-5
	switch {
	case !outcome.IsSurvived:
		return "100%"
	case outcome.LossProbability < minPrintedProbability:
		return fmt.Sprintf("<%g%%", 100*minPrintedProbability)
	}
	return fmt.Sprintf("%.3f%%", 100*outcome.LossProbability)
}

// PrintImport prints what an import has read and stored.
func PrintImport(output io.Writer, collector *drivestats.Collector, request advice.ImportRequest) {
	fmt.Fprintf(output, "Read %s, of which %s a drive and day.\n",
		english.Plural(collector.RowCount, "row", ""), english.Plural(collector.DuplicateCount, "repeats", "repeat"))
	table := newTable(output)
	fmt.Fprintln(table, "COHORT\tMODEL\tDAYS\tLAST DAY\tDISK-DAYS\tFAILURES")
	for _, cohort := range slices.Sorted(maps.Keys(request.Cohorts)) {
		for _, model := range slices.Sorted(maps.Keys(request.Cohorts[cohort])) {
			history := request.Cohorts[cohort][model]
			total := history.SumSamples()
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%.0f\t%d\n", cohort, model, len(history), history.GetLastDay(),
				total.DiskDays, total.FailureCount)
		}
	}
	table.Flush()
}
