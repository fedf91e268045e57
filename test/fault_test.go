package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/devcluster"
	"restripe/internal/erasure"
	"restripe/internal/workload"
)

var (
	faultDuration = flag.Duration("fault-duration", 20*time.Second, "minimum duration of the fault rounds; every fault kind occurs at least once")
	faultSeed     = flag.Uint64("fault-seed", 1, "seed of the fault schedule and of the traffic")
)

const (
	maxFaultyNodeCount = 3
	faultRepairDelay   = 3 * time.Second
)

type faultKind string

const (
	killFault      faultKind = "kill"
	pauseFault     faultKind = "pause"
	emptyDiskFault faultKind = "empty disk"
	oldDiskFault   faultKind = "old disk"
	// mixedFault selects one of the other kinds for each node.
	mixedFault faultKind = "mixed"
)

var nodeFaultKinds = []faultKind{killFault, pauseFault, emptyDiskFault, oldDiskFault}

// gatewayOutage is an interval in which the process of a gateway was not running.
type gatewayOutage struct {
	endpoint           string
	startTime, endTime time.Time
}

type faultRun struct {
	*testCluster
	control *devcluster.Cluster
	random  *rand.Rand
	// objects are acknowledged and never overwritten.
	objects []workload.Object
	outages []gatewayOutage
	// interruptedWaveCount counts the rounds whose wave was running just before the fault.
	interruptedWaveCount int
}

func TestFaultsDuringConversionsLoseNoData(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		run := startFaultRun(t, basis)
		traffics := run.startTraffic()
		// The number of kinds is odd, so a long run combines each kind with both directions.
		kinds := append(slices.Clone(nodeFaultKinds), mixedFault)
		run.random.Shuffle(len(kinds), func(left, right int) { kinds[left], kinds[right] = kinds[right], kinds[left] })
		var profile string
		for index, deadline := 0, time.Now().Add(*faultDuration); index < len(kinds) || time.Now().Before(deadline); index++ {
			profile = []string{"12+3", "6+3"}[index%2]
			run.runRound(index, kinds[index%len(kinds)], profile)
		}
		run.logEvent("final checks")
		assert.Positive(t, run.interruptedWaveCount)
		run.waitUntilHealthy()
		run.convertAndWait(profile)
		for _, traffic := range traffics {
			run.verifyTraffic(traffic)
		}
		run.verifyObjects(run.objects)

		// The parity that the interrupted conversions and repairs left must decode.
		run.waitUntilHealthy()
		require.Equal(t, maxFaultyNodeCount, run.getStatus().MinFaultTolerance)
		run.killDataNodes()
		run.verifyObjects(run.objects)
		for _, traffic := range traffics {
			require.NoError(t, traffic.VerifyHistory(t.Context()))
		}
	})
}

func TestKillingAllNodesDuringConversionsLosesNoData(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		run := startFaultRun(t, basis)
		traffics := run.startTraffic()
		nodes := run.readManifest().Nodes
		for index, profile := range []string{"12+3", "6+3"} {
			// The cold start has to elect leaders although 3 nodes return with old or empty directories.
			staleNodes, backupDirectory := run.selectNodes(0), t.TempDir()
			oldDiskNodes := staleNodes[:maxFaultyNodeCount-2*index]
			run.copyNodeDirectories(oldDiskNodes, backupDirectory)
			run.addObjects(run.client, fmt.Sprintf("before/%d/", index))
			run.runConversion(profile)
			time.Sleep(time.Duration(run.random.Int64N(int64(400 * time.Millisecond))))
			require.NoError(t, run.control.KillNodes(listNodeNames(nodes)...))
			run.revertNodeDirectories(staleNodes, oldDiskNodes, backupDirectory)
			run.restartNodes(listNodeNames(nodes))
			run.convertAndWait(profile)
		}
		for _, traffic := range traffics {
			require.NoError(t, traffic.VerifyHistory(t.Context()))
		}
		run.waitUntilHealthy()
		run.killDataNodes()
		run.verifyObjects(run.objects)
	})
}

func TestHealthyClusterHasRepairedOldDisks(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		// Every volume has a slot on each of the 15 nodes.
		cluster := startFaultCluster(t, "--parity-basis", string(basis), "--nodes", "15", "--racks", "5", "--profile", "12+3", "--repair-delay", "1h")
		run := &faultRun{testCluster: cluster, control: cluster.openProcessControl()}
		nodes, backupDirectory := cluster.readManifest().Nodes, t.TempDir()
		oldDiskNodes, otherNodes := nodes[3:6], nodes[6:9]
		run.addObjects(run.client, "before/")
		run.copyNodeDirectories(oldDiskNodes, backupDirectory)
		run.addObjects(run.client, "after/")
		require.NoError(t, run.control.KillNodes(listNodeNames(oldDiskNodes)...))
		run.revertNodeDirectories(oldDiskNodes, oldDiskNodes, backupDirectory)

		// No read precedes the second fault, so only the audit can find the missing rows.
		run.restartNodes(listNodeNames(oldDiskNodes))
		require.NoError(t, run.control.KillNodes(listNodeNames(otherNodes)...))
		run.verifyObjects(run.objects)
	})
}

