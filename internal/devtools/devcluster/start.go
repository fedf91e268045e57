package devcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"restripe/internal/admin"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster/access"
)

// StartCluster creates a cluster in directory, or resumes the one that is there, and returns when S3 accepts writes.
// It starts only nodes that are not running, and stops those again if it fails.
func StartCluster(ctx context.Context, directory string, options Options, launcher Launcher) (*Cluster, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	directory, err := resolveDirectory(directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{directory: directory, launcher: launcher}
	if err := cluster.runLocked(ctx, func() error { return cluster.startAllNodes(ctx, options) }); err != nil {
		return nil, err
	}
	return cluster, nil
}

func (cluster *Cluster) startAllNodes(ctx context.Context, options Options) error {
	manifest, err := cluster.readOrCreateManifest(options)
	if err != nil {
		return err
	}
	// Ports are checked before anything is stored, so that a first attempt can be repeated with another base port.
	nodes, err := manifest.selectStartableNodes(ctx, manifest.ListNodeNames())
	if err != nil {
		return err
	}
	stored := manifest.Options
	if len(nodes) < options.NodeCount && (options.LinkBandwidth != stored.LinkBandwidth || options.NodeCapacity != stored.NodeCapacity ||
		options.S3Domain != stored.S3Domain || options.ReadCacheSize != stored.ReadCacheSize) {
		slog.Warn("running nodes keep their link bandwidth, capacity, S3 domain and read cache size until they restart", "running_count", options.NodeCount-len(nodes))
	}
	manifest.Options = options
	if err := manifest.writeConfigFiles(cluster.directory); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err = cluster.startProcesses(ctx, manifest, nodes, cancel)
	if err == nil {
		err = cluster.configureCluster(ctx, manifest)
	}
	if err != nil {
		return errors.Join(getCause(ctx, err), controlProcesses(nodes, (*process).killAndWait))
	}
	return nil
}

func (cluster *Cluster) readOrCreateManifest(options Options) (*Manifest, error) {
	manifest, err := cluster.ReadManifest()
	if errors.Is(err, errkind.NotFound) {
		manifest = &Manifest{FormatVersion: manifestFormatVersion, Options: options}
		manifest.AccessKey, manifest.SecretKey = access.GenerateKeyPair()
		manifest.deriveNodes(cluster.directory)
		return manifest, nil
	}
	if err != nil {
		return nil, err
	}
	return manifest, options.validateChange(manifest.Options)
}

// configureCluster initializes the cluster if that has not finished before, and applies the manifest's settings.
func (cluster *Cluster) configureCluster(ctx context.Context, manifest *Manifest) error {
	client, err := cluster.NewAdminClient()
	if err != nil {
		return err
	}
	defer client.Close()
	settings := manifest.Options.Settings
	if !manifest.IsInitialized {
		request := admin.InitRequest{Settings: settings, AccessKey: manifest.AccessKey, SecretKey: manifest.SecretKey}
		if err := client.InitializeCluster(ctx, request); err != nil {
			return fmt.Errorf("initialize the cluster: %w", err)
		}
		manifest.IsInitialized = true
		if err := manifest.writeFile(cluster.directory); err != nil {
			return err
		}
	}
	if err := client.WaitUntilReady(ctx, manifest.ListNodeNames()); err != nil {
		return fmt.Errorf("wait until the cluster is ready: %w", err)
	}
	currentSettings, err := client.GetSettings(ctx)
	if err != nil || currentSettings == settings {
		return err
	}
	if err := client.UpdateSettings(ctx, settings); err != nil {
		return fmt.Errorf("update the cluster's settings: %w", err)
	}
	return client.WaitUntilReady(ctx, manifest.ListNodeNames())
}
