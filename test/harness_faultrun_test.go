package test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
)

const eventTimeLayout = "15:04:05.000"

// gatewayOutage is an interval in which the process of a gateway was not running, or was partitioned.
type gatewayOutage struct {
	endpoint           string
	startTime, endTime time.Time
}

type faultRun struct {
	*testCluster
	control *devcluster.Cluster
	// network is nil unless the nodes are behind proxies.
	network *proxyNetwork
	random  *rand.Rand
	// profiles are the targets of the waves. faultyNodeCount nodes fail in each round.
	profiles        []erasure.Profile
	faultyNodeCount int
	// objects are acknowledged and never overwritten. The first staticObjectCount are never deleted either.
	objects           []workload.Object
	staticObjectCount int
	outages           []gatewayOutage
	// interruptedWaveCount counts the rounds whose wave was running just before the fault.
	interruptedWaveCount int
}

// startFaultRun raises the parity slot count if one of -fault-profiles needs that.
func startFaultRun(t *testing.T, basis erasure.Basis) *faultRun {
	var profiles []erasure.Profile
	var parityCounts []int
	for name := range strings.SplitSeq(*faultProfiles, ",") {
		profile, err := erasure.ParseProfile(name)
		require.NoError(t, err)
		profiles, parityCounts = append(profiles, profile), append(parityCounts, profile.ParityCount)
	}
	// The low cap makes a split last for seconds, so that faults interrupt its builds. The short delays make
	// packing, compaction and the release of old copies run throughout. The low threshold splits the bucket over all
	// tablets.
	flags := []string{"--parity-basis", string(basis), "--chunk-size", "256KiB", "--volume-size", "24MiB",
		"--read-cache-size", "512KiB",
		"--garbage-delay", "1s", "--pack-delay", faultPackDelay.String(), "--repair-delay", faultRepairDelay.String(),
		"--conversion-cap", "0.5%",
		"--range-split-objects", "10"}
	faultyNodeCount, hasFourthParity := slices.Min(parityCounts), slices.Max(parityCounts) > maxFaultyNodeCount
	if hasFourthParity {
		// As in the default cluster, a rack is as large as a fault, and the other racks can hold the widest stripe.
		rackCount := 1 + (16+faultyNodeCount-1)/faultyNodeCount
		flags = append(flags, "--racks", fmt.Sprint(rackCount), "--nodes", fmt.Sprint(rackCount*faultyNodeCount))
	}
	run := newFaultRun(startFaultCluster(t, flags...), basis,
		slices.Repeat([]int64{7*mebibyte + 1, 300 * kibibyte, 5000}, 12))
	run.profiles, run.faultyNodeCount = profiles, faultyNodeCount
	if hasFourthParity {
		run.addFourthParitySlot()
	}
	if faultyNodeCount > maxFaultyNodeCount {
		run.convertAndWait(profiles[len(profiles)-1].String())
	}
	return run
}

// waitUntilRebuilt is waitUntilHealthy while faultyNodes are down. The 18 metadata servers of a local cluster cannot
// replace that many of 16 voters, so with a fourth parity it waits only for the shards.
func (run *faultRun) waitUntilRebuilt(faultyNodes []devcluster.Node) {
	if !slices.ContainsFunc(run.profiles, func(profile erasure.Profile) bool {
		return profile.ParityCount > maxFaultyNodeCount
	}) {
		run.waitUntilHealthy()
		return
	}
	waitUntil(run.t, "the shards are rebuilt", func() bool {
		status := run.getStatus()
		isUp := func(node statusadmin.NodeStatus) bool {
			return node.State == "up" && slices.Contains(listNodeNames(faultyNodes), node.Name)
		}
		return !slices.ContainsFunc(status.Nodes, isUp) && status.StaleTabletCount == 0 && status.RepairVolumeCount == 0
	})
}

func newFaultRun(cluster *testCluster, basis erasure.Basis, staticObjectSizes []int64) *faultRun {
	objects := cluster.putObjects("static/", staticObjectSizes)
	return &faultRun{
		testCluster: cluster, control: cluster.openProcessControl(), objects: objects, staticObjectCount: len(objects),
		faultyNodeCount: maxFaultyNodeCount,
		random:          rand.New(rand.NewPCG(*faultSeed, uint64(slices.Index(parityBases, basis)))),
	}
}

