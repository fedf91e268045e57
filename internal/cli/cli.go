// Package cli defines the commands of the restripe binary.
package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"restripe/internal/control/coordinator/membership"
)

// removedNodeExitCode tells a supervisor that a restart of the server would fail too.
const removedNodeExitCode = 3

// RunCommand runs the command in arguments and returns the exit code. A failure is one line on stderr.
func RunCommand(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newCommandGroup("restripe", "An S3 object store that converts stored data between erasure code profiles "+
		"in place",
		newDemoCommand(), newDevCommand(), newServerCommand(), newDeployCommand(), newInitCommand(), newKeyCommand(),
		newNodeCommand(), newObjectCommand(), newMetadataCommand(),
		newConvertCommand(), newStatusCommand(), newSettingsCommand(), newWaitCommand(), newScrubCommand(),
		newGarbageCommand(), newBenchCommand())
	root.AddCommand(newCohortCommand(), newAdviseCommand())
	root.AddCommand(newUsageCommand(), newCustomerCommand(), newImportCommand(), newEncryptionCommand())
	root.AddCommand(newDashboardCommand(), newFormatCommand(), newVersionCommand())
	root.AddCommand(newAuditCommand(), newCredentialsCommand(), newUpgradeCommand())
	root.Version = describeVersion()
	registerCompletions(root)
	requireDecimalFlags(root)
	refuseRepeatedFlags(root)
	refuseEmptyValues(root)
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetArgs(arguments)
	output := &checkedOutput{destination: stdout}
	root.SetOut(output)
	root.SetErr(stderr)
	err := root.ExecuteContext(ctx)
	if err == nil {
		err = output.getError()
	}
	if err != nil {
		fmt.Fprintln(stderr, "restripe:", strings.ReplaceAll(strings.TrimSpace(err.Error()), "\n", "; "))
		if membership.IsFinalRefusal(err) {
			return removedNodeExitCode
		}
		return 1
	}
	return 0
}

// newCommandGroup returns a command that only holds subcommands. By default cobra would print the help and exit
// with 0 when a subcommand is misspelled.
func newCommandGroup(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.HasParent() {
				return command.Help()
			}
			return fmt.Errorf("%s needs a subcommand: see %s --help", command.Name(), command.CommandPath())
		},
	}
	group.AddCommand(subcommands...)
	return group
}

// printReport prints report with printText, or as one JSON document.
func printReport[Report any](
	command *cobra.Command, isJSON bool, report Report, printText func(io.Writer, Report),
) error {
	if !isJSON {
		printText(command.OutOrStdout(), report)
		return nil
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(report)
}
