package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/admin/dataadmin"
	"restripe/internal/cli/display"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/metadata"
)

func newObjectCommand() *cobra.Command {
	return newCommandGroup("object", "Find the chunks of an object, and the objects that are damaged",
		newLocateCommand(), newDamagedCommand())
}

func newLocateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "locate BUCKET KEY", Short: "Show the volume, shard, node, rack and health of each chunk of an object",
	}
	versionText, isJSON := command.Flags().String("version", "", "version `ID` (default the current version)"),
		addJSONFlag(command.Flags())
	setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) (err error) {
		var versionID metadata.VersionID
		if command.Flags().Changed("version") {
			if versionID, err = metadata.ParseVersionID(*versionText); err != nil {
				return err
			}
		}
		location, err := client.LocateObject(ctx, command.Flags().Arg(0), command.Flags().Arg(1), versionID)
		if err != nil {
			return err
		}
		return printReport(command, *isJSON, location, display.PrintLocation)
	})
	command.Args = cobra.ExactArgs(2)
	return command
}

func newDamagedCommand() *cobra.Command {
	command := &cobra.Command{Use: "damaged", Short: "List the object versions that are below full redundancy"}
	request := dataadmin.DamageRequest{MinCondition: redundancy.Degraded}
	command.Flags().IntVar(&request.Limit, "limit", 1000, "size of a page")
	command.Flags().StringVar(&request.Cursor, "cursor", "", "continue after the page that printed this `cursor`")
	allowEmptyValue(command.Flags(), "cursor")
	isUnreadable := command.Flags().Bool("unreadable", false, "list only those that are unreadable, or may be")
	isJSON := addJSONFlag(command.Flags())
	command.PreRunE = func(*cobra.Command, []string) error {
		if request.Limit < 1 {
			return fmt.Errorf("--limit must be positive, got %d", request.Limit)
		}
		return nil
	}
	// A page may need a scan of all objects, so there is no default timeout.
	return setAdminAction(command, 0, func(ctx context.Context, client *admin.Client) error {
		if *isUnreadable {
			request.MinCondition = redundancy.Unverified
		}
		report, err := client.ListDamagedObjects(ctx, request)
		if err != nil {
			return err
		}
		return printReport(command, *isJSON, report, display.PrintDamage)
	})
}
