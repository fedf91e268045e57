package display

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/describe"
	"restripe/internal/admin/recoveryadmin"
)

// PrintLossReport prints the result of a declaration of lost servers.
func PrintLossReport(output io.Writer, report *recoveryadmin.LossReport) {
	fmt.Fprintf(output, "The declaration has reached %s, on which %s waiting. Every tablet has a leader.\n",
		english.Plural(len(report.ReachedServers), "server", ""), english.Plural(len(report.RecoveringTablets),
			"tablet was", "tablets were"))
	if len(report.UnreachedServers) > 0 {
		fmt.Fprintf(output, "Not reached: %s\n", describe.JoinNames(report.UnreachedServers))
	}
}
