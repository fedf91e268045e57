package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"restripe/internal/admin/importer"
	"restripe/internal/cli/display"
)

const (
	sourceAccessKeyVariable = "RESTRIPE_SOURCE_ACCESS_KEY"
	sourceSecretKeyVariable = "RESTRIPE_SOURCE_SECRET_KEY"
)

// readKeyPair sets the keys of location from two environment variables.
func readKeyPair(location *importer.Location, accessKeyName, secretKeyName string) error {
	location.AccessKey, location.SecretKey = os.Getenv(accessKeyName), os.Getenv(secretKeyName)
	if location.AccessKey == "" || location.SecretKey == "" {
		return fmt.Errorf("set both %s and %s", accessKeyName, secretKeyName)
	}
	return nil
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "import --from URL --to URL --bucket NAME", Args: cobra.NoArgs,
		Short: "Copy a bucket from another S3 store, with its version IDs, dates, ETags, tags and locks",
	}
	command.Long = fmt.Sprintf("%s.\nRun it again to continue, or to add what the source has gained.\n"+
		"The source's key is in %s and %s.\nThe cluster's key, which needs the right import, is in %s and %s.",
		command.Short, sourceAccessKeyVariable, sourceSecretKeyVariable, accessKeyVariable, secretKeyVariable)
	options := importer.Options{Target: importer.Location{Region: "us-east-1"}}
	flags := command.Flags()
	flags.StringVar(&options.Source.Endpoint, "from", "", "`URL` of the other store")
	flags.StringVar(&options.Target.Endpoint, "to", "", "`URL` of this cluster's gateways")
	flags.StringVar(&options.Target.Bucket, "bucket", "", "`name` of the bucket, which is created if it is missing")
	flags.StringVar(&options.Source.Bucket, "source-bucket", "",
		"`name` of the bucket in the other store (default --bucket)")
	flags.StringVar(&options.Source.Region, "source-region", "", "`region` of that bucket (default: ask the store)")
	flags.StringVar(&options.Prefix, "prefix", "", "cover only the keys that begin with this `text`")
	flags.IntVar(&options.Concurrency, "concurrency", 16, "number of keys in progress")
	flags.BoolVar(&options.VerifiesOnly, "verify", false,
		"write nothing, and compare the settings, and the order, bytes, headers, checksums, tags and locks of all versions")
	flags.BoolVar(&options.HasOpaqueETags, "opaque-etags", false,
		"read each version twice, because the source's ETags are no MD5 digests")
	flags.BoolVar(&options.MayRestoreDeleted, "restore-deleted", false,
		"copy the missing versions even if the cluster may have deleted them after an earlier import")
	flags.BoolVar(&options.DropsACLs, "drop-acls", false,
		"accept that the copies are private although the source's ACLs grant access to others")
	isJSON := addJSONFlag(flags)
	_, _, _ = command.MarkFlagRequired("from"), command.MarkFlagRequired("to"), command.MarkFlagRequired("bucket")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.Concurrency < 1 {
			return errors.New("--concurrency must be at least 1")
		}
		options.Source.Bucket = cmp.Or(options.Source.Bucket, options.Target.Bucket)
		err := cmp.Or(readKeyPair(&options.Source, sourceAccessKeyVariable, sourceSecretKeyVariable),
			readKeyPair(&options.Target, accessKeyVariable, secretKeyVariable))
		if err != nil {
			return err
		}
		return runImport(command, options, *isJSON)
	}
	return command
}

func runImport(command *cobra.Command, options importer.Options, isJSON bool) error {
	startedAt, printedAt := time.Now(), time.Now()
	options.OnProgress = func(progress importer.Report) {
		if time.Since(printedAt) >= progressInterval {
			command.PrintErrln(display.FormatImportProgress(progress, time.Since(startedAt)))
			printedAt = time.Now()
		}
	}
	options.OnUnlistedFailure = func(failure importer.Failure) { command.PrintErrln(display.FormatImportFailure(failure)) }
	report, err := importer.Run(command.Context(), options)
	if err != nil {
		for _, failure := range report.Failures {
			options.OnUnlistedFailure(failure)
		}
		return err
	}
	if err := printReport(command, isJSON, report, display.PrintBucketImport); err != nil {
		return err
	}
	if report.FailedKeyCount > 0 {
		first := report.Failures[0]
		return fmt.Errorf("%d keys are incomplete or differ, such as %q: %s", report.FailedKeyCount, first.Key,
			first.Reason)
	}
	if len(report.SettingDifferences) > 0 {
		return fmt.Errorf("the buckets' settings differ: %s", strings.Join(report.SettingDifferences, "; "))
	}
	return nil
}
