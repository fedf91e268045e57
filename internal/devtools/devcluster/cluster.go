package devcluster

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"restripe/internal/admin"
	"restripe/internal/base/errkind"
	"restripe/internal/config"
)

// Launcher says how node processes are started.
type Launcher struct {
	// Executable is the path of the restripe binary.
	Executable string
	// IsDetached lets nodes outlive the calling process. Otherwise the kernel kills them when it exits.
	IsDetached bool
}

// Cluster controls the processes of the cluster in one directory. All state is in that directory, so any number
// of goroutines and processes may control the same cluster.
type Cluster struct {
	directory string
	launcher  Launcher
}

// OpenCluster returns the existing cluster in directory. It starts nothing.
func OpenCluster(directory string, launcher Launcher) (*Cluster, error) {
	directory, err := resolveDirectory(directory)
	if err != nil {
		return nil, err
	}
	if _, err := ReadManifest(directory); err != nil {
		return nil, err
	}
	return &Cluster{directory: directory, launcher: launcher}, nil
}

// ReadManifest returns the current content of cluster.json.
func (cluster *Cluster) ReadManifest() (*Manifest, error) {
	return ReadManifest(cluster.directory)
}

// NewAdminClient returns a client of the cluster, which the caller must close.
func (cluster *Cluster) NewAdminClient() (*admin.Client, error) {
	adminConfig, err := config.LoadAdmin(filepath.Join(cluster.directory, adminConfigFileName))
	if err != nil {
		return nil, err
	}
	return admin.NewClient(adminConfig)
}

// StartNodes starts those of the named nodes that are not running, and returns when they listen on their ports.
// It does not need a quorum.
func (cluster *Cluster) StartNodes(ctx context.Context, names ...string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return cluster.runLocked(ctx, func() error {
		manifest, err := cluster.ReadManifest()
		if err != nil {
			return err
		}
		nodes, err := manifest.selectStartableNodes(ctx, names)
		if err != nil {
			return err
		}
		return getCause(ctx, cluster.startProcesses(ctx, manifest, nodes, cancel))
	})
}

// KillNodes sends SIGKILL to those of the named nodes that are running, and waits until they have exited.
func (cluster *Cluster) KillNodes(names ...string) error {
	return cluster.controlNodes(names, (*process).killAndWait)
}

// PauseNodes sends SIGSTOP to those of the named nodes that are running.
func (cluster *Cluster) PauseNodes(names ...string) error {
	return cluster.controlNodes(names, func(process *process) error { return process.sendSignal(unix.SIGSTOP) })
}

// ResumeNodes reverses PauseNodes.
func (cluster *Cluster) ResumeNodes(names ...string) error {
	return cluster.controlNodes(names, func(process *process) error { return process.sendSignal(unix.SIGCONT) })
}

// StopCluster terminates all nodes, paused ones included, and waits until they have exited. It keeps the data.
func (cluster *Cluster) StopCluster(ctx context.Context) error {
	return cluster.runLocked(ctx, func() error {
		manifest, err := cluster.ReadManifest()
		if err != nil {
			return err
		}
		return cluster.controlNodes(manifest.ListNodeNames(), (*process).terminateAndWait)
	})
}

func (cluster *Cluster) controlNodes(names []string, control func(*process) error) error {
	manifest, err := cluster.ReadManifest()
	if err != nil {
		return err
	}
	nodes, err := manifest.selectNodes(names)
	if err != nil {
		return err
	}
	return controlProcesses(nodes, control)
}

// controlProcesses calls control concurrently for each of nodes that is running.
func controlProcesses(nodes []*Node, control func(*process) error) error {
	failures := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			process, err := node.openProcess()
			if err == nil {
				defer process.close()
				failures[index] = control(process)
			} else if !errors.Is(err, errkind.NotFound) {
				failures[index] = err
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

// runLocked serializes the callers that start processes or write the manifest. Readers need no lock.
func (cluster *Cluster) runLocked(ctx context.Context, action func() error) error {
	lock := flock.New(filepath.Join(cluster.directory, lockFileName))
	defer lock.Close()
	if _, err := lock.TryLockContext(ctx, pollInterval); err != nil {
		return fmt.Errorf("lock %s, which another command may hold: %w", lock.Path(), err)
	}
	return action()
}

// selectStartableNodes returns those of the named nodes that are not running, or an error if a port of theirs is busy.
func (manifest *Manifest) selectStartableNodes(ctx context.Context, names []string) ([]*Node, error) {
	nodes, err := manifest.selectNodes(names)
	if err != nil {
		return nil, err
	}
	var stoppedNodes []*Node
	for _, node := range nodes {
		isRunning, err := node.IsRunning()
		if err != nil {
			return nil, err
		}
		if isRunning {
			continue
		}
		if err := node.waitUntilPortsFree(ctx); err != nil {
			return nil, err
		}
		stoppedNodes = append(stoppedNodes, node)
	}
	return stoppedNodes, nil
}

// startProcesses starts nodes, which point into manifest, records their PIDs, and waits until they listen.
func (cluster *Cluster) startProcesses(
	ctx context.Context, manifest *Manifest, nodes []*Node, onExit func(error),
) error {
	var err error
	for index := 0; index < len(nodes) && err == nil; index++ {
		nodes[index].formatEmptyDisk(ctx)
		err = nodes[index].startProcess(cluster.launcher, onExit)
	}
	if writeErr := manifest.writeFile(cluster.directory); writeErr != nil {
		// No later command could find a process whose PID is not recorded.
		return errors.Join(writeErr, controlProcesses(nodes, (*process).killAndWait))
	}
	for index := 0; index < len(nodes) && err == nil; index++ {
		err = nodes[index].waitUntilListening(ctx)
	}
	return err
}

// getCause replaces a non-nil err with the exit of a node, or with the signal, that cancelled ctx.
func getCause(ctx context.Context, err error) error {
	if err != nil && errors.Is(ctx.Err(), context.Canceled) {
		return context.Cause(ctx)
	}
	return err
}
