package devcluster

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"restripe/internal/base/errkind"
	"restripe/internal/config"
)

// TestMain lets the test binary act as a node that only creates its directory and listens on its ports.
func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == "server" {
		fmt.Fprintln(os.Stderr, runFakeServer(os.Args[3]))
		os.Exit(1)
	}
	m.Run()
}

func runFakeServer(configPath string) error {
	server, err := config.LoadServer(configPath)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(server.Directory, 0o700); err != nil {
		return err
	}
	for _, address := range (&Node{Address: server.Address, S3Address: server.S3Address}).listAddresses() {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		defer listener.Close()
	}
	time.Sleep(time.Hour)
	return nil
}

// createCluster writes the files of a cluster and starts no node.
func createCluster(t *testing.T) *Cluster {
	options := NewDefaultOptions()
	ports, err := ReservePorts(options.GetPortCount())
	require.NoError(t, err)
	t.Cleanup(ports.Close)
	options.BasePort = ports.BasePort
	directory, err := resolveDirectory(t.TempDir())
	require.NoError(t, err)
	cluster := &Cluster{directory: directory, launcher: Launcher{Executable: os.Args[0]}}
	manifest, err := cluster.readOrCreateManifest(options)
	require.NoError(t, err)
	require.NoError(t, manifest.writeConfigFiles(directory))
	require.NoError(t, manifest.writeFile(directory))
	t.Cleanup(func() { require.NoError(t, cluster.KillNodes(manifest.ListNodeNames()...)) })
	return cluster
}

func readManifest(t *testing.T, cluster *Cluster) *Manifest {
	manifest, err := cluster.ReadManifest()
	require.NoError(t, err)
	return manifest
}

func listRunningNodes(t *testing.T, cluster *Cluster) []string {
	var names []string
	for _, node := range readManifest(t, cluster).Nodes {
		isRunning, err := node.IsRunning()
		require.NoError(t, err)
		if isRunning {
			names = append(names, node.Name)
		}
	}
	return names
}

func TestStartKillPauseAndStopNodes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	cluster := createCluster(t)
	require.NoError(t, cluster.StartNodes(t.Context(), "n00", "n05", "n05", "n17"))
	require.Equal(t, []string{"n00", "n05", "n17"}, listRunningNodes(t, cluster))
	original := readManifest(t, cluster)

	require.NoError(t, cluster.KillNodes("n17"))
	require.NoError(t, unix.Kill(original.Nodes[0].PID, unix.SIGKILL))
	require.NoError(t, cluster.StartNodes(t.Context(), "n00", "n05"))
	require.Equal(t, []string{"n00", "n05"}, listRunningNodes(t, cluster))
	restarted := readManifest(t, cluster)
	require.NotEqual(t, original.Nodes[0].PID, restarted.Nodes[0].PID)
	require.Equal(t, original.Nodes[5].PID, restarted.Nodes[5].PID)

	require.NoError(t, cluster.PauseNodes("n05"))
	require.Equal(t, []string{"n00", "n05"}, listRunningNodes(t, cluster))
	require.NoError(t, cluster.StopCluster(t.Context()))
	require.Empty(t, listRunningNodes(t, cluster))
	require.ErrorIs(t, cluster.StartNodes(t.Context(), "n18"), errkind.NotFound)
}

func TestReusedPIDIsNotSignalled(t *testing.T) {
	cluster := createCluster(t)
	otherProcess := exec.Command("sleep", "60")
	require.NoError(t, otherProcess.Start())
	manifest := readManifest(t, cluster)
	manifest.Nodes[0].PID = otherProcess.Process.Pid
	require.NoError(t, manifest.writeFile(cluster.directory))

	require.Empty(t, listRunningNodes(t, cluster))
	require.NoError(t, cluster.StopCluster(t.Context()))
	require.NoError(t, otherProcess.Process.Signal(unix.SIGUSR1))
	require.EqualError(t, otherProcess.Wait(), "signal: user defined signal 1")
}

