package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/cli/display"
	"restripe/internal/tablet"
)

func newDeclareLostCommand() *cobra.Command {
	command := &cobra.Command{Use: "declare-lost ADDRESS...", Short: "Let a cluster start without metadata servers that are absent, before the repair delay"}
	var declaration tablet.LossDeclaration
	command.Flags().BoolVar(&declaration.AssumesNoOldDisk, "risk-losing-writes", false,
		"start with a bare majority, such as 4 of 7 voters; acknowledged writes are lost if one of them has an old copy of its disk")
	isJSON := addJSONFlag(command.Flags())
	setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) error {
		report, err := client.DeclareLost(ctx, declaration)
		if err != nil {
			return err
		}
		return printReport(command, *isJSON, report, display.PrintLossReport)
	})
	command.Args = func(_ *cobra.Command, addresses []string) error {
		if len(addresses) == 0 {
			return errors.New("declare-lost needs the HOST:PORT address of each absent server")
		}
		declaration.Addresses = addresses
		return nil
	}
	return command
}
