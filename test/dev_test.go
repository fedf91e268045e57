package test

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/config"
)

var mixedSizes = []int64{0, 1, 4 * kibibyte, 512 * kibibyte, 13 * mebibyte}

func TestDevUpResumesAfterDevDown(t *testing.T) {
	cluster := startCluster(t, "--nodes", "16", "--parity-basis", "SEPARATE", "--chunk-size", "256k")
	objects := cluster.putObjects("before/", mixedSizes)
	cluster.convertAndWait("12-OF-15")
	original := cluster.readManifest()

	requireSuccess(t, cluster.newDevCommand("up", "--detach"))
	require.Equal(t, original, cluster.readManifest(), "dev up restarts no running node")
	cluster.runAdminCommand("settings", "--scrub-interval", "100h", "--repair-cap", "50%")

	require.NoError(t, cluster.openProcessControl().PauseNodes("n05"))
	requireSuccess(t, cluster.newDevCommand("down"))
	require.Zero(t, cluster.countRunningNodes())
	requireSuccess(t, cluster.newDevCommand("down"))
	requireFailure(t, cluster.newAdminCommand("status", "--timeout", "1s"), "restripe: ")
	requireFailure(t, cluster.newDevCommand("up", "--detach", "--nodes", "18"), "created with node count 16")
	requireFailure(t, cluster.newDevCommand("up", "--detach", "--parity-basis", "nested"), "created with parity basis separate")

	requireSuccess(t, cluster.newDevCommand("start-node", "n07"))
	require.Equal(t, 1, cluster.countRunningNodes(), "start-node needs no quorum")

	requireSuccess(t, cluster.newDevCommand("up", "--detach", "--conversion-cap", "100%", "--repair-cap", "30%", "--link-bandwidth", "1Gb/s"))
	require.Equal(t, 16, cluster.countRunningNodes())
	cluster.verifyObjects(append(objects, cluster.putObjects("after/", mixedSizes)...))
	require.Equal(t, 2*sumSizes(objects), cluster.getStatus().LogicalBytesByProfile["12+3"])

	client, err := cluster.openProcessControl().NewAdminClient()
	require.NoError(t, err)
	defer client.Close()
	settings, err := client.GetSettings(t.Context())
	require.NoError(t, err)
	// A setting without a flag keeps the cluster's value. A flag applies even if it equals the value in cluster.json, as --repair-cap does.
	original.Options.Settings.ConversionCap, original.Options.Settings.ScrubInterval = 1, 100*time.Hour
	require.Equal(t, original.Options.Settings, settings)
	server, err := config.LoadServer(original.Nodes[0].ConfigFile)
	require.NoError(t, err)
	require.Equal(t, "1Gbit", server.LinkBandwidth.String())
}

func TestStartNodeAcceptsMissingDirectory(t *testing.T) {
	cluster := startCluster(t, "--repair-delay", "1h")
	objects := cluster.putObjects("objects/", mixedSizes)
	killedNodes := cluster.killDataNodes()
	requireFailure(t, cluster.newAdminCommand("wait", "healthy", "--timeout", "2s"), "timeout after 2s")
	requireFailure(t, cluster.newDevCommand("start-node", "n99"), `unknown node "n99"`)
	require.NoError(t, os.RemoveAll(filepath.Join(cluster.directory, killedNodes[0])))
	cluster.restartNodes(killedNodes)
	require.Equal(t, 3, cluster.getStatus().MinFaultTolerance)
	cluster.killDataNodes()
	cluster.verifyObjects(objects)
}

func TestDevUpInForegroundStopsOnInterrupt(t *testing.T) {
	cluster := newCluster(t)
	command := cluster.newUpCommand("--nodes", "9")
	command.Stderr = t.Output()
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	firstLine, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "9 nodes are running.\n", firstLine)
	cluster.createBucket()
	cluster.verifyObjects(cluster.putObjects("objects/", mixedSizes))

	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait())
	require.Zero(t, cluster.countRunningNodes())
}

func TestDevUpReportsStartFailures(t *testing.T) {
	cluster := newCluster(t)
	address := fmt.Sprintf("127.0.0.1:%d", cluster.basePort+1)
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	requireFailure(t, cluster.newUpCommand("--detach"), address)
	require.NoFileExists(t, filepath.Join(cluster.directory, "cluster.json"))
	require.NoError(t, listener.Close())

	require.NoError(t, os.WriteFile(filepath.Join(cluster.directory, "n03"), nil, 0o600))
	requireFailure(t, cluster.newUpCommand("--detach"), "node n03 exited")
	require.Zero(t, cluster.countRunningNodes())
}

func TestInstalledBinaryRunsDemoOutsideCheckout(t *testing.T) {
	acquireClusterSlot(t)
	temporaryDirectory := t.TempDir()
	command := newCommand(t, []string{"TMPDIR=" + temporaryDirectory, "PATH="}, executable, "demo")
	command.Dir = temporaryDirectory
	output := requireSuccess(t, command)
	t.Log(output)
	require.Equal(t, 2, strings.Count(output, "full rewrite"))
	require.Contains(t, output, "Every byte is correct")
	requireEmptyDirectory(t, temporaryDirectory)
}

func TestDemoCleansUpOnInterrupt(t *testing.T) {
	acquireClusterSlot(t)
	temporaryDirectory := t.TempDir()
	command := newCommand(t, []string{"TMPDIR=" + temporaryDirectory}, executable, "demo", "--parity-basis", "separate")
	command.Stderr = t.Output()
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(stdout); !strings.Contains(lines.Text(), "Uploading"); {
		require.True(t, lines.Scan(), "the demo ended before its upload")
	}
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.EqualError(t, command.Wait(), "exit status 1")
	requireEmptyDirectory(t, temporaryDirectory)
}

func requireEmptyDirectory(t *testing.T, directory string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
