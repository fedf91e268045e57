package test

import (
	"encoding/binary"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/devcluster"
)

// clockOffsetSource is added to package time. It maps a file that holds the offset of the wall clock in seconds: for a
// server the name of its configuration file with ".clock" appended, and otherwise $CLOCK_OFFSET_FILE.
const clockOffsetSource = `package time

import (
	"sync/atomic"
	"syscall"
	"unsafe"
)

var clockOffset *atomic.Int64

func getClockOffset() int64 {
	if clockOffset == nil {
		return 0
	}
	return clockOffset.Load()
}

func init() {
	path, _ := syscall.Getenv("CLOCK_OFFSET_FILE")
	const flag = "\x00server\x00--config\x00"
	commandLine, _ := readFile("/proc/self/cmdline")
	for rest := string(commandLine); len(rest) > len(flag); rest = rest[1:] {
		if rest[:len(flag)] == flag {
			path = rest[len(flag):len(rest)-1] + ".clock"
		}
	}
	if path == "" {
		return
	}
	descriptor, err := syscall.Open(path, syscall.O_RDWR|syscall.O_CREAT|syscall.O_CLOEXEC, 0o600)
	if err != nil || syscall.Ftruncate(descriptor, 8) != nil {
		panic("cannot open " + path)
	}
	mapping, err := syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	clockOffset = (*atomic.Int64)(unsafe.Pointer(&mapping[0]))
}
`

var buildSkewedExecutableOnce sync.Once

// getSkewedExecutable returns a binary whose time.Now adds an offset to the wall clock, and none to the monotonic
// clock. That is how a step of the system clock looks to a process. Only the standard library differs from the product.
func getSkewedExecutable(t *testing.T) string {
	directory := filepath.Dir(executable)
	path := filepath.Join(directory, "restripe-skewed")
	buildSkewedExecutableOnce.Do(func() {
		timeDirectory := filepath.Join(strings.TrimSpace(requireSuccess(t, exec.Command("go", "env", "GOROOT"))),
			"src", "time")
		source, err := os.ReadFile(filepath.Join(timeDirectory, "time.go"))
		require.NoError(t, err)
		const readStatement = "\tsec, nsec, mono := runtimeNow()\n"
		require.Equal(t, 1, strings.Count(string(source), readStatement))
		replacements := map[string]string{}
		for name, content := range map[string]string{
			"time.go":   strings.Replace(string(source), readStatement, readStatement+"\tsec += getClockOffset()\n", 1),
			"offset.go": clockOffsetSource,
		} {
			replacements[filepath.Join(timeDirectory, name)] = filepath.Join(directory, name)
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		}
		overlay, err := json.Marshal(map[string]any{"Replace": replacements})
		require.NoError(t, err)
		overlayPath := filepath.Join(directory, "overlay.json")
		require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
		requireSuccess(t, exec.Command("go", "build", "-overlay", overlayPath, "-o", path, "restripe/cmd/restripe"))
	})
	require.FileExists(t, path)
	return path
}

func writeClockOffset(t *testing.T, path string, offset time.Duration) {
	// Truncation would make the mapping of a running process invalid.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	require.NoError(t, err)
	require.NoError(t, binary.Write(file, binary.NativeEndian, int64(offset/time.Second)))
	require.NoError(t, file.Close())
}

// skewedCluster is a cluster with one object tablet, whose nodes each have a wall clock of their own.
type skewedCluster struct {
	*testCluster
	control *devcluster.Cluster
}

func startSkewedCluster(t *testing.T, flags ...string) skewedCluster {
	cluster, path := newCluster(t), getSkewedExecutable(t)
	arguments := []string{
		"dev", "up", "--dir", cluster.directory, "--base-port", strconv.Itoa(cluster.basePort), "--detach",
		"--tablets", "1",
	}
	requireSuccess(t, newCommand(t, nil, path, append(arguments, flags...)...))
	cluster.createBucket()
	control, err := devcluster.OpenCluster(cluster.directory, devcluster.Launcher{Executable: path, IsDetached: true})
	require.NoError(t, err)
	return skewedCluster{cluster, control}
}

// forTest returns the same cluster for a subtest.
func (cluster skewedCluster) forTest(t *testing.T) skewedCluster {
	cluster.testCluster = new(*cluster.testCluster)
	cluster.t = t
	return cluster
}

// stepClock sets the offset of a node's wall clock until the end of the test.
func (cluster skewedCluster) stepClock(name string, offset time.Duration) {
	nodes := cluster.readManifest().Nodes
	path := nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool {
		return node.Name == name
	})].ConfigFile + ".clock"
	writeClockOffset(cluster.t, path, offset)
	cluster.t.Cleanup(func() { writeClockOffset(cluster.t, path, 0) })
}

func (cluster skewedCluster) restartNode(name string) {
	require.NoError(cluster.t, cluster.control.KillNodes(name))
	require.NoError(cluster.t, cluster.control.StartNodes(cluster.t.Context(), name))
}

func (cluster skewedCluster) getLeader(tabletID int) string {
	return cluster.getStatus().Tablets[tabletID].Leader
}

// newS3Client returns a client of the gateway on the node at index, which never retries a request.
func (cluster skewedCluster) newS3Client(index int) minio.Core {
	manifest := cluster.readManifest()
	client, err := minio.NewCore(manifest.Nodes[index].S3Address, &minio.Options{
		Creds: credentials.NewStaticV4(manifest.AccessKey, manifest.SecretKey, ""), Region: "us-east-1", MaxRetries: 1,
	})
	require.NoError(cluster.t, err)
	return *client
}