func TestZombieCountsAsStopped(t *testing.T) {
	cluster := createCluster(t)
	manifest := readManifest(t, cluster)
	node := &manifest.Nodes[0]
	command := exec.Command(os.Args[0], node.getArguments()...)
	require.NoError(t, command.Start())
	node.PID = command.Process.Pid
	require.NoError(t, manifest.writeFile(cluster.directory))
	require.NoError(t, node.waitUntilListening(t.Context()))

	require.NoError(t, cluster.StopCluster(t.Context()))
	require.Empty(t, listRunningNodes(t, cluster))
	require.EqualError(t, command.Wait(), "signal: terminated")
}

func TestCopiedDirectoryDoesNotControlOriginal(t *testing.T) {
	cluster := createCluster(t)
	require.NoError(t, cluster.StartNodes(t.Context(), "n00"))
	copiedDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copiedDirectory, os.DirFS(cluster.directory)))
	copiedCluster, err := OpenCluster(copiedDirectory, cluster.launcher)
	require.NoError(t, err)
	require.NoError(t, copiedCluster.StopCluster(t.Context()))
	require.Equal(t, []string{"n00"}, listRunningNodes(t, cluster))
}

func TestStartNodesReportsCause(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	cluster := createCluster(t)
	nodes := readManifest(t, cluster).Nodes
	require.NoError(t, os.WriteFile(nodes[3].Directory, nil, 0o600))
	require.Regexp(t, "node n03 exited .*not a directory", cluster.StartNodes(t.Context(), "n03"))

	listener, err := net.Listen("tcp", nodes[4].Address)
	require.NoError(t, err)
	defer listener.Close()
	require.ErrorIs(t, cluster.StartNodes(t.Context(), "n04"), unix.EADDRINUSE)
}

func TestUnknownManifestFormatIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, manifestFileName), []byte(`{"format_version": 2}`), 0o600))
	_, err := ReadManifest(directory)
	require.ErrorContains(t, err, "format version 2")
}

func TestManifestWithoutNewerSettingsGetsTheirDefaults(t *testing.T) {
	encoded, err := json.Marshal(Manifest{FormatVersion: manifestFormatVersion, Options: NewDefaultOptions()})
	require.NoError(t, err)
	earlier := regexp.MustCompile(`"(StagingChunkSize|PackDelay)":\d+,`).ReplaceAll(encoded, nil)
	require.NotContains(t, string(earlier), "StagingChunkSize")
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, manifestFileName), earlier, 0o600))
	manifest, err := ReadManifest(directory)
	require.NoError(t, err)
	require.Equal(t, NewDefaultOptions(), manifest.Options)
}

func TestTopologySpreadsCohortsAndSeedsOverRacks(t *testing.T) {
	options := NewDefaultOptions()
	options.NodeCount, options.CohortCount = 36, 2
	cohortNodeCounts, seedCounts := map[[2]string]int{}, map[string]int{}
	for index := range options.NodeCount {
		server := options.newServerConfig("/cluster", index)
		require.NoError(t, server.Validate())
		cohortNodeCounts[[2]string{server.Cohort, server.Rack}]++
		isSeed := slices.Contains(server.Seeds, server.Address)
		require.Equal(t, isSeed, slices.Contains(server.Roles, config.RoleMetadata))
		if isSeed {
			seedCounts[server.Rack]++
		}
	}
	require.Len(t, cohortNodeCounts, 12)
	for cohortAndRack, nodeCount := range cohortNodeCounts {
		require.Equal(t, 3, nodeCount, cohortAndRack)
		require.Equal(t, 3, seedCounts[cohortAndRack[1]], cohortAndRack)
	}
}

func TestPortBlocksAvoidEphemeralPorts(t *testing.T) {
	require.Equal(t, []int{12288, 65280}, listLeasePorts(12544, 65024))
	require.Len(t, listLeasePorts(1024, 65535), 208)
}

func TestPortBlocksAreDisjoint(t *testing.T) {
	basePorts := map[int]bool{}
	for range 20 {
		block, err := ReservePorts(21)
		require.NoError(t, err)
		t.Cleanup(block.Close)
		require.NotContains(t, basePorts, block.BasePort)
		basePorts[block.BasePort] = true
	}
}
