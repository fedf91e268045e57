package display

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/dataadmin"
	"restripe/internal/admin/describe"
	"restripe/internal/admin/nodeadmin"
	"restripe/internal/admin/statusadmin"
)

// NewPendingPrinter returns a function that prints what a wait is waiting for, at most once per progressLineInterval.
func NewPendingPrinter(output io.Writer) func(pending string) {
	printTime := time.Now()
	return func(pending string) {
		if pending != "" && time.Since(printTime) >= progressLineInterval {
			fmt.Fprintln(output, pending)
			printTime = time.Now()
		}
	}
}

func formatNodeState(node statusadmin.NodeStatus) string {
	text := strings.TrimSuffix(node.State+": "+node.Reason, ": ")
	if node.IsDraining {
		text += ", draining"
	}
	if node.UnconfirmedLabels != nil {
		text += ", unconfirmed " + node.UnconfirmedLabels.String()
	}
	if !node.MaintenanceExpiry.IsZero() {
		text += ", maintenance until " + node.MaintenanceExpiry.Format(time.RFC3339)
	}
	return text
}

func printBacklog(output io.Writer, backlog nodeadmin.Backlog) {
	if backlog.WaitReason != "" {
		fmt.Fprintf(output, "Waiting: %s\n", backlog.WaitReason)
	}
	for _, blocked := range backlog.Blocked {
		fmt.Fprintf(output, "Blocked: volume %s: %s\n", blocked.Volume, blocked.Reason)
	}
}

// PrintDrainPlan prints what a possible drain would move.
func PrintDrainPlan(output io.Writer, plan *nodeadmin.DrainPlan) {
	fmt.Fprintf(output, "A drain of %s would move %s in %s, and %s.\n", english.Plural(len(plan.Nodes), "node", ""),
		FormatBytes(plan.StoredBytes), english.Plural(plan.ShardCount, "shard", ""),
		english.Plural(plan.ReplicaCount, "tablet replica", ""))
	for _, cohort := range slices.Sorted(maps.Keys(plan.CopiedBytesByCohort)) {
		fmt.Fprintf(output, "  to cohort %s: %s\n", cohort, FormatBytes(plan.CopiedBytesByCohort[cohort]))
	}
	fmt.Fprintf(output, "  duration: about %s\n", formatSeconds(plan.DurationSeconds))
	fmt.Fprintln(output, "The drain is possible. Nothing has been changed.")
}

// PrintNodeReport prints one line per node, and the state of drains and of a rebalance.
func PrintNodeReport(output io.Writer, report *nodeadmin.NodeReport) {
	table := newTable(output)
	defer table.Flush()
	fmt.Fprintln(table, "NODE\tSTATE\tRACK\tCOHORT\tADDRESS\tSHARDS\tSTORED\tFREE\tREPLICAS")
	for _, node := range report.Nodes {
		state := formatNodeState(node.NodeStatus)
		if node.IsEmpty() {
			state = strings.Replace(state, "draining", "drained", 1)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\t%s\t%s\t%d\n", node.Name, state, node.Rack, node.Cohort,
			node.Address,
			node.ShardCount, FormatBytes(node.StoredBytes), FormatBytes(node.FreeBytes), node.ReplicaCount)
	}
	if report.Drain.VolumeCount > 0 {
		fmt.Fprintf(table, "\n%s yet to leave the draining nodes.\n",
			english.Plural(report.Drain.VolumeCount, "volume has", "volumes have"))
		printBacklog(table, report.Drain)
	}
	if report.IsRebalancing {
		fmt.Fprintln(table, "\nA rebalance is running.")
	}
}

// PrintStopReport prints the verdict on a stop.
func PrintStopReport(output io.Writer, report *nodeadmin.StopReport) {
	if len(report.OmittedNodes) > 0 {
		fmt.Fprintf(output, "Down already, and not in maintenance unless selected by name: %s.\n",
			describe.JoinNames(report.OmittedNodes))
	}
	if err := report.GetError(); err != nil {
		fmt.Fprintln(output, "Warning:", err)
		return
	}
	fmt.Fprintf(output, "It is safe to stop %s. Their data would survive %s.\n",
		describe.JoinNames(report.Nodes), english.Plural(report.MinFaultTolerance, "further node loss", ""))
}

// PrintRebalance prints the moves that remain, and the nodes that they change.
func PrintRebalance(output io.Writer, report *nodeadmin.RebalanceReport) {
	table := newTable(output)
	defer table.Flush()
	if report.IsRunning {
		fmt.Fprintf(table, "The rebalance is running, and %s moving.\n",
			english.Plural(report.MovingCount, "volume is", "volumes are"))
	}
	if report.Planned.VolumeCount == 0 {
		fmt.Fprintln(table, "No further move would make the nodes more even.")
	} else {
		fmt.Fprintf(table, "To move: %s of %s.\n", FormatBytes(report.PlannedBytes),
			english.Plural(report.Planned.VolumeCount, "volume", ""))
	}
	printBacklog(table, report.Planned)
	var rows []string
	for _, node := range report.Nodes {
		if len(report.Nodes) <= maxListedCount || node.PlannedBytes > node.StoredBytes {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%s", node.Name, node.Cohort,
				FormatBytes(node.StoredBytes), FormatBytes(node.PlannedBytes), FormatBytes(node.TargetBytes)))
		}
	}
	printRows(table, "NODE\tCOHORT\tSTORED\tAFTER THE MOVES\tEVEN SHARE", rows)
}

// PrintLocation prints the chunks of each row of an object.
func PrintLocation(output io.Writer, location *dataadmin.ObjectLocation) {
	table := newTable(output)
	defer table.Flush()
	fmt.Fprintf(table, "%q in bucket %s, version %s: %s in tablet %d, %s, fault tolerance %d\n",
		location.Key, location.Bucket, location.VersionID, FormatBytes(location.Size), location.Tablet,
		location.Condition, location.FaultTolerance)
	for _, row := range location.Rows {
		fmt.Fprintf(table, "\nBytes %d-%d: volume %s (%s), block %d, chunks of %s, "+
			"%s\nROLE\tSHARD\tNODE\tRACK\tHEALTH\n",
			row.Offset, row.Offset+row.Length-1, row.Volume, row.Profile, row.Block, FormatBytes(
				row.ChunkBytes), row.Condition)
		for _, chunk := range row.Chunks {
			if chunk.IsRetiring {
				chunk.Health += ", retiring"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", chunk.Role, chunk.Shard, chunk.Node, chunk.Rack, chunk.Health)
		}
	}
}

// PrintDamage prints a page of damaged objects. Keys are quoted, because they may contain control characters.
func PrintDamage(output io.Writer, report *dataadmin.DamageReport) {
	table := newTable(output)
	defer table.Flush()
	if len(report.Objects) == 0 {
		fmt.Fprintln(table, "No object matches.")
		return
	}
	fmt.Fprintln(table, "CONDITION\tTOLERANCE\tSIZE\tBUCKET\tVERSION\tKEY")
	for _, object := range report.Objects {
		version := object.VersionID
		if object.UploadID != "" {
			version = "upload:" + object.UploadID
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%q\n", object.Condition, object.FaultTolerance,
			FormatBytes(object.Size), object.Bucket, version, object.Key)
	}
	if report.NextCursor != "" {
		fmt.Fprintf(table, "\nFor the next page, pass --cursor %s\n", report.NextCursor)
	}
}
