package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/telemetry"
)

const profileTimeout = 5 * time.Minute

func newProfileCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "profile NAME", Short: "Write a profile of a node's process to standard output, for go tool pprof",
	}
	var request telemetry.ProfileRequest
	command.Flags().StringVar(&request.Kind, "kind", "cpu", "`kind` of profile: cpu, heap, allocs or goroutine")
	command.Flags().DurationVar(&request.Duration, "duration", 10*time.Second, "length of a cpu profile")
	setAdminAction(command, profileTimeout, func(ctx context.Context, client *admin.Client) error {
		profile, err := client.GetNodeProfile(ctx, command.Flags().Arg(0), request)
		if err != nil {
			return err
		}
		_, err = command.OutOrStdout().Write(profile)
		return err
	})
	command.Args = cobra.ExactArgs(1)
	return command
}
