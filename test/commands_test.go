package test

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/waveadmin"
	"restripe/internal/config"
	"restripe/internal/devtools/workload"
)

func TestInvalidCommandsFailWithOneLine(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for commandLine, expectedMessage := range map[string]string{
		"statsu":                                  `unknown command "statsu"`,
		"dev":                                     "needs a subcommand",
		"dev upp":                                 `unknown command "upp"`,
		"dev up":                                  "--dir is required",
		"dev up --dir new --nodes 8":              "profile 6+3 needs at least 9 nodes",
		"dev up --dir new --profile 5+3":          "must divide",
		"dev up --dir new --parity-basis flat":    `invalid parity basis "flat"`,
		"dev up --dir new --chunk-size 1000":      "chunk size 1000",
		"dev up --dir new --conversion-cap 10":    `invalid percentage "10"`,
		"dev up --dir new --link-bandwidth fast":  `invalid bandwidth "fast"`,
		"dev up --dir new --base-port 65530":      "base port 65530",
		"dev down --dir new":                      "holds no cluster",
		"dev start-node --dir new":                "at least one node name",
		"status":                                  "RESTRIPE_CONFIG",
		"status --config missing.yaml":            "missing.yaml",
		"status --jsno":                           "--jsno",
		"server --config missing.yaml":            "missing.yaml",
		"convert --all":                           "--to is required",
		"convert --to 12+3":                       "exactly one of --all and --cohort",
		"convert --to 12+3 --all --cohort c0":     "exactly one of --all and --cohort",
		"convert --to twelve --all":               `invalid profile "twelve"`,
		"convert pasue":                           `unknown command "pasue"`,
		"wait healthy --timeout soon":             `"soon"`,
		"deploy --dir new missing.txt":            "missing.txt",
		"init --config missing.yaml --tablets -1": "tablet count -1",
	} {
		command := newCommand(t, nil, executable, strings.Fields(commandLine)...)
		command.Dir = directory
		requireFailure(t, command, expectedMessage)
	}
	requireEmptyDirectory(t, directory)
}

func TestAdminCommands(t *testing.T) {
	cluster := startCluster(t)
	requireFailure(t, cluster.newAdminCommand("convert", "status"), "restripe: ")
	requireFailure(t, cluster.newAdminCommand("convert", "--to", "5+3", "--all"), "5+3")
	requireFailure(t, cluster.newAdminCommand("convert", "--to", "12+3", "--cohort", "c7"), "c7")
	objects := cluster.putObjects("objects/", mixedSizes)

	plan := cluster.runConversion("12+3", "--dry-run")
	require.Equal(t, waveadmin.ConversionPlanned, plan.State)
	require.Equal(t, sumSizes(objects), plan.LogicalBytes)
	require.Equal(t, sumSizes(objects), cluster.getStatus().LogicalBytesByProfile["6+3"], "a dry run changes nothing")

	require.Contains(t, cluster.runAdminCommand("convert", "--to", "12+3", "--cohort", "c0", "--wait"), "full rewrite")
	require.Equal(t, waveadmin.ConversionFinished,
		decodeJSON[waveadmin.ConversionReport](t, cluster.runAdminCommand("convert", "status", "--json")).State)
	require.Zero(t, cluster.convertAndWait("12+3").LogicalBytes, "nothing has to change")

	reencoded := cluster.runConversion("6+3", "--wait", "--reencode")
	require.GreaterOrEqual(t, reencoded.Measured.DiskReadBytes, sumSizes(objects))
	cluster.runAdminCommand("scrub", "--wait")
	cluster.verifyObjects(objects)

	require.NoError(t, cluster.client.DeleteObjects(t.Context(), objects[len(objects)-1:]))
	cluster.runAdminCommand("gc", "--wait")
	require.Equal(t, sumSizes(objects[:len(objects)-1]), cluster.getStatus().LogicalBytes)

	const gzipMagic = "\x1f\x8b"
	require.True(t, strings.HasPrefix(cluster.runAdminCommand("node", "profile", "n05", "--duration", "100ms"),
		gzipMagic))
	require.True(t, strings.HasPrefix(cluster.runAdminCommand("node", "profile", "n05", "--kind", "heap"), gzipMagic))
	requireFailure(t, cluster.newAdminCommand("node", "profile", "n05", "--kind", "disk"),
		`profile kind "disk" is unknown`)
	requireFailure(t, cluster.newAdminCommand("node", "profile", "n99"), `no node is named "n99"`)

	require.NoError(t, cluster.openProcessControl().KillNodes("n00", "n01", "n02"))
	require.Contains(t, cluster.runAdminCommand("status"), "n17")
}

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
	requireFailure(t, cluster.newDevCommand("up", "--detach", "--parity-basis", "nested"),
		"created with parity basis separate")

	requireSuccess(t, cluster.newDevCommand("start-node", "n07"))
	require.Equal(t, 1, cluster.countRunningNodes(), "start-node needs no quorum")

	requireSuccess(t, cluster.newDevCommand("up", "--detach", "--conversion-cap", "100%", "--repair-cap", "30%",
		"--link-bandwidth", "1Gb/s"))
	require.Equal(t, 16, cluster.countRunningNodes())
	cluster.verifyObjects(append(objects, cluster.putObjects("after/", mixedSizes)...))
	require.Equal(t, 2*sumSizes(objects), cluster.getStatus().LogicalBytesByProfile["12+3"])

	client, err := cluster.openProcessControl().NewAdminClient()
	require.NoError(t, err)
	defer client.Close()
	settings, err := client.GetSettings(t.Context())
	require.NoError(t, err)
	// A setting without a flag keeps the cluster's value. A flag applies even if it equals the value in cluster.json,
	// as --repair-cap does.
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

func TestBenchListsAndChecksManyBuckets(t *testing.T) {
	cluster := startCluster(t)
	newBenchCommand := func(arguments ...string) *exec.Cmd {
		dataSet := []string{"--cluster", cluster.directory, "--buckets", "8", "--count", "80", "--size", "1KiB-4KiB"}
		return newCommand(t, nil, executable, slices.Concat([]string{"bench"}, arguments, dataSet)...)
	}
	requireSuccess(t, newBenchCommand("load"))
	requireSuccess(t, newBenchCommand("delete", "--deleted", "30%"))
	output := requireSuccess(t, newBenchCommand(
		"run", "--deleted", "30%", "--mix", "get,list:2,put:2,delete", "--rate", "200", "--requests", "200", "--json"))
	report, counts := decodeJSON[workload.BenchmarkReport](t, output), map[string]int64{}
	for _, row := range report.Measurements {
		if row.SizeClass == workload.AllClasses {
			counts[row.Operation] = row.Count
		}
	}
	require.Positive(t, min(counts["get"], counts["list"], counts["put"], counts["delete"]))
	require.EqualValues(t, 200, counts["get"]+counts["list"]+counts["put"]+counts["delete"])
	requireSuccess(t, newBenchCommand("verify", "--deleted", "30%"))

	requireSuccess(t, newBenchCommand("load"))
	_, stderr, err := captureOutput(newBenchCommand("run", "--deleted", "30%", "--mix", "list", "--requests", "100"))
	require.Error(t, err)
	require.Contains(t, stderr, "wrong answers; the first: list")
}
