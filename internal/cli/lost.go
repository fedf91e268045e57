package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/cli/display"
	"restripe/internal/tablet"
)

const declarationRisk = "acknowledged writes can be lost if a running server has an old copy of its disk"

func newDeclareLostCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "declare-lost ADDRESS...", Short: "Let a cluster start without metadata servers that are absent",
	}
	var declaration tablet.LossDeclaration
	isRiskAccepted := command.Flags().Bool("risk-losing-writes", false, "required: accept that "+declarationRisk)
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
		if !*isRiskAccepted {
			return errors.New(declarationRisk + ": start the absent servers, or pass --risk-losing-writes")
		}
		declaration.Addresses = addresses
		return nil
	}
	return command
}
