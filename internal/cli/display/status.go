package display

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/describe"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/cluster"
)

const (
	// A cluster with more nodes or tablets than maxListedCount is shown by rack, and by its unhealthy ones only.
	maxListedCount  = 40
	maxProblemCount = 10
)

// PrintStatus prints the summary, the problems, the cohorts, the tablets and the nodes of a cluster.
func PrintStatus(output io.Writer, status *statusadmin.Status) {
	table := newTable(output)
	defer table.Flush()
	printSummary(table, status)
	isUnknown := func(problem string) bool { return slices.Contains(status.Unknowns, problem) }
	problems := slices.DeleteFunc(slices.Clone(status.Problems), isUnknown)
	if len(status.DownRacks) > 0 && len(problems) > 0 {
		fmt.Fprintf(table, "Problem:\t%s\n", problems[0])
		problems = problems[1:]
	}
	for _, outage := range describe.LimitLines(status.Outages, maxProblemCount) {
		fmt.Fprintf(table, "Outage:\t%s\n", outage)
	}
	for _, problem := range describe.LimitLines(problems, maxProblemCount) {
		fmt.Fprintf(table, "Problem:\t%s\n", problem)
	}
	for _, unknown := range describe.LimitLines(status.Unknowns, maxProblemCount) {
		fmt.Fprintf(table, "Unknown:\t%s\n", unknown)
	}
	for _, warning := range describe.LimitLines(status.Warnings, maxProblemCount) {
		fmt.Fprintf(table, "Warning:\t%s\n", warning)
	}
	if status.Conversion != nil {
		fmt.Fprintf(table, "\n%s\n", FormatConversionSummary(status.Conversion))
	}
	cohorts := groupNodes(status.Nodes, func(node statusadmin.NodeStatus) string { return node.Cohort })
	fmt.Fprintln(table, "\nCOHORT\tPROFILE\t"+groupHeader)
	for _, cohort := range status.Cohorts {
		fmt.Fprintf(table, "%s\t%s\t%s\n", cohort.Name, cohort.Profile, cohorts[cohort.Name].formatColumns())
	}
	printTablets(table, status.Tablets)
	printNodes(table, status.Nodes)
}

const groupHeader = "NODES\tNOT UP\tFREE\tCAPACITY"

// nodeGroup adds up the nodes of a rack or cohort. Its bytes are those of the nodes that are up.
type nodeGroup struct {
	nodeCount, downCount     int
	freeBytes, capacityBytes int64
}

func isUp(node statusadmin.NodeStatus) bool { return node.State == cluster.NodeUp.String() }

func groupNodes(nodes []statusadmin.NodeStatus, getGroupName func(statusadmin.NodeStatus) string) map[string]nodeGroup {
	groups := map[string]nodeGroup{}
	for _, node := range nodes {
		group := groups[getGroupName(node)]
		if group.nodeCount++; isUp(node) {
			group.freeBytes, group.capacityBytes = group.freeBytes+node.FreeBytes,
				group.capacityBytes+node.CapacityBytes
		} else {
			group.downCount++
		}
		groups[getGroupName(node)] = group
	}
	return groups
}

func (group nodeGroup) formatColumns() string {
	return fmt.Sprintf("%d\t%d\t%s\t%s", group.nodeCount, group.downCount, FormatBytes(group.freeBytes),
		FormatBytes(group.capacityBytes))
}

// printRows prints a table of at most maxListedCount rows, unless there are none.
func printRows(table io.Writer, header string, rows []string) {
	if len(rows) > 0 {
		fmt.Fprintf(table, "\n%s\n%s\n", header, strings.Join(describe.LimitLines(rows, maxListedCount), "\n"))
	}
}