func startFaultRun(t *testing.T, basis erasure.Basis) *faultRun {
	// The low cap makes a split last for seconds, so that faults interrupt its builds.
	cluster := startFaultCluster(t, "--parity-basis", string(basis), "--chunk-size", "256KiB", "--volume-size", "24MiB",
		"--garbage-delay", "1s", "--repair-delay", faultRepairDelay.String(), "--conversion-cap", "0.5%")
	return &faultRun{
		testCluster: cluster, control: cluster.openProcessControl(),
		random:  rand.New(rand.NewPCG(*faultSeed, uint64(slices.Index(parityBases, basis)))),
		objects: cluster.putObjects("static/", slices.Repeat([]int64{7*mebibyte + 1, 300 * kibibyte, 5000}, 12)),
	}
}

// startFaultCluster is startCluster that also keeps the complete logs of a failed test for `go test -artifacts`.
func startFaultCluster(t *testing.T, flags ...string) *testCluster {
	cluster := startCluster(t, flags...)
	outputDirectory := t.ArtifactDir()
	t.Cleanup(func() {
		if t.Failed() {
			assert.NoError(t, os.CopyFS(outputDirectory, os.DirFS(filepath.Join(cluster.directory, "logs"))))
		}
	})
	return cluster
}

func (cluster *testCluster) newGatewayClient(endpoints ...string) *workload.Client {
	manifest := cluster.readManifest()
	client, err := workload.NewClient(workload.Target{Endpoints: endpoints, AccessKey: manifest.AccessKey, SecretKey: manifest.SecretKey, Bucket: bucketName})
	require.NoError(cluster.t, err)
	cluster.t.Cleanup(client.Close)
	return client
}

