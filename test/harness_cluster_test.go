package test

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/control/ranges/rangestest"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
)

const (
	bucketName = "test-bucket"
	// logTailLineCount lines of each node's log are printed when a test fails.
	logTailLineCount = 15
	// reservedPortCount suffices for the largest cluster of any test.
	reservedPortCount = 64
)

// testCluster is a cluster of `restripe dev` that belongs to one test.
type testCluster struct {
	t         *testing.T
	directory string
	basePort  int
	// client reaches the bucket through all gateways.
	client *workload.Client
}

// newCluster reserves a directory and ports, and arranges for `dev down`. It starts no node.
func newCluster(t *testing.T) *testCluster {
	acquireClusterSlot(t)
	ports, err := devcluster.ReservePorts(reservedPortCount)
	require.NoError(t, err)
	t.Cleanup(ports.Close)
	cluster := &testCluster{t: t, directory: t.TempDir(), basePort: ports.BasePort}

	// The watchdog runs `dev down` when its standard input closes, which also happens if the test process dies.
	watchdog := exec.Command("sh", "-c", `read -r line; [ ! -e "$1/cluster.json" ] || exec "$0" dev down --dir "$1"`,
		executable, cluster.directory)
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, err := watchdog.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, watchdog.Start())
	t.Cleanup(func() {
		if t.Failed() {
			cluster.printLogTails()
		}
		input.Close()
		assert.NoError(t, watchdog.Wait(), "dev down")
	})
	return cluster
}

// startCluster runs `dev up --detach` with flags, and creates the bucket.
func startCluster(t *testing.T, flags ...string) *testCluster {
	// A test that asks for several tablets needs data in each, and so a bucket that no policy merges.
	index := slices.Index(flags, "--tablets")
	isSpread := index >= 0 && flags[index+1] != "1" && !slices.Contains(flags, "--range-split-objects")
	if isSpread {
		flags = append([]string{"--range-split-objects", "0"}, flags...)
	}
	cluster := newCluster(t)
	requireSuccess(t, cluster.newUpCommand(append(flags, "--detach")...))
	cluster.createBucket()
	if isSpread {
		client := cluster.newClusterClient()
		defer client.RPC.Close()
		require.NoError(t, rangestest.SpreadBucket(t.Context(), client, bucketName))
	}
	return cluster
}

// newUpCommand turns the read cache off unless flags turn it on, because it would hide lost shards from a repeated
// verification.
func (cluster *testCluster) newUpCommand(flags ...string) *exec.Cmd {
	return cluster.newDevCommand("up",
		append([]string{"--base-port", strconv.Itoa(cluster.basePort), "--read-cache-size", "0"}, flags...)...)
}

func (cluster *testCluster) createBucket() {
	manifest := cluster.readManifest()
	cluster.client = newTargetClient(cluster.t, workload.Target{
		Endpoints: manifest.S3Endpoints, AccessKey: manifest.AccessKey, SecretKey: manifest.SecretKey,
		CAFile: manifest.CAFile,
	})
}

// newBucketClient creates the bucket and returns its client.
func newBucketClient(t *testing.T, endpoints []string, accessKey, secretKey string) *workload.Client {
	return newTargetClient(t, workload.Target{Endpoints: endpoints, AccessKey: accessKey, SecretKey: secretKey})
}

func newTargetClient(t *testing.T, target workload.Target) *workload.Client {
	target.Bucket = bucketName
	client, err := workload.NewClient(target)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	require.NoError(t, client.CreateBucket(t.Context()))
	return client
}