// startFaultCluster is startCluster that also keeps the complete logs for `go test -artifacts`.
func startFaultCluster(t *testing.T, flags ...string) *testCluster {
	cluster := startCluster(t, flags...)
	outputDirectory := t.ArtifactDir()
	t.Cleanup(func() {
		assert.NoError(t, os.CopyFS(outputDirectory, os.DirFS(filepath.Join(cluster.directory, "logs"))))
	})
	return cluster
}

// investigateFailure must be deferred. After a failure, such as a stall, it saves the status, stacks and logs of the
// cluster in a directory that outlasts the test, and then verifies the objects and the histories of traffics.
func (run *faultRun) investigateFailure(traffics []*workload.Traffic) {
	if !run.t.Failed() {
		return
	}
	outputDirectory, err := os.MkdirTemp("", "restripe-fault-run-")
	require.NoError(run.t, err)
	commands := map[string][]string{"status.json": {"status", "--json"}, "wave.json": {"convert", "status", "--json"}}
	for _, node := range run.readManifest().Nodes {
		commands[node.Name+"-goroutines.pprof"] = []string{"node", "profile", node.Name, "--kind", "goroutine"}
	}
	var captures sync.WaitGroup
	for fileName, arguments := range commands {
		command := run.newAdminCommand(append(arguments, "--timeout", "10s")...)
		captures.Go(func() {
			// The file of a node that is down has the error instead.
			output, _ := command.CombinedOutput()
			assert.NoError(run.t, os.WriteFile(filepath.Join(outputDirectory, fileName), output, 0o600))
		})
	}
	captures.Wait()
	assert.NoError(run.t, os.CopyFS(outputDirectory, os.DirFS(filepath.Join(run.directory, "logs"))))
	run.logEvent("the status, stacks and logs are in %s", outputDirectory)

	ctx, cancel := context.WithTimeout(run.t.Context(), commandTimeout)
	defer cancel()
	err = run.client.VerifyObjects(ctx, run.objects)
	for _, traffic := range traffics {
		err = errors.Join(err, traffic.VerifyHistory(ctx))
	}
	require.NoError(run.t, err, "verification after the failure")
	run.logEvent("all objects and histories are intact after the failure")
}

func (cluster *testCluster) newGatewayClient(endpoints ...string) *workload.Client {
	manifest := cluster.readManifest()
	client, err := workload.NewClient(workload.Target{
		Endpoints: endpoints, AccessKey: manifest.AccessKey, SecretKey: manifest.SecretKey, Bucket: bucketName,
	})
	require.NoError(cluster.t, err)
	cluster.t.Cleanup(client.Close)
	return client
}

func (run *faultRun) logEvent(format string, arguments ...any) {
	run.t.Helper()
	run.t.Logf("%s %s", time.Now().Format(eventTimeLayout), fmt.Sprintf(format, arguments...))
}

// startTraffic starts one workload across all gateways, and one per gateway, which continues while another is paused.
// The fields of options that it does not set can limit the load.
func (run *faultRun) startTraffic(options workload.TrafficOptions) []*workload.Traffic {
	options.Seed = *faultSeed
	options.WorkerCount = 6
	options.KeyCount = 16
	options.StaticObjects = slices.Clone(run.objects)
	traffics := []*workload.Traffic{run.client.StartTraffic(run.t.Context(), options)}
	options.HasVersionedKeys = false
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
	run.assertRefusalsOverlapOutages(report.Refusals)
}

func (run *faultRun) assertRefusalsOverlapOutages(refusals []workload.Refusal) {
	var unexpectedRefusals []string
	for _, refusal := range refusals {
		if !run.overlapsOutage(refusal.Endpoint, refusal.StartTime, refusal.EndTime) {
			unexpectedRefusals = append(unexpectedRefusals, refusal.String())
		}
	}
	assert.Empty(run.t, unexpectedRefusals[:min(10, len(unexpectedRefusals))], "running gateways refused %d requests",
		len(unexpectedRefusals))
}

func (run *faultRun) overlapsOutage(endpoint string, startTime, endTime time.Time) bool {
	return slices.ContainsFunc(run.outages, func(outage gatewayOutage) bool {
		return outage.endpoint == endpoint && startTime.Before(outage.endTime) && endTime.After(outage.startTime)
	})
}

