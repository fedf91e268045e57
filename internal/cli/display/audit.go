package display

import (
	"fmt"
	"io"
	"time"

	"restripe/internal/admin/certadmin"
)

// PrintAuditEvents prints one row per event.
func PrintAuditEvents(output io.Writer, report *certadmin.AuditReport) {
	table := newTable(output)
	fmt.Fprintln(table, "SEQUENCE\tTIME\tCALLER\tMETHOD\tARGUMENTS")
	for _, event := range report.Events {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n",
			event.Sequence, event.Time.Format(time.RFC3339), event.Caller, event.Method, event.Arguments)
	}
	table.Flush()
	if report.DeletedCount > 0 {
		fmt.Fprintf(output, "The log is full, and events 1 to %d have been deleted.\n", report.DeletedCount)
	}
}
