package cli

import (
	"context"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/cli/display"
)

func newUpgradeCommand() *cobra.Command {
	status := &cobra.Command{Use: "status", Short: "Show the releases of the nodes, and the active format level"}
	setKeyAction(status, display.PrintUpgrade, func(ctx context.Context, client *admin.Client) (*admin.UpgradeStatus, error) {
		return client.GetUpgradeStatus(ctx)
	})
	finalize := &cobra.Command{
		Use: "finalize", Short: "Activate the formats of the new release, after which no node can go back",
	}
	setKeyAction(finalize, display.PrintUpgrade, func(ctx context.Context, client *admin.Client) (*admin.UpgradeStatus, error) {
		return client.FinalizeUpgrade(ctx)
	})
	return newCommandGroup("upgrade", "Follow and finalize a rolling upgrade", status, finalize)
}
