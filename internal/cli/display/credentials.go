package display

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"restripe/internal/admin/certadmin"
	"restripe/internal/admin/describe"
)

// PrintCertificates prints one row per certificate.
func PrintCertificates(output io.Writer, certificates []certadmin.CertificateReport) {
	table := newTable(output)
	fmt.Fprintln(table, "NAME\tROLES\tSERIAL\tSTATE")
	for _, certificate := range certificates {
		var roles []string
		for _, role := range certificate.Roles {
			roles = append(roles, string(role))
		}
		state := "valid"
		if certificate.IsRevoked {
			state = "revoked"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n",
			cmp.Or(certificate.Name, "-"), cmp.Or(strings.Join(roles, ","), "-"), certificate.Serial, state)
	}
	table.Flush()
}

// PrintIssue prints the files of new credentials, and the next step.
func PrintIssue(output io.Writer, report *certadmin.IssueReport) {
	fmt.Fprintf(output, "Wrote certificate %s of %s to %s.\n", report.Serial, report.Name, report.CredentialsFile)
	if report.ConfigFile != "" {
		fmt.Fprintf(output, "Use it with --config %s, and copy both files together.\n", report.ConfigFile)
	}
	if report.FormerSerial != "" {
		fmt.Fprintf(output, "Copy it to its holder, and then run: restripe credentials revoke %s\n",
			report.FormerSerial)
	}
}

// PrintRotation prints the result of a step, and the next one.
func PrintRotation(output io.Writer, report *certadmin.RotationReport) {
	nextSteps := map[certadmin.RotationStep]certadmin.RotationStep{
		certadmin.TrustStep: certadmin.ReissueStep, certadmin.ReissueStep: certadmin.DistrustStep,
		certadmin.DistrustStep: certadmin.CheckStep,
	}
	if next, exists := nextSteps[report.Step]; exists {
		fmt.Fprintf(output, "Rewrote %d credentials files under %s.\n", report.FileCount, report.Directory)
		fmt.Fprintf(output, "Copy them to their holders, and then run: restripe credentials rotate %s\n", next)
	} else {
		fmt.Fprintln(output, "Every node that is up runs with its latest credentials file.")
	}
	if len(report.DownNodes) > 0 {
		fmt.Fprintf(output, "These nodes are down, and need their latest file to return: %s\n",
			describe.JoinNames(report.DownNodes))
	}
}
