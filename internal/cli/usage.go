package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/admin/customeradmin"
	"restripe/internal/cli/display"
	"restripe/internal/cluster/usage"
	"restripe/internal/config"
)

const monthLayout = "2006-01"

func parseDate(layout, text string) (time.Time, error) {
	date, err := time.Parse(layout, text)
	if err != nil || date.Unix() <= 0 {
		return date, fmt.Errorf("expected a date after 1970 in the form %s", layout)
	}
	return date, nil
}

func addPeriodFlags(command *cobra.Command, query *customeradmin.UsageQuery) {
	addDayFlag := func(name, description string, day *usage.Day) {
		command.Flags().Func(name, description, func(text string) error {
			date, err := parseDate(time.DateOnly, text)
			*day = usage.GetDay(date)
			return err
		})
	}
	addDayFlag("from", "first UTC `date` of the period, as YYYY-MM-DD (default: that of --to)", &query.FirstDay)
	addDayFlag("to", "last UTC `date` of the period (default: today)", &query.LastDay)
	command.Flags().Func("month", "make the period this `month`, as YYYY-MM", func(text string) error {
		start, err := parseDate(monthLayout, text)
		query.FirstDay, query.LastDay = usage.GetDay(start), usage.GetDay(start.AddDate(0, 1, -1))
		return err
	})
	command.MarkFlagsMutuallyExclusive("month", "from")
	command.MarkFlagsMutuallyExclusive("month", "to")
}

func newUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "usage",
		Short: "Show what customers and buckets store, and their byte-hours, requests and egress in a period",
	}
	var query customeradmin.UsageQuery
	flags := command.Flags()
	flags.StringVar(&query.Customer, "customer", "", "show only the customer with this `name`, and its buckets")
	showsBuckets := flags.Bool("buckets", false, "add the buckets to the table; JSON and CSV always have them")
	flags.BoolVar(&query.IncludesDays, "daily", false, "show each day of the period")
	flags.BoolVar(&query.AcceptsGap, "partial", false, "do not wait for tablets that are unavailable or still counting")
	isCSV := flags.Bool("csv", false, "print CSV on standard output")
	isJSON := addJSONFlag(flags)
	addPeriodFlags(command, &query)
	command.MarkFlagsMutuallyExclusive("csv", "json")
	return setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) error {
		if flags.Changed("customer") {
			if err := config.ValidateName("--customer", query.Customer); err != nil {
				return err
			}
		}
		report, err := client.GetUsage(ctx, query)
		if err != nil {
			return err
		}
		if report.Gap != "" {
			command.PrintErrln("Warning: the stored bytes are not exact:", report.Gap)
		}
		for _, rollback := range report.Rollbacks {
			command.PrintErrln("Warning:", display.FormatRollback(rollback))
		}
		if *isCSV {
			return display.WriteUsageCSV(command.OutOrStdout(), report, query.IncludesDays)
		}
		return printReport(command, *isJSON, report, func(output io.Writer, report *customeradmin.UsageReport) {
			display.PrintUsage(output, report, *showsBuckets || query.Customer != "", query.IncludesDays)
		})
	})
}
