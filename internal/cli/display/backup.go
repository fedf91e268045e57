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
	"restripe/internal/cluster"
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
	printAccessReport(output, report.AccessReport)
	fmt.Fprintln(output, "Other changes after the backup are lost: objects, locks, new keys, quotas, settings, default "+
		"encryption, audit events, and the traffic in `restripe usage`.")
}

var restrictionFormats = map[cluster.RestrictionKind]string{
	cluster.KeyRevocation:       "Access key %s stays revoked.\n",
	cluster.RightsReduction:     "Access key %s has lost rights since the backup, and now has none: grant them again.\n",
	cluster.CustomerSuspension:  "Customer %s stays suspended.\n",
	cluster.MasterKeyActivation: "Master key %s stays active.\n",
}

func printAccessReport(output io.Writer, report backup.AccessReport) {
	for _, entry := range report.RepeatedRestrictions {
		fmt.Fprintf(output, restrictionFormats[entry.Kind], entry.Subject)
	}
	if report.MayLackRestrictions {
		fmt.Fprintln(output, "Keys that were revoked, and customers that were suspended, after the backup may work "+
			"again: check `restripe key list`, and repeat those changes.")
	}
	if report.InactiveMasterKey != "" {
		fmt.Fprintf(output, "Master key %s is not active: run `restripe encryption activate` before you delete an "+
			"earlier key.\n", report.InactiveMasterKey)
	}
}
