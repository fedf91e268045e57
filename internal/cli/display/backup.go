package display

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/backup"
)

// PrintBackup describes a backup that has been verified.
func PrintBackup(output io.Writer, manifest *backup.Manifest) {
	fmt.Fprintf(output, "The backup of %s is complete: %s, %s.\n", manifest.StartedAt.Format(time.RFC3339),
		english.Plural(len(manifest.Files), "tablet", ""), FormatBytes(manifest.CountBytes()))
	if manifest.MasterKey != "" {
		fmt.Fprintf(output, "It needs master key %s, which it does not contain.\n", manifest.MasterKey)
	}
}

// PrintRestore describes a finished restore.
func PrintRestore(output io.Writer, report *backup.RestoreReport) {
	fmt.Fprintf(output, "Restored %d tablets from the backup of %s. %d nodes answered.\n", report.TabletCount,
		report.BackupTime.Format(time.RFC3339), report.NodeCount)
	if len(report.MissingNodes) > 0 {
		fmt.Fprintf(output, "Missing storage nodes: %s.\n", strings.Join(report.MissingNodes, ", "))
	}
	for _, name := range slices.Sorted(maps.Keys(report.UnreadableFileCounts)) {
		fmt.Fprintf(output, "Node %s cannot read %s. If objects are unreadable, correct that and restore again.\n",
			name, english.Plural(report.UnreadableFileCounts[name], "shard file", ""))
	}
	if report.MovedExtentCount > 0 {
		fmt.Fprintf(output, "Found %s that packing or compaction has moved since the backup.\n",
			english.Plural(int(report.MovedExtentCount), "extent", ""))
	}
	if report.LostRowCount > 0 {
		fmt.Fprintf(output,
			"%s no longer stored. List the affected objects with: restripe object damaged --unreadable\n",
			english.Plural(int(report.LostRowCount), "row is", "rows are"))
	}
	fmt.Fprintf(output, "%s that the backup does not list are quarantined.\n", FormatBytes(report.QuarantinedBytes))
}
