package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/configadmin"
	"restripe/internal/base/release"
	"restripe/internal/config"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
)

const (
	nextVersion = "v99.0.0"
	nextLevel   = release.MaxLevel + 1
	// nextFormatMagic is headerMagic of testdata/nextlevel/codec.go.
	nextFormatMagic = "\xffnext-level"
)

var refusalReason = fmt.Sprintf("the cluster has been finalized at level %d: install a newer release", nextLevel)

// buildNextRelease returns a binary with one more format level, whose format is in testdata/nextlevel.
func buildNextRelease(t *testing.T) string {
	directory := t.TempDir()
	replacements := map[string]string{}
	addFile := func(target, source, oldText, newText string) {
		content, err := os.ReadFile(source)
		require.NoError(t, err)
		require.Contains(t, string(content), oldText, source)
		path := filepath.Join(directory, fmt.Sprint(len(replacements), ".go"))
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), oldText, newText, 1)), 0o600))
		replacements[target] = path
	}
	const releaseFile, levelsFile = "../internal/base/release/release.go", "../internal/rpc/levels.go"
	addFile(releaseFile, releaseFile, "MaxLevel Level = ", "MaxLevel Level = 1 + ")
	addFile(levelsFile, levelsFile, ") AdvanceLevels(", ") advanceOriginalLevels(")
	addFile("../internal/base/codec/nextlevel.go", "testdata/nextlevel/codec.go", "", "")
	addFile("../internal/rpc/nextlevel.go", "testdata/nextlevel/rpc.go", "", "")
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binaryPath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "restripe")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	requireSuccess(t, exec.Command("go", "build", "-overlay", overlayPath, "-o", binaryPath,
		"-ldflags", "-X restripe/internal/base/release.version="+nextVersion, "restripe/cmd/restripe"))
	return binaryPath
}

// upgradeRun is a cluster whose nodes and commands each run one of two binaries.
type upgradeRun struct {
	*testCluster
	nextExecutable string
}

func (run upgradeRun) newCommand(binary string, arguments ...string) *exec.Cmd {
	return newCommand(run.t, []string{"RESTRIPE_CONFIG=" + run.readManifest().AdminConfig}, binary, arguments...)
}

// runCommand uses the new binary, which can administer the cluster at both levels.
func (run upgradeRun) runCommand(arguments ...string) string {
	run.t.Helper()
	return requireSuccess(run.t, run.newCommand(run.nextExecutable, arguments...))
}

func (run upgradeRun) requireState(state configadmin.UpgradeState, activeLevel release.Level, nextNodeCount int) {
	run.t.Helper()
	status := decodeJSON[configadmin.UpgradeStatus](run.t, run.runCommand("upgrade", "status", "--json"))
	require.Equal(run.t, state, status.State)
	require.Equal(run.t, activeLevel, status.ActiveLevel)
	nodeCounts := map[string]int{}
	for _, group := range status.Releases {
		nodeCounts[group.Version] = group.NodeCount
	}
	require.Equal(run.t, nextNodeCount, nodeCounts[nextVersion])
}

func (run upgradeRun) stopNodes(nodes ...devcluster.Node) (names []string) {
	for _, node := range nodes {
		require.NoError(run.t, syscall.Kill(node.PID, syscall.SIGTERM))
		names = append(names, node.Name)
	}
	for _, name := range names {
		run.waitForExit(name)
	}
	return names
}

func (run upgradeRun) startNodes(binary string, names ...string) {
	run.t.Helper()
	requireSuccess(run.t, run.newCommand(binary,
		append([]string{"dev", "start-node", "--dir", run.directory}, names...)...))
}