func (run *faultRun) logEvent(format string, arguments ...any) {
	run.t.Helper()
	run.t.Logf("%s %s", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

// startTraffic starts one workload across all gateways, and one per gateway, which continues while another is paused.
// They are closed-loop: an open-loop backlog would extend the intervals of refusals over unrelated outages.
func (run *faultRun) startTraffic() []*workload.Traffic {
	options := workload.TrafficOptions{Seed: *faultSeed, WorkerCount: 6, KeyCount: 16, StaticObjects: slices.Clone(run.objects)}
	traffics := []*workload.Traffic{run.client.StartTraffic(run.t.Context(), options)}
	for _, endpoint := range run.readManifest().S3Endpoints {
		options.Seed, options.WorkerCount = options.Seed+1, 2
		traffics = append(traffics, run.newGatewayClient(endpoint).StartTraffic(run.t.Context(), options))
	}
	for _, traffic := range traffics {
		run.t.Cleanup(traffic.StopWorkers)
	}
	return traffics
}

// verifyTraffic checks the history, and that every refused request overlaps an outage of its gateway.
func (run *faultRun) verifyTraffic(traffic *workload.Traffic) {
	require.NoError(run.t, traffic.VerifyHistory(run.t.Context()))
	report := traffic.GetReport()
	run.t.Log(report)
	require.Positive(run.t, report.PutCount)
	require.Positive(run.t, report.GetCount)
	var unexpectedRefusals []string
	for _, refusal := range report.Refusals {
		if !slices.ContainsFunc(run.outages, func(outage gatewayOutage) bool {
			return outage.endpoint == refusal.Endpoint && refusal.StartTime.Before(outage.endTime) && refusal.EndTime.After(outage.startTime)
		}) {
			unexpectedRefusals = append(unexpectedRefusals, refusal.String())
		}
	}
	assert.Empty(run.t, unexpectedRefusals[:min(10, len(unexpectedRefusals))], "running gateways refused %d requests", len(unexpectedRefusals))
}

// selectNodes returns one rack, the leaders of tablets, or random nodes.
func (run *faultRun) selectNodes(roundIndex int) []devcluster.Node {
	nodes := run.readManifest().Nodes
	run.random.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	var preferredNames []string
	switch roundIndex % 3 {
	case 0:
		for _, tablet := range run.getStatus().Tablets {
			preferredNames = append(preferredNames, tablet.Leader)
		}
	case 1:
		for _, node := range nodes {
			if node.Rack == nodes[0].Rack {
				preferredNames = append(preferredNames, node.Name)
			}
		}
	}
	isPreferred := func(node devcluster.Node) bool { return slices.Contains(preferredNames, node.Name) }
	preferredNodes := slices.DeleteFunc(slices.Clone(nodes), func(node devcluster.Node) bool { return !isPreferred(node) })
	return append(preferredNodes, slices.DeleteFunc(nodes, isPreferred)...)[:maxFaultyNodeCount]
}

// runRound starts a wave to profile, and makes maxFaultyNodeCount nodes fail during it.
func (run *faultRun) runRound(index int, roundKind faultKind, profile string) {
	nodes := run.selectNodes(index)
	nodesByKind := map[faultKind][]devcluster.Node{}
	for _, node := range nodes {
		kind := roundKind
		if kind == mixedFault {
			kind = nodeFaultKinds[run.random.IntN(len(nodeFaultKinds))]
		}
		nodesByKind[kind] = append(nodesByKind[kind], node)
		run.logEvent("round %d, wave to %s: %s of %s", index, profile, kind, node.Name)
	}
	backupDirectory := run.t.TempDir()
	if oldDiskNodes := nodesByKind[oldDiskFault]; len(oldDiskNodes) > 0 {
		run.copyNodeDirectories(oldDiskNodes, backupDirectory)
	}
	run.addObjects(run.client, fmt.Sprintf("before/%d/", index))
	run.runConversion(profile)
	time.Sleep(time.Duration(run.random.Int64N(int64(400 * time.Millisecond))))

	// Some outages exceed the repair delay.
	outageDuration := time.Duration(run.random.Int64N(int64(faultRepairDelay * 3 / 2)))
	waveState := run.getConversion().State
	if waveState == admin.ConversionRunning {
		run.interruptedWaveCount++
	}
	run.logEvent("the wave is %s; outage of at least %s", waveState, outageDuration)
	startTime := time.Now()
	require.NoError(run.t, run.control.PauseNodes(listNodeNames(nodesByKind[pauseFault])...))
	require.NoError(run.t, run.control.KillNodes(listNodeNames(slices.Concat(nodesByKind[killFault], nodesByKind[emptyDiskFault], nodesByKind[oldDiskFault]))...))
	run.verifyAvailability(nodes, fmt.Sprintf("during/%d/", index))
	time.Sleep(time.Until(startTime.Add(outageDuration)))
	if run.random.IntN(5) == 0 {
		run.logEvent("waiting until the nodes' shards and replicas are rebuilt elsewhere")
		run.waitUntilHealthy()
	}

	dataLossNodes := slices.Concat(nodesByKind[emptyDiskFault], nodesByKind[oldDiskFault])
	run.revertNodeDirectories(dataLossNodes, nodesByKind[oldDiskFault], backupDirectory)
	run.recoverNodes(nodes, startTime)
	if len(dataLossNodes) > 0 {
		run.waitUntilHealthy()
	}
	// Otherwise the next round reverses an unfinished wave.
	if run.random.IntN(3) > 0 {
		run.logEvent("waiting for the wave")
		run.convertAndWait(profile)
	}
}

// copyNodeDirectories kills nodes, copies their directories into outputDirectory, and restarts them.
func (run *faultRun) copyNodeDirectories(nodes []devcluster.Node, outputDirectory string) {
	startTime := time.Now()
	require.NoError(run.t, run.control.KillNodes(listNodeNames(nodes)...))
	for _, node := range nodes {
		requireSuccess(run.t, newCommand(run.t, nil, "cp", "-a", node.Directory, filepath.Join(outputDirectory, node.Name)))
	}
	run.recoverNodes(nodes, startTime)
	run.waitUntilHealthy()
}

// revertNodeDirectories deletes the directories of nodes, and restores those of restoredNodes from backupDirectory.
func (run *faultRun) revertNodeDirectories(nodes, restoredNodes []devcluster.Node, backupDirectory string) {
	for _, node := range nodes {
		require.NoError(run.t, os.RemoveAll(node.Directory))
	}
	for _, node := range restoredNodes {
		require.NoError(run.t, os.Rename(filepath.Join(backupDirectory, node.Name), node.Directory))
	}
}

// recoverNodes resumes or restarts nodes, which have been unavailable since startTime.
func (run *faultRun) recoverNodes(nodes []devcluster.Node, startTime time.Time) {
	require.NoError(run.t, run.control.ResumeNodes(listNodeNames(nodes)...))
	require.NoError(run.t, run.control.StartNodes(run.t.Context(), listNodeNames(nodes)...))
	run.logEvent("running again: %v", listNodeNames(nodes))
	for _, node := range nodes {
		if node.S3Address != "" {
			run.outages = append(run.outages, gatewayOutage{"http://" + node.S3Address, startTime, time.Now()})
		}
	}
}

// verifyAvailability writes new objects and reads all objects through the gateways that are not among faultyNodes.
func (run *faultRun) verifyAvailability(faultyNodes []devcluster.Node, keyPrefix string) {
	endpoints := slices.DeleteFunc(run.readManifest().S3Endpoints, func(endpoint string) bool {
		return slices.ContainsFunc(faultyNodes, func(node devcluster.Node) bool { return endpoint == "http://"+node.S3Address })
	})
	if len(endpoints) > 0 {
		client := run.newGatewayClient(endpoints...)
		run.addObjects(client, keyPrefix)
		require.NoError(run.t, client.VerifyObjects(run.t.Context(), run.objects))
	}
}

func (run *faultRun) addObjects(client *workload.Client, keyPrefix string) {
	objects := workload.NewObjects(keyPrefix, []int64{1, 5000, 30 * kibibyte, 100 * kibibyte, 600 * kibibyte, 3*mebibyte + 1})
	require.NoError(run.t, client.PutObjects(run.t.Context(), objects))
	run.objects = append(run.objects, objects...)
}

func listNodeNames(nodes []devcluster.Node) []string {
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}
