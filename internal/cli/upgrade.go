package cli

import (
	"context"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/admin/configadmin"
	"restripe/internal/cli/display"
)

func newUpgradeCommand() *cobra.Command {
	type action func(*admin.Client, context.Context) (*configadmin.UpgradeStatus, error)
	newSubcommand := func(name, description string, run action) *cobra.Command {
		return setKeyAction(&cobra.Command{Use: name, Short: description}, display.PrintUpgrade,
			func(ctx context.Context, client *admin.Client) (*configadmin.UpgradeStatus, error) {
				return run(client, ctx)
			})
	}
	return newCommandGroup("upgrade", "Follow and finalize a rolling upgrade",
		newSubcommand("status", "Show the releases of the nodes, and the active format level",
			(*admin.Client).GetUpgradeStatus),
		newSubcommand("finalize", "Activate the formats of the new release, after which no node can go back",
			(*admin.Client).FinalizeUpgrade))
}