// replaceRack follows docs/guide/upgrades.md, and returns the number of nodes in rack.
func (run upgradeRun) replaceRack(rack, binary string) int {
	nodes := slices.DeleteFunc(run.readManifest().Nodes, func(node devcluster.Node) bool { return node.Rack != rack })
	run.runCommand("node", "maintenance", "start", "--wait", "--rack", rack)
	run.startNodes(binary, run.stopNodes(nodes...)...)
	run.runCommand("node", "maintenance", "end", "--wait", "--rack", rack)
	run.runCommand("wait", "healthy", "--timeout", "3m")
	for _, node := range nodes {
		if node.S3Address != "" {
			waitUntil(run.t, "the gateway is ready", func() bool { return isGatewayReady("http://" + node.S3Address) })
		}
	}
	return len(nodes)
}

// startWave completes the previous wave, and starts a split that the cap slows down.
func (run upgradeRun) startWave() {
	run.runCommand("settings", "--conversion-cap", "100%")
	run.convertAndWait("6+3")
	run.convertAndWait("12+3")
	run.runCommand("settings", "--conversion-cap", "0.02%")
	run.startSplit()
}

// countNextFormatNodes returns the number of nodes whose metadata has a record of the new format.
func (run upgradeRun) countNextFormatNodes() (nodeCount int) {
	for _, node := range run.readManifest().Nodes {
		paths, err := filepath.Glob(filepath.Join(node.Directory, "metadata", "*"))
		require.NoError(run.t, err)
		hasNextFormat := func(path string) bool {
			// The running node may have deleted the file.
			content, _ := os.ReadFile(path)
			return bytes.Contains(content, []byte(nextFormatMagic))
		}
		if slices.ContainsFunc(paths, hasNextFormat) {
			nodeCount++
		}
	}
	return nodeCount
}

// describeFiles returns the modification time of each entry in directory, and the hash of each file.
func describeFiles(t *testing.T, directory string) map[string]string {
	descriptions := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		info, statErr := os.Lstat(path)
		if err := errors.Join(err, statErr); err != nil {
			return err
		}
		descriptions[path] = info.ModTime().String()
		if !entry.IsDir() {
			descriptions[path] += fmt.Sprint(hashFile(t, path))
		}
		return nil
	}))
	return descriptions
}

// requireRefusal starts the stopped node with the former binary.
func (run upgradeRun) requireRefusal(node devcluster.Node) {
	run.t.Helper()
	filesBefore := describeFiles(run.t, node.Directory)
	for _, command := range []string{"server", "format"} {
		requireFailure(run.t, run.newCommand(executable, command, "--config", node.ConfigFile), refusalReason)
	}
	require.Equal(run.t, filesBefore, describeFiles(run.t, node.Directory))
	run.waitForRefusalWarning(node.Name, node.ConfigFile)
}

// startUnwarnedNode starts a new node with the former binary and the credentials of node, while no seed runs.
func (run upgradeRun) startUnwarnedNode(node devcluster.Node) (waitForRefusal func()) {
	settings, err := config.LoadServer(node.ConfigFile)
	require.NoError(run.t, err)
	settings.Name, settings.Roles, settings.Directory = "late", []config.Role{config.RoleStorage}, run.t.TempDir()
	settings.Address = fmt.Sprintf("127.0.0.1:%d", run.basePort+reservedPortCount-1)
	settings.ListenAddress = settings.Address
	configFile := filepath.Join(run.t.TempDir(), "late.yaml")
	require.NoError(run.t, config.WriteFile(configFile, settings))
	server := run.newCommand(executable, "server", "--config", configFile)
	var stderr strings.Builder
	server.Stderr = &stderr
	require.NoError(run.t, server.Start())
	waitUntil(run.t, "the node has started", func() bool {
		_, err := os.Stat(filepath.Join(settings.Directory, "identity.json"))
		return err == nil
	})
	return func() {
		require.Error(run.t, server.Wait())
		require.Contains(run.t, stderr.String(), refusalReason)
		run.waitForRefusalWarning(settings.Name, configFile)
	}
}