func printTablets(table io.Writer, tablets []statusadmin.TabletStatus) {
	var rows []string
	for _, tablet := range tablets {
		if len(tablets) <= maxListedCount || !tablet.IsHealthy {
			leaderColumns := fmt.Sprintf("%s\t%d", tablet.Leader, tablet.CurrentVoterCount)
			if tablet.Leader == "" {
				leaderColumns = "unknown\tunknown"
			}
			rows = append(rows, fmt.Sprintf("%d\t%s\t%s", tablet.ID, leaderColumns, strings.Join(tablet.Members, ",")))
		}
	}
	if len(tablets) > maxListedCount {
		fmt.Fprintf(table, "\n%d of %d tablets are healthy.\n", len(tablets)-len(rows), len(tablets))
	}
	printRows(table, "TABLET\tLEADER\tCURRENT VOTERS\tMEMBERS", rows)
}

func printRacks(table io.Writer, nodes []statusadmin.NodeStatus) {
	racks := groupNodes(nodes, func(node statusadmin.NodeStatus) string { return node.Rack })
	var rows []string
	for _, name := range slices.SortedFunc(maps.Keys(racks), func(a, b string) int {
		return cmp.Or(cmp.Compare(racks[b].downCount, racks[a].downCount), cmp.Compare(len(a), len(b)),
			cmp.Compare(a, b))
	}) {
		rows = append(rows, name+"\t"+racks[name].formatColumns())
	}
	printRows(table, "RACK\t"+groupHeader, rows)
}

func printNodes(table io.Writer, nodes []statusadmin.NodeStatus) {
	var rows []string
	for _, node := range nodes {
		if len(nodes) <= maxListedCount || formatNodeState(node) != cluster.NodeUp.String() {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s", node.Name, formatNodeState(node),
				node.Rack, node.Cohort, node.Address, FormatBytes(node.FreeBytes), FormatBytes(node.CapacityBytes),
				strings.Join(node.Roles, ",")))
		}
	}
	if len(nodes) > maxListedCount {
		printRacks(table, nodes)
		fmt.Fprintf(table, "\n%d of %d nodes are up and in service.\n", len(nodes)-len(rows), len(nodes))
	}
	printRows(table, "NODE\tSTATE\tRACK\tCOHORT\tADDRESS\tFREE\tCAPACITY\tROLES", rows)
}

func printSummary(table io.Writer, status *statusadmin.Status) {
	fmt.Fprintf(table, "Health:\t%s\n", status.Health)
	printReleases(table, status.Upgrade)
	fmt.Fprintf(table, "Parity basis:\t%s\n", status.ParityBasis)
	fmt.Fprintf(table, "Data:\t%s\n", formatTotals(status))
	for _, profile := range slices.Sorted(maps.Keys(status.LogicalBytesByProfile)) {
		fmt.Fprintf(table, "  in profile %s:\t%s\n", profile, FormatBytes(status.LogicalBytesByProfile[profile]))
	}
	if status.LogicalBytesOffPolicy > 0 {
		fmt.Fprintf(table, "  off policy:\t%s\n", FormatBytes(status.LogicalBytesOffPolicy))
	}
	if status.LogicalBytesShared > 0 {
		fmt.Fprintf(table, "  shared by cohorts:\t%s\n", FormatBytes(status.LogicalBytesShared))
	}
	if status.LogicalBytesNotRackTolerant > 0 {
		fmt.Fprintf(table, "  not rack tolerant:\t%s\n", FormatBytes(status.LogicalBytesNotRackTolerant))
	}
	if status.LogicalBytesRackVulnerable > status.LogicalBytesNotRackTolerant {
		fmt.Fprintf(table, "  not rack tolerant now:\t%s\n", FormatBytes(status.LogicalBytesRackVulnerable))
	}
	if packing := status.Packing; packing != (statusadmin.PackingStatus{}) {
		fmt.Fprintf(table, "Packing:\t%s waiting, %s moved so far\n", FormatBytes(packing.UnpackedBytes),
			FormatBytes(packing.PackedBytes))
		fmt.Fprintf(table, "Compaction:\t%s deleted in packed rows, %s moved so far\n", FormatBytes(packing.DeadBytes),
			FormatBytes(packing.CompactedBytes))
	}
	if quarantine := status.Quarantine; quarantine != nil {
		fmt.Fprintf(table, "Quarantined:\t%s that the backup of %s does not list\n",
			FormatBytes(quarantine.StoredBytes), quarantine.BackupTime.Format(time.RFC3339))
	}
	fmt.Fprintf(table, "Metadata:\t%s\n", FormatBytes(status.MetadataBytes))
	printRanges(table, status.Ranges)
	if outbox := status.Outbox; outbox.MessageCount > 0 {
		fmt.Fprintf(table, "Outboxes:\tat least %s of moved keys delayed: %s\n",
			english.Plural(outbox.MessageCount, "deletion or commit", "deletions or commits"), outbox.Reason)
	}
	coldStart := english.Plural(status.ColdStartTolerance, "absent metadata server", "")
	if status.ColdStartAdvice != "" {
		coldStart += "; " + status.ColdStartAdvice
	}
	fmt.Fprintf(table, "Cold start:\ttolerates %s\n", coldStart)
	fmt.Fprintf(table, "Fault tolerance:\t%s\n", formatFaultTolerance(status))
	// The following figures describe only the shards, so they would count the objects of such a tablet as readable.
	if status.UnavailableTabletCount > 0 {
		return
	}
	for _, tolerance := range slices.Sorted(maps.Keys(status.LogicalBytesByFaultTolerance)) {
		fmt.Fprintf(table, "  at tolerance %d:\t%s\n", tolerance,
			FormatBytes(status.LogicalBytesByFaultTolerance[tolerance]))
	}
	if status.RackLoss != nil {
		fmt.Fprintf(table, "After a rack loss:\t%s\n", formatRackLossStatus(*status.RackLoss))
	}
}