func (cluster *testCluster) printLogTails() {
	paths, _ := filepath.Glob(filepath.Join(cluster.directory, "logs", "*.log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		lines := strings.SplitAfter(string(content), "\n")
		cluster.t.Logf("end of %s:\n%s", filepath.Base(path),
			strings.Join(lines[max(0, len(lines)-logTailLineCount):], ""))
	}
}

// readManifest returns cluster.json as it is stored.
func (cluster *testCluster) readManifest() devcluster.Manifest {
	content, err := os.ReadFile(filepath.Join(cluster.directory, "cluster.json"))
	require.NoError(cluster.t, err)
	return decodeJSON[devcluster.Manifest](cluster.t, string(content))
}

func (cluster *testCluster) newDevCommand(subcommand string, arguments ...string) *exec.Cmd {
	return newCommand(cluster.t, nil, executable,
		append([]string{"dev", subcommand, "--dir", cluster.directory}, arguments...)...)
}

func (cluster *testCluster) newAdminCommand(arguments ...string) *exec.Cmd {
	return newCommand(cluster.t, []string{
		"RESTRIPE_CONFIG=" + cluster.readManifest().AdminConfig,
	}, executable, arguments...)
}

func (cluster *testCluster) runAdminCommand(arguments ...string) string {
	cluster.t.Helper()
	return requireSuccess(cluster.t, cluster.newAdminCommand(arguments...))
}

func (cluster *testCluster) getStatus() statusadmin.Status {
	cluster.t.Helper()
	return decodeJSON[statusadmin.Status](cluster.t, cluster.runAdminCommand("status", "--json"))
}

func (cluster *testCluster) waitUntilHealthy() {
	cluster.t.Helper()
	cluster.runAdminCommand("wait", "healthy", "--timeout", "3m")
}

// runConversion runs `convert --all --json` with flags.
func (cluster *testCluster) runConversion(profile string, flags ...string) waveadmin.ConversionReport {
	cluster.t.Helper()
	output := cluster.runAdminCommand(append([]string{"convert", "--to", profile, "--all", "--json"}, flags...)...)
	return decodeJSON[waveadmin.ConversionReport](cluster.t, output)
}

// convertAndWait converts all cohorts to profile.
func (cluster *testCluster) convertAndWait(profile string) waveadmin.ConversionReport {
	cluster.t.Helper()
	report := cluster.runConversion(profile, "--wait")
	require.Equal(cluster.t, waveadmin.ConversionFinished, report.State)
	return report
}

// putObjects uploads one new object for each of sizes.
func (cluster *testCluster) putObjects(keyPrefix string, sizes []int64) []workload.Object {
	cluster.t.Helper()
	objects := workload.NewObjects(keyPrefix, sizes)
	require.NoError(cluster.t, cluster.client.PutObjects(cluster.t.Context(), objects))
	return objects
}

func (cluster *testCluster) verifyObjects(objects []workload.Object) {
	cluster.t.Helper()
	require.NoError(cluster.t, cluster.client.VerifyObjects(cluster.t.Context(), objects))
}

// openProcessControl returns the API that kills and pauses nodes, for which there is no command.
func (cluster *testCluster) openProcessControl() *devcluster.Cluster {
	control, err := devcluster.OpenCluster(cluster.directory, devcluster.Launcher{Executable: executable})
	require.NoError(cluster.t, err)
	return control
}

func (cluster *testCluster) killDataNodes() []string { return cluster.killFullestNodes(3) }

// killFullestNodes kills the nodeCount nodes with the most bytes in data shards, gateways excepted, and returns their
// names.
func (cluster *testCluster) killFullestNodes(nodeCount int) (names []string) {
	nodes := slices.DeleteFunc(cluster.readManifest().Nodes, func(node devcluster.Node) bool {
		return node.S3Address != ""
	})
	dataBytes := map[string]int64{}
	for _, node := range nodes {
		dataBytes[node.Name] = sumAllocatedBytes(selectDataShards(listShardFiles(cluster.t, node)))
	}
	slices.SortFunc(nodes, func(left, right devcluster.Node) int {
		return cmp.Compare(dataBytes[right.Name], dataBytes[left.Name])
	})
	for _, node := range nodes[:nodeCount] {
		require.Positive(cluster.t, dataBytes[node.Name], "node %s holds no data shard", node.Name)
		names = append(names, node.Name)
	}
	require.NoError(cluster.t, cluster.openProcessControl().KillNodes(names...))
	return names
}

func (cluster *testCluster) restartNodes(names []string) {
	cluster.t.Helper()
	requireSuccess(cluster.t, cluster.newDevCommand("start-node", names...))
	cluster.waitUntilHealthy()
}

func (cluster *testCluster) countRunningNodes() int {
	runningCount := 0
	for _, node := range cluster.readManifest().Nodes {
		isRunning, err := node.IsRunning()
		require.NoError(cluster.t, err)
		if isRunning {
			runningCount++
		}
	}
	return runningCount
}

func sumSizes(objects []workload.Object) (byteCount int64) {
	for _, object := range objects {
		byteCount += object.Size
	}
	return byteCount
}
