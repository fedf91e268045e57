package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/cli/display"
	"restripe/internal/config"
)

const (
	configVariable = "RESTRIPE_CONFIG"
	// requestTimeout is the default limit of a command that does not wait for background work.
	requestTimeout = 30 * time.Second
)

func addConfigFlag(command *cobra.Command) {
	command.Flags().String("config", "", "configuration `file` (default $"+configVariable+")")
}

// getConfigPath returns the path from --config or else from the environment.
func getConfigPath(command *cobra.Command) (string, error) {
	flagValue, err := command.Flags().GetString("config")
	if err != nil {
		return "", err
	}
	if path := cmp.Or(flagValue, os.Getenv(configVariable)); path != "" {
		return path, nil
	}
	return "", fmt.Errorf("no configuration file: pass --config FILE or set %s", configVariable)
}

func loadServerConfig(command *cobra.Command) (config.Server, error) {
	path, err := getConfigPath(command)
	if err != nil {
		return config.Server{}, err
	}
	return config.LoadServer(path)
}

func openAdminClient(command *cobra.Command) (*admin.Client, error) {
	path, err := getConfigPath(command)
	if err != nil {
		return nil, err
	}
	adminConfig, err := config.LoadAdmin(path)
	if err != nil {
		return nil, err
	}
	return admin.NewClient(adminConfig)
}

// setAdminAction adds --config and --timeout to command, and makes it run action with a client of that cluster.
// If the command has a --wait flag that is set, only an explicit --timeout applies.
func setAdminAction(
	command *cobra.Command, defaultTimeout time.Duration, action func(context.Context, *admin.Client) error,
) *cobra.Command {
	addConfigFlag(command)
	usage := "time limit; 0 is none"
	if command.Flags().Lookup("wait") != nil {
		usage += ", which is the default with --wait"
	}
	timeout := command.Flags().Duration("timeout", defaultTimeout, usage)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := openAdminClient(command)
		if err != nil {
			return err
		}
		defer client.Close()
		client.SetRestoreEpochPinning(true)
		if shouldWait, _ := command.Flags().GetBool("wait"); shouldWait && !command.Flags().Changed("timeout") {
			*timeout = 0
		}
		return runWithTimeout(command.Context(), *timeout, func(ctx context.Context) error {
			return client.RunWithCredentials(ctx, func(ctx context.Context) error { return action(ctx, client) })
		})
	}
	return command
}

// printOnSuccess returns err, after printing message if err is nil.
func printOnSuccess(command *cobra.Command, message string, err error) error {
	if err == nil {
		fmt.Fprintln(command.OutOrStdout(), message)
	}
	return err
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show health, stored bytes, cohorts, tablets and nodes"}
	isJSON := addJSONFlag(command.Flags())
	return setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) error {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		return printReport(command, *isJSON, status, display.PrintStatus)
	})
}

func newWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "healthy",
		Short: "Wait until every volume and tablet is at full redundancy, and every node that is up is audited",
	}
	setAdminAction(command, 5*time.Minute, func(ctx context.Context, client *admin.Client) error {
		outages, err := client.WaitForRedundancy(ctx)
		if err == nil {
			for _, warning := range client.ListFailureDomainWarnings() {
				fmt.Fprintln(command.OutOrStdout(), "Warning: "+warning)
			}
		}
		if len(outages) > 0 {
			return printOnSuccess(command,
				"No repair or audit is pending.\nOutage: "+strings.Join(outages, "\nOutage: "), err)
		}
		return printOnSuccess(command, "The cluster is healthy.", err)
	})
	return newCommandGroup("wait", "Wait for a condition of the cluster", command)
}

func newScrubCommand() *cobra.Command {
	return newMaintenanceCommand("scrub", "Verify the checksums and parity of all volumes", "Scrub",
		(*admin.Client).Scrub)
}

func newGarbageCommand() *cobra.Command {
	var command *cobra.Command
	var skipsPacking bool
	collectGarbage := func(client *admin.Client, ctx context.Context, shouldWait bool) error {
		if skipsPacking {
			return client.FreeGarbage(ctx, shouldWait)
		}
		if err := client.CollectGarbage(ctx, shouldWait); err != nil || !shouldWait {
			return err
		}
		failure, err := client.CheckPacking(ctx)
		if err == nil {
			err = client.CheckErasure(ctx)
		}
		if err == nil && failure != "" {
			command.PrintErrln("Warning: packing or compaction is incomplete:", failure)
		}
		return err
	}
	command = newMaintenanceCommand("gc", "Reclaim now what no reader needs, pack small objects and compact volumes",
		"Garbage collection", collectGarbage)
	command.Flags().BoolVar(&skipsPacking, "no-pack", false,
		"copy nothing: leave packing, compaction and the deleted bytes in packed rows to the background")
	return command
}

func newMaintenanceCommand(
	name, description, taskName string, startTask func(*admin.Client, context.Context, bool) error,
) *cobra.Command {
	command := &cobra.Command{Use: name, Short: description}
	shouldWait := command.Flags().Bool("wait", false, "return when it has finished")
	return setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) error {
		message := taskName + " started."
		if *shouldWait {
			message = taskName + " finished."
		}
		return printOnSuccess(command, message, startTask(client, ctx, *shouldWait))
	})
}
