package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"restripe/internal/devtools/demo"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/erasure"
)

const (
	clusterDirectoryUsage = "`directory` of the cluster"
	startTimeout          = 3 * time.Minute
	livenessPollInterval  = time.Second
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a local cluster, load it, merge and split under verified traffic, print the costs, and stop",
		Args:  cobra.NoArgs,
	}
	basis := erasure.Nested
	addBasisFlag(command.Flags(), &basis)
	command.RunE = func(command *cobra.Command, _ []string) error {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		return demo.RunDemo(command.Context(), demo.Options{
			Executable: executable, Basis: basis, Output: command.OutOrStdout(), ProgressOutput: command.ErrOrStderr(),
		})
	}
	return command
}

func newDevCommand() *cobra.Command {
	return newCommandGroup("dev", "Run a cluster on this machine, with one process per node", newDevUpCommand(),
		newDevStartNodeCommand(), newDevDownCommand())
}

// newClusterFlags binds flags to options, whose current values become the defaults.
func newClusterFlags(options *devcluster.Options) *pflag.FlagSet {
	flags := pflag.NewFlagSet("cluster", pflag.ContinueOnError)
	flags.IntVar(&options.NodeCount, "nodes", options.NodeCount, "number of nodes")
	flags.IntVar(&options.RackCount, "racks", options.RackCount, "number of racks")
	flags.IntVar(&options.CohortCount, "cohorts", options.CohortCount, "number of cohorts")
	flags.IntVar(&options.GatewayCount, "gateways", options.GatewayCount, "number of nodes that serve S3")
	flags.IntVar(&options.BasePort, "base-port", options.BasePort,
		"port of the first gateway; the other gateways and one port per node follow")
	flags.StringVar(&options.S3Domain, "s3-domain", options.S3Domain,
		"`domain` under which the gateways serve a host name BUCKET.DOMAIN as that bucket")
	flags.Var(&options.LinkBandwidth, "link-bandwidth", "link speed of each node, to which the caps refer")
	flags.Var(&options.NodeCapacity, "node-capacity",
		"limit on each node's shard files; 0 is the size of the file system")
	flags.Var(&options.ReadCacheSize, "read-cache-size",
		"memory of each gateway for packed objects that are read repeatedly")
	flags.BoolVar(&options.HasTLS, "tls", options.HasTLS,
		"serve S3 over HTTPS, with a certificate authority that cluster.json names as ca_file")
	addSettingsFlags(flags, &options.Settings)
	return flags
}

// applyPassedOptions overrides options with the changed ones of passedFlags.
func applyPassedOptions(options *devcluster.Options, passedFlags *pflag.FlagSet) error {
	var failures []error
	newClusterFlags(options).VisitAll(func(flag *pflag.Flag) {
		if passed := passedFlags.Lookup(flag.Name); passed.Changed {
			failures = append(failures, flag.Value.Set(passed.Value.String()))
		}
	})
	return errors.Join(failures...)
}

func newDevUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "up --dir DIR", Short: "Create a local cluster, or resume the one in DIR", Args: cobra.NoArgs,
	}
	directory := addDirectoryFlag(command, clusterDirectoryUsage)
	isDetached := command.Flags().Bool("detach", false, "return when S3 accepts writes, and leave the nodes running")
	timeout := command.Flags().Duration("timeout", startTimeout, "time limit of the start; 0 is none")
	command.Flags().AddFlagSet(newClusterFlags(new(devcluster.NewDefaultOptions())))
	command.RunE = func(command *cobra.Command, _ []string) error {
		change := func(options *devcluster.Options) error { return applyPassedOptions(options, command.Flags()) }
		launcher, err := newLauncher(*isDetached)
		if err != nil {
			return err
		}
		var cluster *devcluster.Cluster
		err = runWithTimeout(command.Context(), *timeout, func(ctx context.Context) (err error) {
			cluster, err = devcluster.StartCluster(ctx, *directory, change, launcher)
			return err
		})
		if err != nil {
			return err
		}
		if err := printConnectionDetails(command, cluster); err != nil || *isDetached {
			return err
		}
		return runInForeground(command, cluster)
	}
	return command
}

func newLauncher(isDetached bool) (devcluster.Launcher, error) {
	executable, err := os.Executable()
	return devcluster.Launcher{Executable: executable, IsDetached: isDetached}, err
}

func printConnectionDetails(command *cobra.Command, cluster *devcluster.Cluster) error {
	manifest, err := cluster.ReadManifest()
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "%d nodes are running.\nS3 endpoints:   %s\nS3 keys:        in %s\nAdmin "+
		"commands: export %s=%s\n",
		len(manifest.Nodes), strings.Join(manifest.S3Endpoints, " "),
		filepath.Join(filepath.Dir(manifest.AdminConfig), "cluster.json"), configVariable, manifest.AdminConfig)
	if manifest.CAFile != "" {
		fmt.Fprintf(command.OutOrStdout(), "CA certificate: %s\n", manifest.CAFile)
	}
	return nil
}

// runInForeground stops the cluster when a signal arrives. It also returns once another command has stopped all nodes.
func runInForeground(command *cobra.Command, cluster *devcluster.Cluster) error {
	fmt.Fprintln(command.ErrOrStderr(), "Press Ctrl-C to stop the cluster.")
	for {
		select {
		case <-command.Context().Done():
			return stopCluster(context.WithoutCancel(command.Context()), command, cluster)
		case <-time.After(livenessPollInterval):
		}
		manifest, err := cluster.ReadManifest()
		if err != nil {
			return err
		}
		hasRunningNode := slices.ContainsFunc(manifest.Nodes, func(node devcluster.Node) bool {
			isRunning, err := node.IsRunning()
			return isRunning || err != nil
		})
		if !hasRunningNode {
			return printOnSuccess(command, "All nodes have stopped.", nil)
		}
	}
}

func stopCluster(ctx context.Context, command *cobra.Command, cluster *devcluster.Cluster) error {
	return printOnSuccess(command, "The cluster is stopped. Its data is kept.",
		runWithTimeout(ctx, startTimeout, cluster.StopCluster))
}

func openCluster(directory string) (*devcluster.Cluster, error) {
	launcher, err := newLauncher(true)
	if err != nil {
		return nil, err
	}
	return devcluster.OpenCluster(directory, launcher)
}

func newDevStartNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start-node --dir DIR NAME...",
		Short: "Start stopped nodes again, whatever their directories now hold",
		Args:  requireNodeNames,
	}
	directory := addDirectoryFlag(command, clusterDirectoryUsage)
	command.RunE = func(command *cobra.Command, names []string) error {
		cluster, err := openCluster(*directory)
		if err != nil {
			return err
		}
		err = runWithTimeout(command.Context(), startTimeout, func(ctx context.Context) error {
			return cluster.StartNodes(ctx, names...)
		})
		return printOnSuccess(command, "Running: "+strings.Join(names, " "), err)
	}
	return command
}

func newDevDownCommand() *cobra.Command {
	command := &cobra.Command{Use: "down --dir DIR", Short: "Stop all nodes and keep the data", Args: cobra.NoArgs}
	directory := addDirectoryFlag(command, clusterDirectoryUsage)
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := openCluster(*directory)
		if err != nil {
			return err
		}
		return stopCluster(command.Context(), command, cluster)
	}
	return command
}
