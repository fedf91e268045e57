package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/admin/backup"
	"restripe/internal/cli/display"
	"restripe/internal/metadata"
)

func newMetadataCommand() *cobra.Command {
	return newCommandGroup("metadata", "Back up the metadata, and restore it after the loss of the metadata servers",
		newBackupCommand(), newVerifyBackupCommand(), newRestoreCommand(), newReleaseCommand())
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "backup DIRECTORY", Short: "Copy the metadata of the running cluster into a new directory",
	}
	isJSON := addJSONFlag(command.Flags())
	skipsKeyCheck := addMasterKeyCheckFlag(command)
	setAdminAction(command, 0, func(ctx context.Context, client *admin.Client) error {
		manifest, err := client.BackUpMetadata(ctx, command.Flags().Arg(0))
		if err != nil {
			return err
		}
		// The backup stays in any case: the key may still be on a gateway.
		if err := printReport(command, *isJSON, manifest, display.PrintBackup); err != nil || *skipsKeyCheck {
			return err
		}
		return manifest.CheckMasterKeyFile(client.GetMasterKeyFile())
	})
	command.Args = cobra.ExactArgs(1)
	return command
}

func newVerifyBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "verify DIRECTORY", Short: "Check that a backup is complete and intact. It needs no cluster",
		Args: cobra.ExactArgs(1),
	}
	isJSON := addJSONFlag(command.Flags())
	addConfigFlag(command)
	command.Flags().String("master-key-file", "",
		"`file` that must open the backup (default: that of the configuration)")
	skipsKeyCheck := addMasterKeyCheckFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		opened, err := backup.Open(arguments[0])
		if err != nil {
			return err
		}
		if opened.MasterKey != "" && !*skipsKeyCheck {
			if err := verifyMasterKey(command, &opened.Manifest); err != nil {
				return err
			}
		}
		return printReport(command, *isJSON, &opened.Manifest, display.PrintBackup)
	}
	return command
}

func verifyMasterKey(command *cobra.Command, manifest *backup.Manifest) error {
	path, err := findMasterKeyPath(command)
	if err != nil {
		return err
	}
	if path == "" {
		fmt.Fprintln(
			command.ErrOrStderr(), "The master key was not checked: pass --master-key-file with your copy of it.")
		return nil
	}
	return manifest.CheckMasterKeyFile(path)
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Restore a backup onto empty metadata servers, and quarantine all existing shard files",
	}
	maxMissingCount := command.Flags().Int("max-missing-nodes", metadata.NewDefaultSettings().Code.ParitySlots,
		"number of the backup's storage nodes that need not answer")
	mayLoseWrites := command.Flags().Bool("risk-losing-writes", false,
		"restore although former metadata servers and gateways that do not answer could keep serving")
	skipsKeyCheck := addMasterKeyCheckFlag(command)
	isJSON := addJSONFlag(command.Flags())
	setAdminAction(command, 0, func(ctx context.Context, client *admin.Client) error {
		risks := backup.RestoreRisks{
			MaxMissingNodeCount: *maxMissingCount, MayLoseWrites: *mayLoseWrites, MayLackMasterKey: *skipsKeyCheck,
		}
		report, err := client.RestoreMetadata(ctx, command.Flags().Arg(0), risks)
		if err != nil {
			return err
		}
		return printReport(command, *isJSON, report, display.PrintRestore)
	})
	command.Args = cobra.ExactArgs(1)
	return command
}

func newReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "release-quarantine --delete-newer-data",
		Short: "End the quarantine of a restore, which deletes the data that the backup does not list",
	}
	isConfirmed := command.Flags().Bool("delete-newer-data", false, "confirm that no newer backup will be restored")
	isForced := command.Flags().Bool("abandon-unreadable", false,
		"release even if unreadable objects may need shard files that the restore has not seen")
	return setAdminAction(command, 0, func(ctx context.Context, client *admin.Client) error {
		if !*isConfirmed {
			return errors.New("the release deletes for good all data that was written between the backup and the " +
				"restore: pass --delete-newer-data")
		}
		release := client.ReleaseQuarantine
		if *isForced {
			release = client.ForceQuarantineRelease
		}
		return printOnSuccess(command, "The quarantine is released, and garbage collection has started.", release(ctx))
	})
}
