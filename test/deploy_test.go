package test

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/nodeadmin"
	"restripe/internal/admin/statusadmin"
)

// TestDeployment follows "Deploy on separate hosts" in docs/guide/install.md, with loopback addresses as the hosts.
func TestDeployment(t *testing.T) {
	reservation := newCluster(t)
	hostsPath := filepath.Join(reservation.directory, "hosts.txt")
	outputDirectory := filepath.Join(reservation.directory, "deployment")
	environment := []string{"RESTRIPE_CONFIG=" + filepath.Join(outputDirectory, "admin.yaml")}
	var hostList string
	addHosts := func(firstIndex, endIndex int) {
		for index := firstIndex; index < endIndex; index++ {
			hostList += fmt.Sprintf("127.0.0.%d rack=rack%d disks=data\r\n", index+1, index%3)
		}
		require.NoError(t, os.WriteFile(hostsPath, []byte(hostList), 0o600))
		requireSuccess(t, newCommand(t, nil, executable, "deploy", "--dir", outputDirectory, hostsPath,
			"--port", strconv.Itoa(reservation.basePort), "--s3-port", strconv.Itoa(reservation.basePort+1),
			"--trusted-proxies", "127.0.0.0/8,192.0.2.1"))
		for index := firstIndex; index < endIndex; index++ {
			hostName := fmt.Sprintf("127.0.0.%d", index+1)
			startServer(t, filepath.Join(outputDirectory, "hosts", hostName, hostName+"-0.yaml"))
		}
	}
	waitForNodes := func(nodeCount int) {
		waitUntil(t, "all nodes are registered", func() bool {
			stdout, _, err := captureOutput(newCommand(t, environment, executable, "status", "--json"))
			return err == nil && len(decodeJSON[statusadmin.Status](t, stdout).Nodes) == nodeCount
		})
		requireSuccess(t, newCommand(t, environment, executable, "wait", "healthy"))
	}

	addHosts(0, 9)
	var accessKey, secretKey string
	output := requireSuccess(t, newCommand(t, environment, executable, "init", "--tablets", "1"))
	_, err := fmt.Sscanf(output, "RESTRIPE_ACCESS_KEY=%s\nRESTRIPE_SECRET_KEY=%s\n", &accessKey, &secretKey)
	require.NoError(t, err)
	waitForNodes(9)
	_, stderr, err := captureOutput(newCommand(t, environment, executable, "init"))
	require.Error(t, err)
	require.Contains(t, stderr, "already initialized, and this run has stored no S3 key")
	reservation.client = newBucketClient(t, []string{
		fmt.Sprintf("http://127.0.0.1:%d", reservation.basePort+1),
	}, accessKey, secretKey)
	objects := reservation.putObjects("objects/", mixedSizes)

	gatewayDirectory := filepath.Join(outputDirectory, "hosts", "127.0.0.1", "data")
	checkForwardedAddress(t, fmt.Sprintf("http://127.0.0.1:%d/bucket", reservation.basePort+1), gatewayDirectory)

	addHosts(9, 10)
	waitForNodes(10)
	reservation.verifyObjects(objects)

	requireFailure(t, newCommand(t, environment, executable, "settings", "--chunk-size", "64KiB"),
		"--chunk-size cannot change from 1MiB")
	requireSuccess(t, newCommand(t, environment, executable, "settings", "--tablets", "4", "--conversion-cap", "25%"))
	requireFailure(t, newCommand(t, environment, executable, "settings", "--tablets", "3"), "cannot fall from 4 to 3")
	requireSuccess(t, newCommand(t, environment, executable, "settings", "--repair-delay", "1h"))
	settings := decodeJSON[map[string]string](t,
		requireSuccess(t, newCommand(t, environment, executable, "settings", "--json")))
	require.Subset(t, settings, map[string]string{
		"tablets": "4", "conversion-cap": "25%", "repair-delay": "1h0m0s", "repair-cap": "30%",
	})
	waitForNodes(10)

	addHosts(10, 15)
	waitForNodes(15)
	waitUntil(t, "the 60 replicas are spread evenly over 15 servers", func() bool {
		replicaCounts, total := map[string]int{}, 0
		for _, tablet := range decodeJSON[statusadmin.Status](t,
			requireSuccess(t, newCommand(t, environment, executable, "status", "--json"))).Tablets {
			for _, member := range tablet.Members {
				replicaCounts[member]++
				total++
			}
		}
		counts := slices.Collect(maps.Values(replicaCounts))
		return total == 60 && len(counts) == 15 && slices.Max(counts)-slices.Min(counts) <= 1
	})
	reservation.verifyObjects(objects)
}

