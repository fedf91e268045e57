package cli

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"restripe/internal/base/release"
)

func describeVersion() string {
	info := release.GetInfo()
	return fmt.Sprintf("%s %s %s/%s", info.Version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "version", Short: "Print the version and the platform, or with --json the format levels",
		Args: cobra.NoArgs,
	}
	isJSON := addJSONFlag(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) error {
		return printReport(command, *isJSON, release.GetInfo(), func(output io.Writer, _ release.Info) {
			fmt.Fprintln(output, "restripe version", describeVersion())
		})
	}
	return command
}
