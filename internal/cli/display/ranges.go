package display

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/describe"
	"restripe/internal/admin/statusadmin"
)

func printRanges(table io.Writer, status statusadmin.RangeStatus) {
	if status.RangeCount == 0 && status.HashedBucketCount == 0 {
		return
	}
	summary := fmt.Sprintf("%d, %d being transferred", status.RangeCount, len(status.Transfers))
	if status.HashedBucketCount > 0 {
		summary += "; " + english.Plural(status.HashedBucketCount, "hashed bucket", "") + " to convert"
	}
	fmt.Fprintf(table, "Key ranges:\t%s\n", summary)
	var lines []string
	for _, transfer := range status.Transfers {
		line := fmt.Sprintf("%s from tablet %d to %d (%s), %s so far", transfer.Bucket, transfer.Source,
			transfer.Destination, transfer.Reason, english.Plural(int(transfer.RecordCount), "record", ""))
		if transfer.Failure != "" {
			line += "; delayed: " + transfer.Failure
		}
		lines = append(lines, line)
	}
	for _, line := range describe.LimitLines(lines, maxProblemCount) {
		fmt.Fprintf(table, "  transfer:\t%s\n", line)
	}
}
