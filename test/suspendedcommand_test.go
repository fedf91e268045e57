package test

import (
	"bufio"
	"io"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreEndsASuspendedCommandButNotTheDashboard(t *testing.T) {
	cluster, _ := startSlowSplit(t)
	directory := filepath.Join(t.TempDir(), "backup")
	cluster.runAdminCommand("metadata", "backup", directory)
	process := cluster.startDashboard()
	process.waitForMetrics("/metrics", "restripe_cluster_reachable 1")

	command := cluster.newAdminCommand("convert", "--to", "6+3", "--all", "--wait")
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	// The first line of progress follows the command's first calls.
	progress := bufio.NewReader(stderr)
	_, err = progress.ReadString('\n')
	require.NoError(t, err)
	require.NoError(t, command.Process.Signal(syscall.SIGSTOP))

	cluster.wipeMetadata()
	cluster.runAdminCommand("metadata", "restore", directory)
	// A command that followed the restore would report this cancellation.
	cluster.runAdminCommand("convert", "cancel")
	require.NoError(t, command.Process.Signal(syscall.SIGCONT))
	output, err := io.ReadAll(progress)
	require.NoError(t, err)
	require.Error(t, command.Wait())
	require.Contains(t, string(output), "the metadata has been restored since the command began")
	process.waitForMetrics("/metrics", `state="cancelled"} 1`)
}
