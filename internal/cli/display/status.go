package display

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"restripe/internal/admin"
)

// PrintStatus prints the summary, the problems, the cohorts, the tablets and the nodes of a cluster.
func PrintStatus(output io.Writer, status *admin.Status) {
	table := newTable(output)
	defer table.Flush()
	printSummary(table, status)
	for _, problem := range status.Problems {
		fmt.Fprintf(table, "Problem:\t%s\n", problem)
	}
	if status.Conversion != nil {
		fmt.Fprintf(table, "\n%s\n", FormatConversionSummary(status.Conversion))
	}
	fmt.Fprintln(table, "\nCOHORT\tPROFILE\tNODES")
	for _, cohort := range status.Cohorts {
		fmt.Fprintf(table, "%s\t%s\t%d\n", cohort.Name, cohort.Profile, cohort.NodeCount)
	}
	fmt.Fprintln(table, "\nTABLET\tLEADER\tCURRENT VOTERS\tMEMBERS")
	for _, tablet := range status.Tablets {
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\n", tablet.ID, tablet.Leader, tablet.CurrentVoterCount, strings.Join(tablet.Members, ","))
	}
	fmt.Fprintln(table, "\nNODE\tSTATE\tRACK\tCOHORT\tADDRESS\tFREE\tCAPACITY\tROLES")
	for _, node := range status.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", node.Name, node.State, node.Rack, node.Cohort, node.Address,
			FormatBytes(node.FreeBytes), FormatBytes(node.CapacityBytes), strings.Join(node.Roles, ","))
	}
}

func printSummary(table io.Writer, status *admin.Status) {
	health := "degraded"
	if status.IsHealthy {
		health = "healthy"
	}
	fmt.Fprintf(table, "Health:\t%s\n", health)
	fmt.Fprintf(table, "Parity basis:\t%s\n", status.ParityBasis)
	fmt.Fprintf(table, "Data:\t%s, %d volumes\n", FormatStorage(status), status.VolumeCount)
	for _, profile := range slices.Sorted(maps.Keys(status.LogicalBytesByProfile)) {
		fmt.Fprintf(table, "  in profile %s:\t%s\n", profile, FormatBytes(status.LogicalBytesByProfile[profile]))
	}
	if status.LogicalBytesOffPolicy > 0 {
		fmt.Fprintf(table, "  off policy:\t%s\n", FormatBytes(status.LogicalBytesOffPolicy))
	}
	if status.LogicalBytesNotRackTolerant > 0 {
		fmt.Fprintf(table, "  not rack tolerant:\t%s\n", FormatBytes(status.LogicalBytesNotRackTolerant))
	}
	fmt.Fprintf(table, "Metadata:\t%s\n", FormatBytes(status.MetadataBytes))
	fmt.Fprintf(table, "Fault tolerance:\t%d further node losses\n", status.MinFaultTolerance)
	for _, tolerance := range slices.Sorted(maps.Keys(status.LogicalBytesByFaultTolerance)) {
		fmt.Fprintf(table, "  at tolerance %d:\t%s\n", tolerance, FormatBytes(status.LogicalBytesByFaultTolerance[tolerance]))
	}
}

// FormatStorage returns the logical bytes, the stored bytes and their ratio.
func FormatStorage(status *admin.Status) string {
	text := fmt.Sprintf("%s logical, %s stored", FormatBytes(status.LogicalBytes), FormatBytes(status.StoredBytes))
	if status.LogicalBytes > 0 {
		text += fmt.Sprintf(" (%.2fx)", float64(status.StoredBytes)/float64(status.LogicalBytes))
	}
	return text
}