// checkForwardedAddress sends a request that has passed the trusted proxy 192.0.2.1, and whose client forged an
// address.
func checkForwardedAddress(t *testing.T, url, gatewayDirectory string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Header.Set("X-Forwarded-For", "203.0.113.9, 198.51.100.7, 192.0.2.1")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	linePattern := regexp.MustCompile(`"request_id":"` + response.Header.Get("x-amz-request-id") + `".*\n`)
	var line string
	waitUntil(t, "the access log has the request", func() bool {
		content, err := os.ReadFile(filepath.Join(gatewayDirectory, "access.jsonl"))
		require.NoError(t, err)
		line = linePattern.FindString(string(content))
		return line != ""
	})
	require.Equal(t, "198.51.100.7", decodeJSON[map[string]any](t, "{"+line)["client"])
}

// startServer runs `restripe server` until the end of t, and checks that it exits with 0 on SIGTERM.
func startServer(t *testing.T, configPath string) {
	command := newCommand(t, []string{"GOMAXPROCS=2"}, executable, "server", "--config", configPath)
	var output strings.Builder
	command.Stderr = &output
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		assert.NoError(t, command.Process.Signal(syscall.SIGTERM))
		assert.NoError(t, command.Wait())
		if t.Failed() {
			t.Logf("log of %s:\n%s", filepath.Base(configPath), output.String())
		}
	})
}

func TestSecondInitRefusesNodesOfTheFirst(t *testing.T) {
	reservation := newCluster(t)
	hostsPath := filepath.Join(reservation.directory, "hosts.txt")
	outputDirectory := filepath.Join(reservation.directory, "deployment")
	seedDirectory := filepath.Join(reservation.directory, "seed")
	logPath := filepath.Join(reservation.directory, "servers.log")
	require.NoError(t, os.WriteFile(hostsPath,
		[]byte("127.0.0.1 roles=metadata disks="+seedDirectory+"\n127.0.0.2 roles=storage disks=data\n"), 0o600))
	requireSuccess(t, newCommand(t, nil, executable, "deploy", "--dir", outputDirectory, hostsPath,
		"--port", strconv.Itoa(reservation.basePort)))
	environment := []string{"RESTRIPE_CONFIG=" + filepath.Join(outputDirectory, "admin.yaml")}

	for _, expectedMessage := range []string{
		"registered with the cluster", "holds shards from before the latest init",
	} {
		log, err := os.Create(logPath)
		require.NoError(t, err)
		newServer := func(hostName string) *exec.Cmd {
			return newCommand(t, nil, executable, "server",
				"--config", filepath.Join(outputDirectory, "hosts", hostName, hostName+"-0.yaml"))
		}
		seed, storageNode := newServer("127.0.0.1"), newServer("127.0.0.2")
		require.NoError(t, seed.Start())
		requireSuccess(t, newCommand(t, environment, executable, "init", "--tablets", "1"))
		storageNode.Stderr = log
		require.NoError(t, storageNode.Start())
		waitUntil(t, "the storage node logs "+expectedMessage, func() bool {
			content, err := os.ReadFile(logPath)
			return err == nil && strings.Contains(string(content), expectedMessage)
		})
		for _, server := range []*exec.Cmd{seed, storageNode} {
			require.NoError(t, server.Process.Kill())
			require.Error(t, server.Wait())
		}
		require.NoError(t, errors.Join(log.Close(), os.RemoveAll(seedDirectory)))
	}
}

