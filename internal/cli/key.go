package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/admin/customeradmin"
	"restripe/internal/cli/display"
	"restripe/internal/cluster/access"
	"restripe/internal/config"
	"restripe/internal/gateway/s3/exchange"
)

func newKeyCommand() *cobra.Command {
	return newCommandGroup("key", "Manage the S3 access keys of customers",
		newKeyCreateCommand(), newKeyImportCommand(), newKeyListCommand(), newKeyGrantCommand(), newKeyRevokeCommand())
}

// addGrantFlags binds --bucket, --prefix and --rights to grant, whose current values become the defaults.
func addGrantFlags(command *cobra.Command, grant *access.Grant) {
	command.Flags().StringVar(&grant.Bucket, "bucket", grant.Bucket,
		"bucket `name`, or * for each bucket of the customer that has no grant of its own")
	command.Flags().Func("prefix", "grant the rights only on the object keys that begin with this `text`",
		func(text string) error {
			grant.Prefix = text
			return access.ValidatePrefix(text)
		})
	command.Flags().Var(&grant.Rights, "rights", "all, none, or a comma-separated list of "+access.AllRights.String())
	command.PreRunE = func(*cobra.Command, []string) error {
		if grant.Bucket == access.AllBuckets || grant.Bucket == "" && !command.Flags().Changed("bucket") {
			return nil
		}
		return exchange.ValidateBucketName(grant.Bucket)
	}
}

// setKeyAction makes command print the report that action returns.
func setKeyAction[Report any](
	command *cobra.Command, printText func(io.Writer, Report),
	action func(context.Context, *admin.Client) (Report, error),
) *cobra.Command {
	return setReportAction(command, requestTimeout, printText, action)
}

// setRestrictionAction is setKeyAction for an action that can take a right away. It succeeds only once no gateway
// grants that right.
func setRestrictionAction[Report any](
	command *cobra.Command, printText func(io.Writer, Report),
	action func(context.Context, *admin.Client) (Report, error),
) *cobra.Command {
	return setReportAction(command, requestTimeout+access.MaxCacheAge, printText, func(
		ctx context.Context, client *admin.Client,
	) (Report, error) {
		report, err := action(ctx, client)
		if err != nil {
			return report, err
		}
		return report, client.WaitForGatewayKeys(ctx)
	})
}

func setReportAction[Report any](
	command *cobra.Command, defaultTimeout time.Duration, printText func(io.Writer, Report),
	action func(context.Context, *admin.Client) (Report, error),
) *cobra.Command {
	isJSON := addJSONFlag(command.Flags())
	return setAdminAction(command, defaultTimeout, func(ctx context.Context, client *admin.Client) error {
		report, err := action(ctx, client)
		if err != nil {
			return err
		}
		return printReport(command, *isJSON, report, printText)
	})
}

func requireAccessKey(command *cobra.Command, arguments []string) error {
	if len(arguments) != 1 {
		return fmt.Errorf("%s needs one access key, but has %d arguments", command.Name(), len(arguments))
	}
	return nil
}

func printKeyPair(output io.Writer, accessKey, secretKey string) {
	fmt.Fprintf(output, "%s=%s\n%s=%s\n", accessKeyVariable, accessKey, secretKeyVariable, secretKey)
}

// addKeyFlags returns the request that the flags of a new key fill.
func addKeyFlags(command *cobra.Command) *customeradmin.KeyRequest {
	request := &customeradmin.KeyRequest{
		Grant: access.Grant{
			Bucket: access.AllBuckets, Rights: access.AllRights &^ (access.BypassGovernance | access.Import),
		},
	}
	flags := command.Flags()
	flags.StringVar(&request.Customer, "customer", "",
		"`name` of the customer, who owns the buckets that the key creates")
	flags.Func("expires", "`duration` after which the key stops working, such as 720h (default: never)",
		func(text string) (err error) {
			request.Lifetime, err = time.ParseDuration(text)
			if err != nil || request.Lifetime <= 0 {
				return errors.New("expected a positive duration, such as 720h")
			}
			return nil
		})
	addGrantFlags(command, &request.Grant)
	return request
}

func newKeyCreateCommand() *cobra.Command {
	command := &cobra.Command{Use: "create --customer NAME", Short: "Create a key, and print its secret once"}
	request := addKeyFlags(command)
	printText := func(output io.Writer, key customeradmin.KeyReport) {
		printKeyPair(output, key.AccessKey, key.SecretKey)
	}
	isJSON := addJSONFlag(command.Flags())
	return setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) error {
		if err := config.ValidateName("--customer", request.Customer); err != nil {
			return err
		}
		request.AccessKey, request.SecretKey = access.GenerateKeyPair()
		report, err := client.CreateKey(ctx, *request)
		if err != nil {
			return err
		}
		report.SecretKey = request.SecretKey
		err = printSecret(command, func() error { return printReport(command, *isJSON, report, printText) })
		if err == nil {
			return nil
		}
		if _, revocationErr := client.RevokeKey(ctx, report.AccessKey); revocationErr != nil {
			return fmt.Errorf("%w; revoke the new key %s, which this command could not: %w", err, report.AccessKey,
				revocationErr)
		}
		return fmt.Errorf("%w; the new key is revoked", err)
	})
}

func newKeyImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import --customer NAME",
		Short: "Store the existing key in " + accessKeyVariable + " and " + secretKeyVariable,
	}
	request := addKeyFlags(command)
	return setKeyAction(command, display.PrintKey, func(
		ctx context.Context, client *admin.Client,
	) (customeradmin.KeyReport, error) {
		if err := config.ValidateName("--customer", request.Customer); err != nil {
			return customeradmin.KeyReport{}, err
		}
		request.AccessKey, request.SecretKey = os.Getenv(accessKeyVariable), os.Getenv(secretKeyVariable)
		if request.AccessKey == "" || request.SecretKey == "" {
			return customeradmin.KeyReport{}, fmt.Errorf("set both %s and %s", accessKeyVariable, secretKeyVariable)
		}
		return client.CreateKey(ctx, *request)
	})
}

func newKeyListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List keys and their grants, without secrets"}
	customer := command.Flags().String("customer", "", "list only the keys of the customer with this `name`")
	return setKeyAction(command, display.PrintKeys, func(
		ctx context.Context, client *admin.Client,
	) ([]customeradmin.KeyReport, error) {
		return client.ListKeys(ctx, *customer)
	})
}

func newKeyGrantCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "grant ACCESS_KEY --bucket NAME --rights RIGHTS",
		Short: "Replace the rights of a key on a bucket, or on a prefix in it",
	}
	var grant access.Grant
	addGrantFlags(command, &grant)
	_, _ = command.MarkFlagRequired("bucket"), command.MarkFlagRequired("rights")
	setRestrictionAction(command, display.PrintKey, func(
		ctx context.Context, client *admin.Client,
	) (customeradmin.KeyReport, error) {
		return client.SetGrant(ctx, command.Flags().Arg(0), grant)
	}).Args = requireAccessKey
	return command
}

func newKeyRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "revoke ACCESS_KEY", Short: "Disable a key permanently. Its customer keeps its buckets",
	}
	setRestrictionAction(command, display.PrintKey, func(
		ctx context.Context, client *admin.Client,
	) (customeradmin.KeyReport, error) {
		return client.RevokeKey(ctx, command.Flags().Arg(0))
	}).Args = requireAccessKey
	return command
}
