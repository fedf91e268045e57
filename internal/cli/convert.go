package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/cli/display"
	"restripe/internal/erasure"
)

type convertFlags struct {
	request                             waveadmin.ConversionRequest
	isAllSelected, isDryRun, shouldWait bool
}

func newConvertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "convert --to PROFILE (--all | --cohort NAME)",
		Short: "Convert the data of cohorts to another profile",
	}
	var options convertFlags
	flags := command.Flags()
	flags.Var(newProfileValue(&options.request.Profile), "to", "new profile, such as 12+3 or 12-of-15")
	flags.BoolVar(&options.isAllSelected, "all", false, "convert all cohorts")
	flags.StringArrayVar(&options.request.Cohorts, "cohort", nil, "`name` of a cohort to convert; may be repeated")
	flags.BoolVar(&options.isDryRun, "dry-run", false,
		"print the cost and change nothing; fail if the conversion does not fit")
	flags.BoolVar(&options.shouldWait, "wait", false,
		"return when every selected volume is converted and its old parity is deleted")
	flags.BoolVar(&options.request.Verify, "verify", false,
		"scrub each volume before its old parity is deleted; reads all stored bytes")
	// Re-encoding gains nothing: it reads all data, so it is off except to measure the baseline of
	// journal/parity-basis.md.
	flags.BoolVar(&options.request.Reencode, "reencode", false,
		"compute all parity from the data; a slower baseline for benchmarks")
	isJSON := addJSONFlag(flags)
	command.PreRunE = func(*cobra.Command, []string) error { return options.validate() }
	command.AddCommand(
		newConversionControlCommand("pause", "Pause all conversions, with or without a wave", "Conversion paused.",
			(*admin.Client).PauseConversion),
		newConversionControlCommand("resume", "Resume paused conversions", "Conversion resumed.",
			(*admin.Client).ResumeConversion),
		newConversionControlCommand("cancel", "Cancel the current wave", "Conversion cancelled.",
			(*admin.Client).CancelConversion),
		newConversionStatusCommand(),
		newConversionHistoryCommand(),
	)
	return setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) error {
		report, err := options.runConversion(ctx, command, client)
		if report == nil {
			return err
		}
		// A blocked or cancelled wave, and a plan that does not fit, have both a report and an error.
		return cmp.Or(err, printReport(command, *isJSON, report, display.PrintConversion))
	})
}

func (options *convertFlags) validate() error {
	switch {
	case options.request.Profile == erasure.Profile{}:
		return errors.New("--to is required, for example --to 12+3")
	case options.isAllSelected == (len(options.request.Cohorts) > 0):
		return errors.New("pass exactly one of --all and --cohort NAME")
	case slices.Contains(options.request.Cohorts, ""):
		return errors.New("--cohort must not be empty")
	}
	return nil
}

func (options *convertFlags) runConversion(
	ctx context.Context, command *cobra.Command, client *admin.Client,
) (*waveadmin.ConversionReport, error) {
	if options.isDryRun {
		report, err := client.PlanConversionWithBounds(ctx, options.request)
		if err == nil && len(report.SpaceShortfalls) > 0 {
			err = errors.New(display.FormatShortfallSummary(report.SpaceShortfalls))
		}
		return report, err
	}
	report, err := client.StartConversion(ctx, options.request)
	if err != nil || !options.shouldWait {
		return report, err
	}
	return display.WaitWithProgress(ctx, command.ErrOrStderr(), client, report)
}

func newConversionControlCommand(
	name, description, message string, control func(*admin.Client, context.Context, ...string) error,
) *cobra.Command {
	command := &cobra.Command{Use: name, Short: description}
	cohorts := command.Flags().StringArray("cohort", nil,
		"`name` of a cohort to "+name+"; may be repeated (default all)")
	return setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) error {
		return printOnSuccess(command, message, control(client, ctx, *cohorts...))
	})
}

func newConversionStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the progress and cost of the latest conversion"}
	isJSON := addJSONFlag(command.Flags())
	return setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) error {
		report, err := client.GetConversion(ctx)
		if err != nil {
			return err
		}
		return printReport(command, *isJSON, report, display.PrintConversion)
	})
}

func newConversionHistoryCommand() *cobra.Command {
	command := &cobra.Command{Use: "history", Short: "List the waves and their costs, the latest first"}
	isJSON := addJSONFlag(command.Flags())
	return setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) error {
		history, err := client.ListConversions(ctx, 0)
		if err != nil {
			return err
		}
		return printReport(command, *isJSON, history, display.PrintConversionHistory)
	})
}