// waitForRefusalWarning restarts the node as a supervisor would, because a seed does not repeat a report that failed.
func (run upgradeRun) waitForRefusalWarning(name, configFile string) {
	isWarning := func(line string) bool {
		return strings.Contains(line, "node "+name+" cannot join") && strings.Contains(line, refusalReason)
	}
	waitUntil(run.t, "status names the refusal", func() bool {
		if slices.ContainsFunc(strings.Split(run.runCommand("status"), "\n"), isWarning) {
			return true
		}
		requireExitCode(run.t, run.newCommand(executable, "server", "--config", configFile), 1, refusalReason)
		return false
	})
}

func TestRollingUpgrade(t *testing.T) {
	racks := []string{"r0", "r1", "r2", "r3", "r4", "r5"}
	run := upgradeRun{testCluster: startFaultCluster(t,
		"--gateways", "2", "--profile", "12+3", "--tablets", "2", "--repair-delay", "1h")}
	run.nextExecutable = buildNextRelease(t)
	objects, manifest := run.putObjects("objects/", slices.Repeat([]int64{6 * mebibyte}, 10)), run.readManifest()
	client := run.newGatewayClient(startLoadBalancer(t, manifest.S3Endpoints))
	traffic := client.StartTraffic(t.Context(), workload.TrafficOptions{
		Seed: 1, WorkerCount: 4, MaxObjectSize: mebibyte, RequestInterval: 5 * pollInterval, StaticObjects: objects,
	})
	defer traffic.StopWorkers()

	nextNodeCount := 0
	for _, binary := range []string{run.nextExecutable, executable, run.nextExecutable} {
		run.startWave()
		for index, rack := range racks {
			if binary == executable {
				nextNodeCount -= run.replaceRack(rack, binary)
			} else {
				nextNodeCount += run.replaceRack(rack, binary)
			}
			if index < len(racks)-1 {
				run.requireState(configadmin.UpgradeMixed, release.MaxLevel, nextNodeCount)
				requireFailure(t, run.newCommand(run.nextExecutable, "upgrade", "finalize"),
					"nodes do not support format level")
			}
		}
	}
	run.startWave()
	run.requireState(configadmin.UpgradeReady, release.MaxLevel, len(manifest.Nodes))
	require.Zero(t, run.countNextFormatNodes())
	requireFailure(t, run.newCommand(executable, "upgrade", "finalize"), "run the command with the new release")

	// The first of these nodes misses the finalization, so that only the seeds can refuse it.
	absent, present := run.getManifestNode("n16"), run.getManifestNode("n17")
	run.runCommand("node", "maintenance", "start", "--wait", absent.Name)
	run.stopNodes(absent)
	run.runCommand("upgrade", "finalize", "--timeout", "3m")
	run.requireState(configadmin.UpgradeFinalized, nextLevel, len(manifest.Nodes))
	waitUntil(t, "records have the new format", func() bool { return run.countNextFormatNodes() > 0 })
	requireFailure(t, run.newCommand(executable, "status"), "install a newer release")
	run.requireRefusal(absent)
	run.startNodes(run.nextExecutable, absent.Name)
	run.runCommand("node", "maintenance", "end", "--wait", absent.Name)
	require.NotContains(t, run.runCommand("status"), "cannot join")
	run.runCommand("settings", "--conversion-cap", "100%")
	run.runCommand("convert", "--to", "6+3", "--all", "--wait")

	require.NoError(t, traffic.VerifyHistory(t.Context()))
	t.Log(traffic.GetReport())
	require.NoError(t, traffic.GetReport().CheckNoRefusals())

	// Without any seed, the directory alone refuses the former binary.
	run.runCommand("dev", "down", "--dir", run.directory)
	filesBefore := describeFiles(t, present.Directory)
	requireFailure(t, run.newCommand(executable, "server", "--config", present.ConfigFile), refusalReason)
	require.Equal(t, filesBefore, describeFiles(t, present.Directory))
	waitForRefusal := run.startUnwarnedNode(present)
	run.runCommand("dev", "up", "--dir", run.directory, "--detach")
	waitForRefusal()
	run.verifyObjects(objects)
}