func TestDeployedNodesUseTheirMetadataDisksAndCohorts(t *testing.T) {
	const hostCount = 5
	reservation := newCluster(t)
	hostsPath := filepath.Join(reservation.directory, "hosts.txt")
	outputDirectory := filepath.Join(reservation.directory, "deployment")
	var hostList string
	expected := map[string]int{"metadata": 3, "storage old": hostCount, "storage new": hostCount}
	for index := range hostCount {
		hostList += fmt.Sprintf("127.0.0.%d cohort=old disks=first,second disk_cohorts=second:new", index+1)
		if index < expected["metadata"] {
			hostList += " metadata_disk=flash"
		}
		hostList += "\n"
	}
	require.NoError(t, os.WriteFile(hostsPath, []byte(hostList), 0o600))
	requireSuccess(t, newCommand(t, nil, executable, "deploy", "--dir", outputDirectory, hostsPath,
		"--metadata-hosts", "3",
		"--gateways", strconv.Itoa(hostCount), "--port", strconv.Itoa(reservation.basePort+1),
		"--s3-port", strconv.Itoa(reservation.basePort)))
	listPaths := func(pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(outputDirectory, "hosts", "*", pattern))
		require.NoError(t, err)
		return paths
	}
	for _, path := range listPaths("*.yaml") {
		startServer(t, path)
	}
	runCommand := func(arguments ...string) string {
		environment := []string{"RESTRIPE_CONFIG=" + filepath.Join(outputDirectory, "admin.yaml")}
		return requireSuccess(t, newCommand(t, environment, executable, arguments...))
	}
	var accessKey, secretKey string
	output := runCommand("init", "--tablets", "1")
	_, err := fmt.Sscanf(output, "RESTRIPE_ACCESS_KEY=%s\nRESTRIPE_SECRET_KEY=%s\n", &accessKey, &secretKey)
	require.NoError(t, err)
	var nodes []nodeadmin.NodeEntry
	waitUntil(t, "all nodes are registered", func() bool {
		runCommand("wait", "healthy")
		nodes = decodeJSON[nodeadmin.NodeReport](t, runCommand("node", "list", "--json")).Nodes
		return len(nodes) == len(listPaths("*.yaml"))
	})
	counts := map[string]int{}
	for _, node := range nodes {
		if slices.Contains(node.Roles, "storage") {
			counts["storage "+node.Cohort]++
		}
		if slices.Contains(node.Roles, "metadata") {
			counts["metadata"]++
		}
	}
	require.Equal(t, expected, counts)

	endpoints := []string{fmt.Sprintf("http://127.0.0.1:%d", reservation.basePort)}
	reservation.client = newBucketClient(t, endpoints, accessKey, secretKey)
	reservation.verifyObjects(reservation.putObjects("objects/", mixedSizes))
	require.Len(t, listPaths("flash/metadata"), expected["metadata"])
	require.Len(t, listPaths("*/metadata"), expected["metadata"])
	require.Empty(t, listPaths("flash/shards"))
}

// F1263.
func TestNewDiskJoinsUnderTheNameOfARemovedNode(t *testing.T) {
	const nodeName = "127.0.0.2-0"
	reservation := newCluster(t)
	hostsPath := filepath.Join(reservation.directory, "hosts.txt")
	outputDirectory := filepath.Join(reservation.directory, "deployment")
	configPath := filepath.Join(outputDirectory, "hosts", "127.0.0.2", nodeName+".yaml")
	newAdminCommand := func(arguments ...string) *exec.Cmd {
		environment := []string{"RESTRIPE_CONFIG=" + filepath.Join(outputDirectory, "admin.yaml")}
		return newCommand(t, environment, executable, arguments...)
	}
	deployDisk := func(disk string) (notices string) {
		require.NoError(t, os.WriteFile(hostsPath,
			[]byte("127.0.0.1 roles=metadata disks=data\n127.0.0.2 roles=storage disks="+disk+"\n"), 0o600))
		_, notices, err := captureOutput(newAdminCommand("deploy", "--dir", outputDirectory, hostsPath,
			"--port", strconv.Itoa(reservation.basePort)))
		require.NoError(t, err, notices)
		return notices
	}
	waitForState := func(state string) {
		waitUntil(t, "node "+nodeName+" is "+state, func() bool {
			stdout, _, err := captureOutput(newAdminCommand("status", "--json"))
			return err == nil && slices.ContainsFunc(decodeJSON[statusadmin.Status](t, stdout).Nodes,
				func(node statusadmin.NodeStatus) bool { return node.Name == nodeName && node.State == state })
		})
	}

	deployDisk("mistyped")
	require.Contains(t, deployDisk("first"), "No seed has answered")
	startServer(t, filepath.Join(outputDirectory, "hosts", "127.0.0.1", "127.0.0.1-0.yaml"))
	requireSuccess(t, newAdminCommand("init", "--tablets", "1"))
	formerServer := newCommand(t, nil, executable, "server", "--config", configPath)
	require.NoError(t, formerServer.Start())
	waitForState("up")
	require.NoError(t, formerServer.Process.Kill())
	require.Error(t, formerServer.Wait())
	waitForState("down")
	requireSuccess(t, newAdminCommand("node", "remove", "--dead", "--allow-other-cohorts", nodeName))

	require.NotContains(t, deployDisk("first"), "No seed has answered")
	requireExitCode(t, newCommand(t, nil, executable, "server", "--config", configPath), 3, "has been removed")
	require.NotContains(t, deployDisk("second"), "No seed has answered")
	startServer(t, configPath)
	waitForState("up")
}
