package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/devtools/devcluster"
)

// startNodeProcess makes process the process of a stopped node.
func (c *roleCluster) startNodeProcess(name string, process *exec.Cmd) {
	process.Env = []string{"GOMAXPROCS=2", "PATH=" + os.Getenv("PATH")}
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if process.Stderr == nil {
		log, err := os.Create(c.getPath(name, ".log"))
		require.NoError(c.t, err)
		defer log.Close()
		process.Stderr = log
	}
	require.NoError(c.t, process.Start())
	c.processes[name] = process
	waitUntil(c.t, "node "+name+" listens", func() bool { return isListening(c.nodes[name].Address) })
}

// moveToLimitedInodes restarts a node on a tmpfs of 1,000 inodes in a mount namespace of its own, and returns the path
// at which this process reaches the node's directory.
func (c *roleCluster) moveToLimitedInodes(name string) string {
	const script = `mount -t tmpfs -o size=2g,nr_inodes=1000 tmpfs "$1" && cp -a "$1.copy/." "$1" &&
		exec "$0" server --config "$1.yaml"`
	directory := c.getPath(name, "")
	c.killNodes(name)
	requireSuccess(c.t, newCommand(c.t, nil, "cp", "-a", directory, directory+".copy"))
	c.startNodeProcess(name,
		exec.Command("unshare", "--map-root-user", "--mount", "sh", "-c", script, executable, directory))
	return fmt.Sprintf("/proc/%d/root%s", c.processes[name].Process.Pid, directory)
}

func exhaustInodes(t *testing.T, directory string) {
	err := os.Mkdir(directory, 0o700)
	for index := 0; err == nil; index++ {
		err = os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), nil, 0o600)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func requireMountNamespaces(t *testing.T) {
	if err := exec.Command("unshare", "--map-root-user", "--mount", "true").Run(); err != nil {
		t.Skip("mount namespaces are unavailable: ", err)
	}
}

func TestLackOfInodesIsReportedUntilItEnds(t *testing.T) {
	requireMountNamespaces(t)
	c := startRoleCluster(t, 3, "1h")
	storageName, metadataName := c.storageNames[0], c.metadataNames[0]
	directories := []string{c.moveToLimitedInodes(storageName), c.moveToLimitedInodes(metadataName)}
	c.waitUntilUp(c.listNames()...)
	process := startDashboardProcess(t, c.newAdminCommand)

	for _, directory := range directories {
		exhaustInodes(t, filepath.Join(directory, "other-files"))
	}
	status := c.waitForStatus("both disks are full", func(status statusadmin.Status) bool {
		return len(status.Outages) == 3
	})
	require.Regexp(t, "writes are refused: a write needs 9 storage nodes.*tablet 1 refuses writes", status.Outages)
	require.Regexp(t, "the shard disk of node "+storageName+" refuses writes[^:]*: .* inodes", status.Warnings)
	require.Regexp(t, "the metadata disk of node "+metadataName+" refuses writes[^:]*: .* inodes", status.Warnings)
	process.waitForMetrics("/metrics", "restripe_cluster_outage 1\n", `restripe_unwritable_disks{disk="shards"} 1`,
		`restripe_unwritable_disks{disk="journal"} 1`, `restripe_unwritable_disks{disk="metadata"} 1`)

	for _, directory := range directories {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "other-files")))
	}
	require.NotRegexp(t, "refuses writes", c.waitUntilUp().Warnings)
	c.verifyObjects(c.putObjects("objects/", 1))
}

func TestNodeSurvivesHangupAndClosedLog(t *testing.T) {
	c := startRoleCluster(t, 3, "1h")
	name := c.storageNames[0]
	c.killNodes(name)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	process := exec.Command(executable, "server", "--config", c.getPath(name, ".yaml"))
	process.Stderr = writer
	// The node logs its start and its registration.
	c.startNodeProcess(name, process)
	c.waitUntilUp(name)

	c.sendSignal(syscall.SIGHUP, c.listNames()...)
	// A write needs all storage nodes.
	c.verifyObjects(c.putObjects("objects/", 1))
	c.waitUntilUp(c.listNames()...)
}

// A node exits with 0 after SIGTERM, which systemd.service(5) lists as a clean exit.
func TestServiceUnitsRestartAfterEveryExit(t *testing.T) {
	paths, err := filepath.Glob("../deploy/systemd/*.service")
	require.NoError(t, err)
	require.Contains(t, paths, "../deploy/systemd/restripe@.service")
	for _, path := range paths {
		unit, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(unit), "\nRestart=always\n", path)
		require.Contains(t, string(unit), "\nStartLimitIntervalSec=0\n", path)
	}
}

// Each client reads one object, and keeps its connection open.
func TestIdleClientsDoNotExhaustGatewayDescriptors(t *testing.T) {
	const descriptorLimit, requestTimeout = 512, 5 * time.Second
	cluster := startCluster(t, "--tablets", "1", "--nodes", "9", "--racks", "3")
	objects := cluster.putObjects("objects/", []int64{1})
	nodes := cluster.readManifest().Nodes
	gateway := nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.S3Address != "" })]
	require.NoError(t, unix.Prlimit(gateway.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{
		Cur: descriptorLimit, Max: descriptorLimit,
	}, nil))
	var violation error
	for index := 0; index <= descriptorLimit && violation == nil; index++ {
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		if err := cluster.newGatewayClient("http://"+gateway.S3Address).VerifyObjects(ctx, objects); err != nil {
			violation = fmt.Errorf("GET beside %d idle connections: %w", index, err)
		}
		cancel()
	}
	require.NoError(t, violation)
}
