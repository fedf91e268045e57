package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"restripe/internal/admin"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

// fixedSettingNames are the flags whose values are chosen when the cluster is created.
var fixedSettingNames = []string{"profile", "parity-basis", "data-slots", "chunk-size"}

func newSettingsFlags(settings *metadata.Settings) *pflag.FlagSet {
	flags := pflag.NewFlagSet("settings", pflag.ContinueOnError)
	addSettingsFlags(flags, settings)
	return flags
}

func newSettingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "settings", Short: "Show the cluster's settings, after changing those whose flags are passed",
	}
	isJSON := addJSONFlag(command.Flags())
	passedFlags := newSettingsFlags(new(metadata.NewDefaultSettings()))
	// A flag that is not passed keeps the cluster's value, so the help shows no default.
	passedFlags.VisitAll(func(flag *pflag.Flag) {
		flag.DefValue, flag.Hidden = "0", slices.Contains(fixedSettingNames, flag.Name)
		if flag.Value.Type() == "bool" {
			flag.DefValue = "false"
		}
	})
	command.Flags().AddFlagSet(passedFlags)
	var passedDomain *placement.Domain
	command.Flags().Func("failure-domain", "all data survives the loss of one `node|host|rack`",
		func(name string) error {
			domain, err := placement.ParseDomain(name)
			passedDomain = &domain
			return err
		})
	return setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) error {
		next, err := client.ChangeSettings(ctx, func(settings *metadata.Settings) error {
			return applyPassedSettings(newSettingsFlags(settings), passedFlags)
		})
		if err != nil {
			return err
		}
		if passedFlags.Changed("parity-slots") {
			deficit, err := client.DescribeMetadataDeficit(ctx)
			if err != nil {
				return err
			}
			if deficit != "" {
				fmt.Fprintln(command.ErrOrStderr(), "Warning:", deficit)
			}
		}
		if passedDomain != nil {
			if err := client.SetFailureDomain(ctx, *passedDomain); err != nil {
				return err
			}
		}
		domain, err := client.GetFailureDomain(ctx)
		if err != nil {
			return err
		}
		values := map[string]string{"failure-domain": domain.String()}
		if *isJSON {
			values = map[string]string{"failure_domain": domain.String()}
		}
		newSettingsFlags(&next).VisitAll(func(flag *pflag.Flag) { values[flag.Name] = flag.Value.String() })
		return printReport(command, *isJSON, values, printSettings)
	})
}

// applyPassedSettings copies the changed ones of passedFlags to flags, which hold the cluster's values.
func applyPassedSettings(flags, passedFlags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		passed := passedFlags.Lookup(flag.Name)
		switch current := flag.Value.String(); {
		case !passed.Changed || passed.Value.String() == current:
		case slices.Contains(fixedSettingNames, flag.Name):
			err = errors.Join(err,
				fmt.Errorf("--%s cannot change from %s: it is fixed when the cluster is created", flag.Name, current))
		default:
			err = errors.Join(err, flag.Value.Set(passed.Value.String()))
		}
	})
	return err
}

func printSettings(output io.Writer, values map[string]string) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		fmt.Fprintf(output, "%-19s %s\n", name, values[name])
	}
}
