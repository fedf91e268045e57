package display

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin"
)

const unknownVersion = "unknown"

// PrintUpgrade prints the format level, the nodes of each release, and those that cannot join.
func PrintUpgrade(output io.Writer, status *admin.UpgradeStatus) {
	table := newTable(output)
	defer table.Flush()
	fmt.Fprintf(table, "Format level:\t%s\n", formatLevel(status))
	var reasons []string
	for _, refused := range status.RefusedNodes {
		reasons = append(reasons, fmt.Sprintf("node %s: %s", refused.Name, refused.Reason))
	}
	for _, reason := range admin.LimitLines(reasons, maxProblemCount) {
		fmt.Fprintf(table, "Cannot join:\t%s\n", reason)
	}
	var rows []string
	for _, group := range status.Releases {
		rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%d\t%s",
			cmp.Or(group.Version, unknownVersion), group.MinLevel, group.MaxLevel,
			group.NodeCount, admin.JoinNames(group.Nodes)))
	}
	printRows(table, "RELEASE\tMIN LEVEL\tMAX LEVEL\tNODES\tNAMES", rows)
}

func formatLevel(status *admin.UpgradeStatus) string {
	switch status.State {
	case admin.UpgradeMixed:
		return fmt.Sprintf("%d; only some nodes support a later one, and every node can go back", status.ActiveLevel)
	case admin.UpgradeReady:
		return fmt.Sprintf("%d; every node can go back until `restripe upgrade finalize` activates level %d",
			status.ActiveLevel, status.AvailableLevel)
	case admin.UpgradeFinalizing:
		return fmt.Sprintf("%d; level %d is being activated", status.ActiveLevel, status.RequiredLevel)
	}
	return fmt.Sprint(status.ActiveLevel)
}

// printReleases prints the lines of `status`. status may be nil.
func printReleases(table io.Writer, status *admin.UpgradeStatus) {
	if status == nil {
		return
	}
	var groups []string
	for _, group := range status.Releases {
		version := cmp.Or(group.Version, unknownVersion)
		groups = append(groups, version+" on "+english.Plural(group.NodeCount, "node", ""))
	}
	fmt.Fprintf(table, "Release:\t%s\n", strings.Join(admin.LimitLines(groups, maxProblemCount), ", "))
	fmt.Fprintf(table, "Format level:\t%s\n", formatLevel(status))
}