// logSlowRequests lists the slow requests that overlap no outage of their gateway. traffics must have one gateway each:
// otherwise a request can wait in the client, for a request on the same key through a paused gateway.
func (run *faultRun) logSlowRequests(traffics []*workload.Traffic) {
	for _, traffic := range traffics {
		for _, slow := range traffic.GetReport().SlowRequests {
			latency := time.Duration(slow.LatencyMilliseconds) * time.Millisecond
			if !run.overlapsOutage(slow.Endpoint, slow.StartTime, slow.StartTime.Add(latency)) {
				run.t.Logf("slow request: %s %q through %s at %s took %s", slow.Operation, slow.Key, slow.Endpoint,
					slow.StartTime.Format(eventTimeLayout), latency)
			}
		}
	}
}

// selectNodes returns one rack, the leaders of tablets, voters of one tablet, or random nodes.
func (run *faultRun) selectNodes(roundIndex int) []devcluster.Node {
	nodes := run.listOtherNodes()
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
	case 2:
		if roundIndex%2 == 0 {
			tablets := run.getStatus().Tablets
			preferredNames = tablets[roundIndex/6%len(tablets)].Members
		}
	}
	isPreferred := func(node devcluster.Node) bool { return slices.Contains(preferredNames, node.Name) }
	preferredNodes := slices.DeleteFunc(slices.Clone(nodes), func(node devcluster.Node) bool {
		return !isPreferred(node)
	})
	return append(preferredNodes, slices.DeleteFunc(nodes, isPreferred)...)[:run.faultyNodeCount]
}

