package cli

import (
	"context"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"restripe/internal/admin"
	"restripe/internal/admin/dashboard"
)

func newDashboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "dashboard", Short: "Serve the web dashboard and the Prometheus metrics until SIGINT or SIGTERM",
	}
	var options dashboard.Options
	flags := command.Flags()
	flags.StringVar(&options.ListenAddress, "listen", "127.0.0.1:7090",
		"local `address`; one that is not loopback needs --certificate")
	flags.DurationVar(&options.Interval, "interval", 5*time.Second, "time between two polls of the cluster")
	flags.StringVar(&options.TokenFile, "token-file", "",
		"`path` of the token, which is created if it is missing (default: a new token at each start)")
	flags.StringVar(&options.CertificateFile, "certificate", "",
		"`path` of the PEM certificate chain with which to serve HTTPS")
	flags.StringVar(&options.KeyFile, "key", "", "`path` of that certificate's key, unless the same file holds it")
	return setAdminAction(command, 0, func(ctx context.Context, client *admin.Client) error {
		// The polls are independent of each other, so the dashboard follows a restore.
		client.SetRestoreEpochPinning(false)
		// The dashboard must outlive the reader of its log.
		signal.Ignore(syscall.SIGPIPE)
		return dashboard.Serve(ctx, client, options, command.OutOrStdout())
	})
}
