package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"restripe/internal/server"
)

func newFormatCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "format --config FILE",
		Short: "Prepare an empty disk as the replacement of a node's former one",
		Long: `Prepare an empty disk as the replacement of a node's former one.

FILE is that of the node, which must be stopped. Run the command as the server's user, once the new disk is mounted.
It refuses a disk that is not empty, and deletes nothing. A node with a new name needs no format.`,
		Args: cobra.NoArgs,
	}
	addConfigFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		serverConfig, err := loadServerConfig(command)
		if err != nil {
			return err
		}
		formattedPaths, err := server.FormatDisk(serverConfig)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Formatted %s for node %s.\n",
			strings.Join(formattedPaths, " and "), serverConfig.Name)
		return err
	}
	return command
}
