package cli

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"restripe/internal/admin"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/cluster/access"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

// completionTimeout bounds the time for which a completion asks the cluster.
const completionTimeout = 2 * time.Second

// registerCompletions adds completions to the flags of command and of all its subcommands.
func registerCompletions(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if complete := selectFlagCompletion(flag); complete != nil {
			_ = command.RegisterFlagCompletionFunc(flag.Name, complete) // Only a flag that is missing or has a completion fails.
		}
	})
	// The commands that select nodes by --rack also take node names.
	if command.Flags().Lookup("rack") != nil {
		command.ValidArgsFunction = newNodeCompletion(func(node statusadmin.NodeStatus) string { return node.Name })
	}
	for _, subcommand := range command.Commands() {
		registerCompletions(subcommand)
	}
}

// selectFlagCompletion returns nil for a flag that keeps the shell's completion of file names.
func selectFlagCompletion(flag *pflag.Flag) cobra.CompletionFunc {
	valueName, _ := pflag.UnquoteUsage(flag)
	switch {
	case valueName == "profile":
		return completeProfile
	case valueName == "basis":
		return cobra.FixedCompletions([]string{string(erasure.Nested), string(erasure.Separate)},
			cobra.ShellCompDirectiveNoFileComp)
	case flag.Name == "rights":
		return cobra.FixedCompletions(append(access.AllRights.ListNames(), "all", "none"),
			cobra.ShellCompDirectiveNoFileComp)
	case flag.Name == "cohort":
		return newNodeCompletion(func(node statusadmin.NodeStatus) string { return node.Cohort })
	case flag.Name == "rack":
		return newNodeCompletion(func(node statusadmin.NodeStatus) string { return node.Rack })
	case valueName == "directory":
		return cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs)
	case slices.Contains([]string{"", "file", "path", "directories"}, valueName):
		return nil
	}
	return cobra.NoFileCompletions
}

// queryCluster runs query if command names a cluster. A completion has no way to report a failure.
func queryCluster(command *cobra.Command, query func(context.Context, *admin.Client)) {
	client, err := openAdminClient(command)
	if err != nil {
		return
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	query(ctx, client)
}

// completeProfile offers the profiles of the cluster's code, or else of the default one.
func completeProfile(command *cobra.Command, _ []string, _ string) (profiles []string, _ cobra.ShellCompDirective) {
	code := metadata.NewDefaultSettings().Code
	queryCluster(command, func(ctx context.Context, client *admin.Client) {
		if settings, err := client.GetSettings(ctx); err == nil {
			code = settings.Code
		}
	})
	for _, profile := range code.ListProfiles() {
		profiles = append(profiles, profile.String())
	}
	return profiles, cobra.ShellCompDirectiveNoFileComp
}

func newNodeCompletion(getValue func(statusadmin.NodeStatus) string) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, _ string) (values []string, _ cobra.ShellCompDirective) {
		queryCluster(command, func(ctx context.Context, client *admin.Client) {
			if status, err := client.GetRecentStatus(ctx, completionTimeout); err == nil {
				for _, node := range status.Nodes {
					values = append(values, getValue(node))
				}
			}
		})
		slices.Sort(values)
		return slices.Compact(values), cobra.ShellCompDirectiveNoFileComp
	}
}
