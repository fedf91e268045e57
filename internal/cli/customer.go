package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/admin/customeradmin"
	"restripe/internal/base/errkind"
	"restripe/internal/cli/display"
	"restripe/internal/cluster/access"
	"restripe/internal/config"
)

const progressInterval = 5 * time.Second

func newCustomerCommand() *cobra.Command {
	return newCommandGroup("customer", "Limit, suspend or purge a customer",
		newCustomerShowCommand(), newCustomerSetCommand(),
		newCustomerSuspendCommand(), newCustomerResumeCommand(),
		newCustomerPurgeCommand())
}

func requireCustomerName(command *cobra.Command, arguments []string) error {
	if len(arguments) != 1 {
		return fmt.Errorf("%s needs one customer name, but has %d arguments", command.Name(), len(arguments))
	}
	return config.ValidateName("customer", arguments[0])
}

// setCustomerAction passes the command's argument to action, and prints its report.
func setCustomerAction(
	command *cobra.Command, action func(*admin.Client, context.Context, string) (customeradmin.CustomerReport, error),
) *cobra.Command {
	runAction := func(ctx context.Context, client *admin.Client) (customeradmin.CustomerReport, error) {
		return action(client, ctx, command.Flags().Arg(0))
	}
	setKeyAction(command, display.PrintCustomer, runAction).Args = requireCustomerName
	return command
}

func newCustomerShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show NAME", Short: "Show the limits of a customer"}
	return setCustomerAction(command, (*admin.Client).GetCustomer)
}

// limitValue is a pflag.Value that leaves its target nil unless the flag is set. "none" removes the limit.
type limitValue struct {
	target   **int64
	parse    func(string) (int64, error)
	typeName string
}

func (value limitValue) Set(text string) (err error) {
	*value.target = new(int64)
	if strings.EqualFold(text, "none") {
		return nil
	}
	if **value.target, err = value.parse(text); err == nil && **value.target == 0 {
		return errors.New("a limit must be above 0: pass none to remove it, or suspend the customer")
	}
	return err
}

func (value limitValue) String() string { return "" }

func (value limitValue) Type() string { return value.typeName }

func parseQuota(text string) (int64, error) {
	size, err := config.ParseSize(text)
	return int64(size), err
}

func parseRequestRate(text string) (int64, error) {
	rate, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, errors.New("expected a whole number of requests per second, or none")
	}
	return int64(rate), nil
}

func parseCustomerBandwidth(text string) (int64, error) {
	bandwidth, err := config.ParseBandwidth(text)
	return int64(bandwidth), err
}

func newCustomerSetCommand() *cobra.Command {
	command := &cobra.Command{Use: "set NAME", Short: "Set limits of a customer, or remove one with the value none"}
	var change access.CustomerChange
	flags := command.Flags()
	flags.Var(limitValue{&change.QuotaBytes, parseQuota, "size"}, "quota",
		"most bytes in all versions and unfinished parts")
	flags.Var(limitValue{&change.RequestsPerSecond, parseRequestRate, "number"}, "request-rate",
		"most requests per second, over all gateways")
	flags.Var(limitValue{&change.BytesPerSecond, parseCustomerBandwidth, "rate"}, "bandwidth",
		"most object bytes in uploads and downloads together, over all gateways, such as 1Gbit or 100MiB/s")
	command.MarkFlagsOneRequired("quota", "request-rate", "bandwidth")
	setRestrictionAction(command, display.PrintCustomer, func(
		ctx context.Context, client *admin.Client,
	) (customeradmin.CustomerReport, error) {
		change.Name = command.Flags().Arg(0)
		// A misspelt name would otherwise get the limits.
		if report, err := client.GetCustomer(ctx, change.Name); errors.Is(err, errkind.NotFound) {
			return report, fmt.Errorf("%w: a new customer needs a key first", err)
		} else if err != nil {
			return report, err
		}
		return client.ChangeCustomer(ctx, change)
	}).Args = requireCustomerName
	return command
}

func newCustomerSuspendCommand() *cobra.Command {
	command := &cobra.Command{Use: "suspend NAME", Short: "Refuse every request of a customer. Its data stays"}
	setRestrictionAction(command, display.PrintCustomer, func(
		ctx context.Context, client *admin.Client,
	) (customeradmin.CustomerReport, error) {
		return client.ChangeCustomer(ctx, access.CustomerChange{Name: command.Flags().Arg(0), IsSuspended: new(true)})
	}).Args = requireCustomerName
	return command
}

func newCustomerResumeCommand() *cobra.Command {
	command := &cobra.Command{Use: "resume NAME", Short: "End the suspension of a customer"}
	return setCustomerAction(
		command,
		func(client *admin.Client, ctx context.Context, name string) (customeradmin.CustomerReport, error) {
			return client.ChangeCustomer(ctx, access.CustomerChange{Name: name, IsSuspended: new(false)})
		},
	)
}

func newCustomerPurgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "purge NAME",
		Short: "Delete the data and buckets of a suspended customer, except locked versions, and revoke its keys",
	}
	isJSON := addJSONFlag(command.Flags())
	setAdminAction(command, 0, func(ctx context.Context, client *admin.Client) error {
		printedAt := time.Now()
		report, err := client.PurgeCustomer(ctx, command.Flags().Arg(0), func(progress customeradmin.PurgeReport) {
			if time.Since(printedAt) >= progressInterval {
				fmt.Fprintln(command.ErrOrStderr(), display.FormatPurgeProgress(progress))
				printedAt = time.Now()
			}
		})
		if err != nil {
			return err
		}
		if err := client.WaitForGatewayKeys(ctx); err != nil {
			return err
		}
		err = printReport(command, *isJSON, report, display.PrintPurge)
		if err != nil || len(report.LockedBuckets) == 0 {
			return err
		}
		return fmt.Errorf("customer %q stays suspended, because Object Lock protects versions in %d of its buckets: "+
			"purge it again when the locks have ended", report.Customer, len(report.LockedBuckets))
	}).Args = requireCustomerName
	return command
}