func formatRackLossStatus(loss statusadmin.RackLossStatus) string {
	switch {
	case loss.MinFaultTolerance < 0:
		return "data would be unreadable"
	case loss.MinFaultTolerance == 0:
		return fmt.Sprintf("no further node loss: without rack %s, %s have no parity until they are repaired; "+
			"`restripe advise` estimates the risk", loss.WorstRack, FormatBytes(loss.LogicalBytesWithoutParity))
	}
	return english.Plural(loss.MinFaultTolerance, "further node loss", "")
}

func formatTotals(status *statusadmin.Status) string {
	text := FormatStorage(status) + ", " + english.Plural(status.VolumeCount, "volume", "")
	if status.MissingTabletCount > 0 {
		text = "at least " + text
		if status.VolumeCount == 0 {
			text = "unknown"
		}
		text += "; the totals lack " + english.Plural(status.MissingTabletCount, "tablet", "")
	}
	if knownCount := status.StaleTabletCount - status.MissingTabletCount; knownCount > 0 {
		text += fmt.Sprintf("; the figures of %s are up to %s old",
			english.Plural(knownCount, "tablet", ""), formatAge(status.StaleSeconds))
	}
	return text
}

func formatFaultTolerance(status *statusadmin.Status) string {
	text := english.Plural(status.MinFaultTolerance, "further node loss", "")
	switch {
	case status.UnavailableTabletCount > 0:
		return "none; unknown for the shards while " +
			english.Plural(status.UnavailableTabletCount, "tablet is", "tablets are") + " unavailable"
	case status.MinFaultTolerance < 0 && status.IsFaultToleranceKnown:
		return "none; some data is unreadable"
	case status.MinFaultTolerance < 0:
		return "unknown; last known: some data was unreadable"
	case status.IsFaultToleranceKnown:
		return text
	case status.MissingTabletCount > 0:
		return "unknown; at most " + text
	case status.StaleTabletCount > 0:
		return fmt.Sprintf("unknown; last known: %s, %s ago", text, formatAge(status.StaleSeconds))
	}
	return "unknown; last known: " + text
}

func formatAge(seconds float64) string {
	return (time.Duration(math.Ceil(seconds)) * time.Second).String()
}

// FormatStorage returns the logical bytes, the stored bytes and their ratio.
func FormatStorage(status *statusadmin.Status) string {
	text := fmt.Sprintf("%s logical, %s stored", FormatBytes(status.LogicalBytes), FormatBytes(status.StoredBytes))
	if status.LogicalBytes > 0 {
		text += fmt.Sprintf(" (%.2fx)", float64(status.StoredBytes)/float64(status.LogicalBytes))
	}
	return text
}
