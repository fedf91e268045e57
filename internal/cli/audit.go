package cli

import (
	"context"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/cli/display"
	"restripe/internal/cluster/audit"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{Use: "audit", Short: "List the administrative changes and exports of secrets"}
	var query audit.Query
	command.Flags().Uint64Var(&query.After, "after", 0, "list only the events that follow this sequence `number`")
	command.Flags().Uint64Var(&query.LastCount, "last", 0, "list only this `count` of the newest events")
	isJSON := addJSONFlag(command.Flags())
	return setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) error {
		report, err := client.ListAuditEvents(ctx, query)
		if err != nil {
			return err
		}
		return printReport(command, *isJSON, report, display.PrintAuditEvents)
	})
}
