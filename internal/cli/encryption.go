package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/admin/keyadmin"
	"restripe/internal/base/keyring"
	"restripe/internal/cli/display"
	"restripe/internal/config"
	"restripe/internal/gateway/s3/sse"
)

func newEncryptionCommand() *cobra.Command {
	return newCommandGroup("encryption", "Manage the keys and the default of server-side encryption",
		newEncryptionStatusCommand(), newDefaultEncryptionCommand(), newEncryptionKeyCommand(),
		newMasterKeyCommand(), newActivateCommand())
}

func newEncryptionStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "status", Short: "Show the keys, the default, and whether each gateway has the master key",
	}
	return setKeyAction(command, display.PrintEncryption, func(
		ctx context.Context, client *admin.Client,
	) (keyadmin.EncryptionStatus, error) {
		return client.GetEncryptionStatus(ctx)
	})
}

func newDefaultEncryptionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "default AES256|aws:kms|none",
		Short: "Select the encryption of new objects whose request and bucket select none",
	}
	keyName := command.Flags().String("key", "", "`name` of the key for aws:kms")
	setKeyAction(command, display.PrintEncryption, func(
		ctx context.Context, client *admin.Client,
	) (keyadmin.EncryptionStatus, error) {
		algorithm := command.Flags().Arg(0)
		switch algorithm {
		case "":
			return keyadmin.EncryptionStatus{}, fmt.Errorf("the algorithm is empty")
		case "none":
			algorithm = ""
		}
		policy, err := sse.ParsePolicy(algorithm, *keyName)
		if err != nil {
			return keyadmin.EncryptionStatus{}, err
		}
		return client.SetDefaultEncryption(ctx, policy)
	}).Args = cobra.ExactArgs(1)
	return command
}

func newEncryptionKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "create-key NAME", Short: "Create a key that S3 clients can name as their KMS key ID",
	}
	setKeyAction(command, display.PrintEncryption, func(
		ctx context.Context, client *admin.Client,
	) (keyadmin.EncryptionStatus, error) {
		return client.CreateEncryptionKey(ctx, command.Flags().Arg(0))
	}).Args = cobra.ExactArgs(1)
	return command
}

func newMasterKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-master-key",
		Short: "Add a new key to the administrator's master key file. The cluster uses it after activate",
	}
	isKeyLost := command.Flags().Bool("master-key-is-lost", false,
		"proceed although the file lacks the current master key")
	return setAdminAction(command, requestTimeout, func(ctx context.Context, client *admin.Client) error {
		key, err := client.AddMasterKey(ctx, *isKeyLost)
		return printOnSuccess(command, fmt.Sprintf("Added master key %s to %s.\n"+
			"Copy that file to a safe location outside the cluster and to every gateway. Then run restripe "+
			"encryption activate.",
			key.Fingerprint, client.GetMasterKeyFile()), err)
	})
}

func newActivateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "activate", Short: "Switch to the newest key of the master key file. No object is rewritten",
	}
	var risks keyadmin.ActivationRisks
	command.Flags().BoolVar(&risks.MaySkipGateways, "skip-unreachable-gateways", false,
		"activate although a gateway does not answer; it serves nothing until it has the key")
	command.Flags().BoolVar(&risks.MayLoseKeys, "master-key-is-lost", false,
		"activate without the current master key; existing S3 secrets and encrypted objects stay unusable until it "+
			"is found")
	return setKeyAction(command, display.PrintEncryption, func(
		ctx context.Context, client *admin.Client,
	) (keyadmin.EncryptionStatus, error) {
		return client.ActivateMasterKey(ctx, risks)
	})
}

// addMasterKeyCheckFlag returns whether the check is skipped.
func addMasterKeyCheckFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("skip-master-key-check", false, "do not require the master key on this machine")
}

// findMasterKeyPath returns the file that --master-key-file or the configuration names, or "" if there is neither.
func findMasterKeyPath(command *cobra.Command) (string, error) {
	if command.Flags().Changed("master-key-file") {
		return command.Flags().GetString("master-key-file")
	}
	if !command.Flags().Changed("config") && os.Getenv(configVariable) == "" {
		return "", nil
	}
	path, err := getConfigPath(command)
	if err != nil {
		return "", err
	}
	adminConfig, err := config.LoadAdmin(path)
	return adminConfig.GetMasterKeyFile(), err
}

// printMasterKeyReminder prints nothing if path does not exist.
func printMasterKeyReminder(command *cobra.Command, path string) {
	if masters, _ := keyring.ReadMasterKeys(path); len(masters) > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "Keep a copy of %s outside the cluster: "+
			"the S3 secrets and all encrypted objects are lost without it, and no backup contains it.\n", path)
	}
}
