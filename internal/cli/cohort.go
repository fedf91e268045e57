package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/admin/drivestats"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/cli/display"
	"restripe/internal/control/coordinator/advice"
	"restripe/internal/control/durability"
)

func newCohortCommand() *cobra.Command {
	return newCommandGroup("cohort", "List cohorts and import their failure data", newCohortListCommand(),
		newCohortImportCommand())
}

func newCohortListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "Show each cohort's nodes, age, policy, bytes by profile and failure rate",
	}
	isJSON := addJSONFlag(command.Flags())
	return setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) error {
		cohorts, err := client.ListCohorts(ctx, nil)
		if err != nil {
			return err
		}
		return printReport(command, *isJSON, waveadmin.AdviceReport{Cohorts: cohorts}, display.PrintCohorts)
	})
}

func newAdviseCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "advise", Short: "Recommend the cheapest profile that meets the durability target for each cohort",
	}
	flags := command.Flags()
	names := flags.StringArray("cohort", nil, "`name` of a cohort to advise; may be repeated (default all)")
	shouldApply := flags.Bool("apply", false, "start the recommended conversions")
	shouldWait := flags.Bool("wait", false, "with --apply, return when they have finished")
	isJSON := addJSONFlag(flags)
	command.PreRunE = func(*cobra.Command, []string) error {
		if *shouldWait && !*shouldApply {
			return errors.New("--wait needs --apply")
		}
		return nil
	}
	return setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) (err error) {
		var report waveadmin.AdviceReport
		if report.Cohorts, err = client.ListCohorts(ctx, *names); err != nil {
			return err
		}
		var applyErr error
		if *shouldApply {
			report.Conversion, applyErr = client.ApplyAdvice(ctx, report.Cohorts)
		}
		if *shouldWait && report.Conversion != nil {
			report.Conversion, err = display.WaitWithProgress(ctx, command.ErrOrStderr(), client, report.Conversion)
		}
		return cmp.Or(errors.Join(applyErr, err), printReport(command, *isJSON, report, display.PrintAdvice))
	})
}

type importFlags struct {
	mappings      []string
	dateOrder     drivestats.DateOrder
	shouldReplace bool
}

func newCohortImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "import --model MODEL=COHORT PATH...",
		Short: "Import failure data in the layout of Backblaze's Drive Stats from CSV files, directories or .zip " +
			"archives",
	}
	var options importFlags
	flags := command.Flags()
	flags.StringArrayVar(&options.mappings, "model", nil,
		"`MODEL=COHORT`: the rows of this drive model describe this cohort; may be repeated")
	flags.Var(parsedValue[drivestats.DateOrder]{&options.dateOrder, drivestats.ParseDateOrder, "order"}, "date-order",
		"dmy, mdy or ymd, for dates such as 01/02/2024 or 24/01/13")
	flags.BoolVar(&options.shouldReplace, "replace", false, "delete what has been imported for these cohorts before")
	setAdminAction(command, 0, func(ctx context.Context, client *admin.Client) error {
		return options.runImport(ctx, command, client)
	})
	command.Args = func(_ *cobra.Command, paths []string) error {
		if len(paths) == 0 || len(options.mappings) == 0 {
			return errors.New("pass --model MODEL=COHORT and at least one CSV file, directory or .zip archive")
		}
		return nil
	}
	return command
}

// parseMappings returns the models of each cohort.
func (options *importFlags) parseMappings() (map[string][]string, error) {
	models := map[string][]string{}
	for _, mapping := range options.mappings {
		model, cohort, _ := strings.Cut(mapping, "=")
		model, cohort = drivestats.NormalizeModel(model), strings.TrimSpace(cohort)
		if model == "" || cohort == "" {
			return nil, fmt.Errorf("invalid --model %q: expected MODEL=COHORT, such as ST4000DM000=c0", mapping)
		}
		models[cohort] = append(models[cohort], model)
	}
	return models, nil
}

func (options *importFlags) runImport(ctx context.Context, command *cobra.Command, client *admin.Client) error {
	models, err := options.parseMappings()
	if err != nil {
		return err
	}
	if err := client.ValidateCohorts(ctx, slices.Sorted(maps.Keys(models))); err != nil {
		return err
	}
	now, err := client.GetTime(ctx)
	if err != nil {
		return err
	}
	collector := drivestats.NewCollector(slices.Concat(slices.Collect(maps.Values(models))...), options.dateOrder,
		durability.GetDay(now))
	for _, path := range command.Flags().Args() {
		if err := collector.ReadPath(ctx, path); err != nil {
			return err
		}
	}
	request := advice.ImportRequest{Cohorts: map[string]advice.ModelHistories{}, ShouldReplace: options.shouldReplace}
	for cohort, cohortModels := range models {
		request.Cohorts[cohort] = advice.ModelHistories{}
		for _, model := range cohortModels {
			if request.Cohorts[cohort][model], err = collector.GetHistory(model); err != nil {
				return err
			}
		}
	}
	if err := client.ImportHistories(ctx, request); err != nil {
		return err
	}
	display.PrintImport(command.OutOrStdout(), collector, request)
	for _, path := range collector.IgnoredPaths {
		fmt.Fprintf(command.ErrOrStderr(), "Ignored %q, which is not CSV with the required columns.\n", path)
	}
	if similar := collector.ListSimilarModels(); len(similar) > 0 {
		fmt.Fprintf(command.ErrOrStderr(),
			"Ignored the rows of the similar models %q. To count one, add a --model for it.\n", similar)
	}
	return nil
}
