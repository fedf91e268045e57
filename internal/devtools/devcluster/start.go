package devcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"restripe/internal/admin/configadmin"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster/access"
)

// OptionsChange sets the options that the caller has specified, and leaves the others. It may be applied repeatedly.
type OptionsChange func(*Options) error

// StartCluster creates a cluster in directory, or resumes the one that is there, and returns when S3 accepts writes.
// It applies change to the default options or to the cluster's. It starts only nodes that are not running, and stops
// those again if it fails.
func StartCluster(ctx context.Context, directory string, change OptionsChange, launcher Launcher) (*Cluster, error) {
	options, err := resolveOptions(directory, change)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	directory, err = resolveDirectory(directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{directory: directory, launcher: launcher}
	if err := cluster.runLocked(ctx, func() error { return cluster.startAllNodes(ctx, options, change) }); err != nil {
		return nil, err
	}
	return cluster, nil
}

// resolveOptions returns the options stored in directory, or else the defaults, after change.
func resolveOptions(directory string, change OptionsChange) (Options, error) {
	options := NewDefaultOptions()
	if manifest, err := ReadManifest(directory); err == nil {
		options = manifest.Options
	} else if !errors.Is(err, errkind.NotFound) {
		return options, err
	}
	if err := change(&options); err != nil {
		return options, err
	}
	return options, options.Validate()
}

func (cluster *Cluster) startAllNodes(ctx context.Context, options Options, change OptionsChange) error {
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
	if len(nodes) < options.NodeCount &&
		(options.LinkBandwidth != stored.LinkBandwidth || options.NodeCapacity != stored.NodeCapacity ||
			options.S3Domain != stored.S3Domain || options.ReadCacheSize != stored.ReadCacheSize) {
		slog.Warn(
			"running nodes keep their link bandwidth, capacity, S3 domain and read cache size until they restart",
			"running_count", options.NodeCount-len(nodes))
	}
	manifest.Options = options
	if err := manifest.writeConfigFiles(cluster.directory); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err = cluster.startProcesses(ctx, manifest, nodes, cancel)
	if err == nil {
		err = cluster.configureCluster(ctx, manifest, change)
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

// configureCluster initializes the cluster if that has not finished before, and applies change to its settings.
func (cluster *Cluster) configureCluster(ctx context.Context, manifest *Manifest, change OptionsChange) error {
	client, err := cluster.NewAdminClient()
	if err != nil {
		return err
	}
	defer client.Close()
	if !manifest.IsInitialized {
		request := configadmin.InitRequest{
			Settings: manifest.Options.Settings, AccessKey: manifest.AccessKey, SecretKey: manifest.SecretKey,
		}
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
	if err := ensureMasterKey(ctx, client); err != nil {
		return err
	}
	// The cluster owns its settings. The manifest's copy lacks any change that an administrator has made since the last
	// start.
	currentSettings, err := client.GetSettings(ctx)
	if err != nil {
		return err
	}
	manifest.Options.Settings = currentSettings
	if err := change(&manifest.Options); err != nil {
		return err
	}
	if manifest.Options.Settings != currentSettings {
		if err := client.UpdateSettings(ctx, manifest.Options.Settings); err != nil {
			return fmt.Errorf("update the cluster's settings: %w", err)
		}
		if err := client.WaitUntilReady(ctx, manifest.ListNodeNames()); err != nil {
			return err
		}
	}
	return manifest.writeFile(cluster.directory)
}