// runRound starts a wave to profile, and makes faultyNodeCount nodes fail during it.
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
	run.startWave(index, profile)

	// Some outages exceed the repair delay.
	outageDuration := time.Duration(run.random.Int64N(int64(faultRepairDelay * 3 / 2)))
	run.logEvent("outage of at least %s", outageDuration)
	startTime := time.Now()
	require.NoError(run.t, run.control.PauseNodes(listNodeNames(nodesByKind[pauseFault])...))
	run.killNodes(slices.Concat(nodesByKind[killFault], nodesByKind[emptyDiskFault], nodesByKind[oldDiskFault]))
	run.verifyAvailability(nodes, fmt.Sprintf("during/%d/", index))
	time.Sleep(time.Until(startTime.Add(outageDuration)))
	if run.random.IntN(5) == 0 {
		run.logEvent("waiting until the nodes' shards and replicas are rebuilt elsewhere")
		run.waitUntilRebuilt(nodes)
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

// startWave adds objects, starts a wave to profile, and returns at a random time in its first 400 ms.
func (run *faultRun) startWave(roundIndex int, profile string) {
	run.addObjects(run.client, fmt.Sprintf("before/%d/", roundIndex))
	run.runConversion(profile)
	time.Sleep(time.Duration(run.random.Int64N(int64(400 * time.Millisecond))))
	waveState := run.getConversion().State
	if waveState == waveadmin.ConversionRunning {
		run.interruptedWaveCount++
	}
	run.logEvent("the wave is %s", waveState)
}

// copyNodeDirectories kills nodes, copies their directories into outputDirectory, and restarts them.
func (run *faultRun) copyNodeDirectories(nodes []devcluster.Node, outputDirectory string) {
	startTime := time.Now()
	run.killNodes(nodes)
	for _, node := range nodes {
		requireSuccess(run.t, newCommand(run.t, nil, "cp", "-a", node.Directory,
			filepath.Join(outputDirectory, node.Name)))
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

// killNodes also closes the proxies of nodes, so that their addresses refuse connections.
func (run *faultRun) killNodes(nodes []devcluster.Node) {
	require.NoError(run.t, run.control.KillNodes(listNodeNames(nodes)...))
	if run.network != nil {
		run.network.closeListeners(nodes)
	}
}

// recoverNodes resumes or restarts nodes, which have been unavailable since startTime.
func (run *faultRun) recoverNodes(nodes []devcluster.Node, startTime time.Time) {
	if run.network != nil {
		run.network.openListeners(nodes)
	}
	require.NoError(run.t, run.control.ResumeNodes(listNodeNames(nodes)...))
	require.NoError(run.t, run.control.StartNodes(run.t.Context(), listNodeNames(nodes)...))
	run.logEvent("running again: %v", listNodeNames(nodes))
	run.recordOutages(nodes, startTime, time.Now())
}

func (run *faultRun) recordOutages(nodes []devcluster.Node, startTime, endTime time.Time) {
	for _, node := range nodes {
		if node.S3Address != "" {
			run.outages = append(run.outages, gatewayOutage{"http://" + node.S3Address, startTime, endTime})
		}
	}
}

// verifyAvailability writes new objects and reads all objects through the gateways that are not among faultyNodes.
func (run *faultRun) verifyAvailability(faultyNodes []devcluster.Node, keyPrefix string) {
	endpoints := slices.DeleteFunc(run.readManifest().S3Endpoints, func(endpoint string) bool {
		return slices.ContainsFunc(faultyNodes, func(node devcluster.Node) bool {
			return endpoint == "http://"+node.S3Address
		})
	})
	if len(endpoints) > 0 {
		client := run.newGatewayClient(endpoints...)
		run.addObjects(client, keyPrefix)
		require.NoError(run.t, client.VerifyObjects(run.t.Context(), run.objects))
	}
}

func (run *faultRun) addObjects(client *workload.Client, keyPrefix string) {
	objects := workload.NewObjects(keyPrefix, []int64{
		1, 5000, 30 * kibibyte, 100 * kibibyte, 600 * kibibyte, 3*mebibyte + 1,
	})
	require.NoError(run.t, client.PutObjects(run.t.Context(), objects))
	run.objects = append(run.objects, objects...)
}

// deleteExcessObjects verifies and deletes random objects until keptCount remain.
func (run *faultRun) deleteExcessObjects(keptCount int) {
	if len(run.objects) <= keptCount {
		return
	}
	added := run.objects[run.staticObjectCount:]
	run.random.Shuffle(len(added), func(left, right int) { added[left], added[right] = added[right], added[left] })
	run.verifyObjects(run.objects[keptCount:])
	require.NoError(run.t, run.client.DeleteObjects(run.t.Context(), run.objects[keptCount:]))
	run.objects = run.objects[:keptCount]
}

func listNodeNames(nodes []devcluster.Node) []string {
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

var (
	faultDuration = flag.Duration("fault-duration", 20*time.Second,
		"minimum duration of the fault rounds; every fault kind occurs at least once")
	faultSeed      = flag.Uint64("fault-seed", 1, "seed of the fault schedule and of the traffic")
	faultPackDelay = flag.Duration("fault-pack-delay", 500*time.Millisecond,
		"--pack-delay of the fault runs; with a long one, the waves convert staged rows")
	faultProfiles = flag.String("fault-profiles", "12+3,6+3",
		"targets of the waves of the fault runs, in turn; as many nodes fail as the weakest has parities")
)

const (
	maxFaultyNodeCount = 3
	faultRepairDelay   = 3 * time.Second
	// maxObjectCount bounds the disk use of a long run, and the duration of its rounds.
	maxObjectCount = 180
)

type faultKind string

const (
	killFault      faultKind = "kill"
	pauseFault     faultKind = "pause"
	emptyDiskFault faultKind = "empty disk"
	oldDiskFault   faultKind = "old disk"
	// mixedFault selects one of the other kinds for each node.
	mixedFault faultKind = "mixed"
	// partitionFault and linkFault select one of nodePartitions and of linkCuts.
	partitionFault faultKind = "partition"
	linkFault      faultKind = "link"
)

var nodeFaultKinds = []faultKind{killFault, pauseFault, emptyDiskFault, oldDiskFault}

const refusalTimeout = 15 * time.Second

func (run *faultRun) listOtherNodes(excludedNodes ...devcluster.Node) []devcluster.Node {
	return run.listShuffledNodes(func(node devcluster.Node) bool {
		return !slices.Contains(listNodeNames(excludedNodes), node.Name)
	})
}

// listShuffledNodes returns the nodes for which isSelected holds, in random order.
func (run *faultRun) listShuffledNodes(isSelected func(devcluster.Node) bool) []devcluster.Node {
	nodes := run.readManifest().Nodes
	run.random.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	return slices.DeleteFunc(nodes, func(node devcluster.Node) bool { return !isSelected(node) })
}
