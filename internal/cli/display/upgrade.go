package display

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/configadmin"
	"restripe/internal/admin/describe"
)

const unknownVersion = "unknown"

// PrintUpgrade prints the format level, the nodes of each release, and those that cannot join.
func PrintUpgrade(output io.Writer, status *configadmin.UpgradeStatus) {
	table := newTable(output)
	defer table.Flush()
	fmt.Fprintf(table, "Format level:\t%s\n", formatLevel(status))
	var reasons []string
	for _, refused := range status.RefusedNodes {
		reasons = append(reasons, fmt.Sprintf("node %s: %s", refused.Name, refused.Reason))
	}
	for _, reason := range describe.LimitLines(reasons, maxProblemCount) {
		fmt.Fprintf(table, "Cannot join:\t%s\n", reason)
	}
	var rows []string
	for _, group := range status.Releases {
		rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%d\t%s",
			cmp.Or(group.Version, unknownVersion), group.MinLevel, group.MaxLevel,
			group.NodeCount, describe.JoinNames(group.Nodes)))
	}
	printRows(table, "RELEASE\tMIN LEVEL\tMAX LEVEL\tNODES\tNAMES", rows)
}

func formatLevel(status *configadmin.UpgradeStatus) string {
	switch status.State {
	case configadmin.UpgradeMixed:
		return fmt.Sprintf("%d; only some nodes support a later one, and every node can go back", status.ActiveLevel)
	case configadmin.UpgradeReady:
		return fmt.Sprintf("%d; every node can go back until `restripe upgrade finalize` activates level %d",
			status.ActiveLevel, status.AvailableLevel)
	case configadmin.UpgradeFinalizing:
		return fmt.Sprintf("%d; level %d is being activated", status.ActiveLevel, status.RequiredLevel)
	}
	return fmt.Sprint(status.ActiveLevel)
}

// printReleases prints the lines of `status`. status may be nil.
func printReleases(table io.Writer, status *configadmin.UpgradeStatus) {
	if status == nil {
		return
	}
	var groups []string
	for _, group := range status.Releases {
		version := cmp.Or(group.Version, unknownVersion)
		groups = append(groups, version+" on "+english.Plural(group.NodeCount, "node", ""))
	}
	fmt.Fprintf(table, "Release:\t%s\n", strings.Join(describe.LimitLines(groups, maxProblemCount), ", "))
	fmt.Fprintf(table, "Format level:\t%s\n", formatLevel(status))
}
