package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/admin/certadmin"
	"restripe/internal/cli/display"
	"restripe/internal/config"
	"restripe/internal/rpc"
)

func newCredentialsCommand() *cobra.Command {
	return newCommandGroup("credentials", "Manage the certificates of administrators and nodes",
		newIssueCommand(), newReissueCommand(), newCertificateListCommand(), newRevokeCommand(), newRotateCommand())
}

func addAuthorityFlag(command *cobra.Command) *string {
	return command.Flags().String("dir", "",
		"`directory` of "+config.AuthorityFileName+" (default: that of the configuration's credentials_file)")
}

func newIssueCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "issue NAME --role ROLE", Short: "Write the credentials and configuration of an administrator",
	}
	role := command.Flags().String("role", "", "`role`: monitor, keys or operator")
	_ = command.MarkFlagRequired("role")
	directory := addAuthorityFlag(command)
	action := func(ctx context.Context, client *admin.Client) (*certadmin.IssueReport, error) {
		return client.IssueAdministrator(ctx, *directory, command.Flags().Arg(0), config.Role(*role))
	}
	setKeyAction(command, display.PrintIssue, action).Args = cobra.ExactArgs(1)
	return command
}

func newReissueCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "reissue FILE", Short: "Replace the key and certificate in the file of a node or administrator",
	}
	directory := addAuthorityFlag(command)
	action := func(ctx context.Context, client *admin.Client) (*certadmin.IssueReport, error) {
		return client.ReissueCredentials(ctx, *directory, command.Flags().Arg(0))
	}
	setKeyAction(command, display.PrintIssue, action).Args = cobra.ExactArgs(1)
	return command
}

func newCertificateListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "List the certificates of administrators and nodes, and the revoked ones",
	}
	action := func(ctx context.Context, client *admin.Client) ([]certadmin.CertificateReport, error) {
		return client.ListCertificates(ctx)
	}
	return setKeyAction(command, display.PrintCertificates, action)
}

func newRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke (NAME | SERIAL | --file FILE)",
		Short: "Revoke certificates permanently, and close their connections",
	}
	path := command.Flags().String("file", "", "revoke the certificate in this credentials `file`")
	mayStopNodes := command.Flags().Bool("stop-nodes", false, "permit a node that is up, which stops it")
	action := func(ctx context.Context, client *admin.Client) ([]certadmin.CertificateReport, error) {
		selector := command.Flags().Arg(0)
		if (selector == "") == (*path == "") {
			return nil, errors.New("revoke needs one of a name, a serial number and --file")
		}
		if *path != "" {
			credentials, err := rpc.LoadCredentials(*path)
			if err != nil {
				return nil, err
			}
			selector = string(credentials.GetSerial())
		}
		return client.RevokeCertificates(ctx, selector, *mayStopNodes)
	}
	setKeyAction(command, display.PrintCertificates, action).Args = cobra.MaximumNArgs(1)
	return command
}

func newRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate (trust | reissue | distrust | check)",
		Short: "Replace the authority of a running cluster, in three steps",
	}
	directory := addAuthorityFlag(command)
	action := func(ctx context.Context, client *admin.Client) (*certadmin.RotationReport, error) {
		return client.RotateAuthority(ctx, *directory, certadmin.RotationStep(command.Flags().Arg(0)))
	}
	setKeyAction(command, display.PrintRotation, action).Args = cobra.ExactArgs(1)
	return command
}
