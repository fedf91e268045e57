package test

import (
	"context"
	"regexp"
	"slices"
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

// firstParityPattern captures the tablet and volume number in the name of a parity shard that covers slot 0.
var firstParityPattern = regexp.MustCompile(`^(\d+-\d+p?)-\d+-p\d-00-`)

func TestWavesFinishDuringNetworkFaults(t *testing.T) {
	// The cap is 1.25 MB/s per node, so that each fault interrupts the builds of a small split.
	cluster := startFaultCluster(t, "--chunk-size", "256KiB", "--tablets", "1", "--garbage-delay", "1s",
		"--repair-delay", "1s", "--conversion-cap", "0.1%")
	run := newFaultRun(cluster, erasure.Nested, []int64{12 * mebibyte, 5000})
	run.startProxies()
	traffics := run.startTraffic(workload.TrafficOptions{RequestInterval: time.Second, MaxObjectSize: 256 * kibibyte})
	for index, fault := range slices.Concat(nodePartitions, linkCuts) {
		// Only a split makes storage nodes call each other, and the merge before it needs every node of its volume.
		run.convertAndWait("12+3")
		faultyNodes, peers := fault.selectNodes(run, index)
		run.startWave(index, "6+3")
		run.injectNetworkFault(index, fault, faultyNodes, peers, func() { run.convertAndWait("6+3") })
		run.deleteExcessObjects(run.staticObjectCount + 6)
		run.waitUntilHealthy()
	}
	require.Positive(t, run.interruptedWaveCount)
	for _, traffic := range traffics {
		run.verifyTraffic(traffic)
	}
	run.logSlowRequests(traffics[1:])
	run.killDataNodes()
	run.verifyObjects(run.objects)
}

// The gateway counts as down and is cut off from 3 nodes. It has 14 left, so it keeps adding 6+3 volumes.
func TestMergeFinishesWhileGatewayAddsNarrowVolumes(t *testing.T) {
	run := newFaultRun(startFaultCluster(t, "--chunk-size", "64KiB", "--repair-delay", "1s"), erasure.Nested,
		[]int64{mebibyte})
	run.startProxies()
	gateways, peers := selectGatewayLinks(run, 0)
	client := run.newGatewayClient("http://" + gateways[0].S3Address)
	traffic := client.StartTraffic(t.Context(), workload.TrafficOptions{
		Seed: *faultSeed, WorkerCount: 4, KeyCount: 32, RequestInterval: 50 * time.Millisecond,
		MaxObjectSize: 256 * kibibyte,
	})
	t.Cleanup(traffic.StopWorkers)
	run.injectNetworkFault(0, linkCuts[0], gateways, peers, func() {
		waitUntil(t, "the gateway counts as down", func() bool {
			return slices.ContainsFunc(run.getStatus().Nodes, func(node statusadmin.NodeStatus) bool {
				return node.Name == gateways[0].Name && node.State != "up"
			})
		})
		run.convertAndWait("12+3")
		require.GreaterOrEqual(t, run.getStatus().LogicalBytesByProfile["12+3"], sumSizes(run.objects))
	})
	run.verifyTraffic(traffic)
	waitUntil(t, "the policy merges the later volumes", func() bool {
		return run.getStatus().LogicalBytesOffPolicy == 0
	})
	run.verifyObjects(run.objects)
}

// The object tablet keeps its quorum and the root loses its own, so no node is marked down.
func TestSilentNodesBeyondToleranceGiveServiceUnavailable(t *testing.T) {
	run := newFaultRun(startFaultCluster(t, "--racks", "3", "--tablets", "1", "--repair-delay", "1h"), erasure.Nested,
		[]int64{3 * mebibyte})
	var members, shared []string
	waitUntil(t, "6 voters of the object tablet are no members of the root", func() bool {
		tablets := run.getStatus().Tablets
		members = slices.DeleteFunc(tablets[1].Members, func(name string) bool {
			return slices.Contains(tablets[0].Members, name)
		})
		shared = slices.DeleteFunc(run.getStatus().Tablets[1].Members, func(name string) bool {
			return slices.Contains(members, name)
		})
		return len(members) == 6 && len(shared) == 6 && tablets[1].CurrentVoterCount == 12
	})
	gateways, _ := selectGatewayLinks(run, 0)
	client := run.newGatewayClient("http://" + gateways[0].S3Address)
	runningNames := []string{gateways[0].Name, run.findLeader(false).Name}
	run.addObjects(client, "before/")
	runningNames = append(runningNames, members...)
	if !slices.ContainsFunc(shared, func(name string) bool { return slices.Contains(runningNames, name) }) {
		runningNames = append(runningNames, shared[0])
	}
	silentNames := listNodeNames(run.listShuffledNodes(func(node devcluster.Node) bool {
		return !slices.Contains(runningNames, node.Name)
	}))
	require.NoError(t, run.control.PauseNodes(silentNames...))
	var requests sync.WaitGroup
	for operation, sendRequest := range map[string]func(context.Context) error{
		"PUT": func(ctx context.Context) error {
			return client.PutObjects(ctx, workload.NewObjects("refused/", []int64{mebibyte}))
		},
		"GET": func(ctx context.Context) error { return client.VerifyObjects(ctx, run.objects[:1]) },
	} {
		requests.Go(func() {
			for range 2 {
				// A read that waits for the timeout of its calls takes longer than this.
				ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
				startTime, err := time.Now(), sendRequest(ctx)
				cancel()
				t.Logf("%s failed after %s: %v", operation, time.Since(startTime), err)
				assert.Equal(t, 503, getStatusCode(err), operation)
				assert.Regexp(t, "nodes have not answered|are unreachable", err, operation)
			}
		})
	}
	requests.Wait()
	require.NoError(t, run.control.ResumeNodes(silentNames...))
	run.waitUntilHealthy()
	run.verifyAvailability(nil, "after/")
}

// listChunkNodes returns the node of each slot of the first row of the first object.
func (run *faultRun) listChunkNodes() (names []string) {
	location := run.locateObject(run.objects[0].Key)
	for _, chunk := range location.Rows[0].Chunks {
		names = append(names, chunk.Node)
	}
	return names
}

// sortByReplicaCount puts the nodes first whose failure affects the fewest tablets, and leaders last.
func (run *faultRun) sortByReplicaCount(names []string) []string {
	replicaCounts := map[string]int{}
	for _, entry := range run.getStatus().Tablets {
		replicaCounts[entry.Leader] += len(names)
		for _, name := range entry.Members {
			replicaCounts[name]++
		}
	}
	return slices.SortedStableFunc(slices.Values(names), func(a, b string) int {
		return replicaCounts[a] - replicaCounts[b]
	})
}

// A write needs all 9 nodes, so no end of a link can be excluded.
func TestConversionFinishesAcrossBrokenLinksWithoutSpareNodes(t *testing.T) {
	cluster := startFaultCluster(t, "--nodes", "9", "--racks", "9", "--profile", "6+2", "--tablets", "1",
		"--repair-delay", "1h")
	run := newFaultRun(cluster, erasure.Nested, slices.Repeat([]int64{12 * mebibyte}, 8))
	run.startProxies()
	leader := run.getStatus().Tablets[1].Leader
	names := slices.DeleteFunc(listNodeNames(run.readManifest().Nodes), func(name string) bool {
		return name == leader
	})
	run.network.setBlockedFlows(slices.Concat(listAllFlows(names[0], names[1]), listAllFlows(names[2], names[3]),
		listAllFlows(names[4], names[5])))
	run.convertAndWait("6+3")
	run.verifyObjects(run.objects)
}

func TestNodeWhoseLargePacketsAreDroppedDoesNotStallARepair(t *testing.T) {
	run := newFaultRun(startFaultCluster(t, "--tablets", "1", "--profile", "12+3", "--repair-delay", "1h"),
		erasure.Nested, slices.Repeat([]int64{12 * mebibyte}, 4))
	run.startProxies()
	isGateway := func(name string) bool { return run.getManifestNode(name).S3Address != "" }
	names := run.sortByReplicaCount(run.listChunkNodes()[:12])
	// The killed node must not be a gateway, because the final reads use every gateway.
	names = append(names[:1], slices.DeleteFunc(names[1:], isGateway)...)
	run.network.dropLargePacketsFrom(names[0])
	run.runAdminCommand("settings", "--repair-delay", "2s")
	require.NoError(t, run.control.KillNodes(names[1]))
	run.runAdminCommand("wait", "healthy", "--timeout", "3m")
	require.Equal(t, "broken link", run.getNodeEntry(names[0]).Reason)
	require.NotContains(t, run.listChunkNodes()[:15], names[1])
	run.verifyObjects(run.objects)
}

// A write needs all 9 nodes, so neither end of the link can be excluded.
func TestConversionFinishesAlthoughTheLeaderCannotReachANode(t *testing.T) {
	cluster := startFaultCluster(t, "--nodes", "9", "--racks", "9", "--profile", "6+2", "--tablets", "1",
		"--repair-delay", "1h")
	run := newFaultRun(cluster, erasure.Nested, slices.Repeat([]int64{12 * mebibyte}, 2))
	run.startProxies()
	tablets := run.getStatus().Tablets
	names := slices.DeleteFunc(run.listChunkNodes(), func(name string) bool {
		return name == tablets[0].Leader || name == tablets[1].Leader
	})
	run.network.setBlockedFlows(listAllFlows(tablets[1].Leader, names[0]))
	run.runConversion("6+3")
	waitUntil(t, "the conversion has finished", func() bool {
		return decodeJSON[waveadmin.ConversionReport](t, run.runAdminCommand("convert", "status", "--json")).State ==
			waveadmin.ConversionFinished
	})
	run.verifyObjects(run.objects)
}

// A write needs all 9 nodes, so none can be excluded. The timeout allows for two checks of the leader's links.
func TestScrubFinishesAlthoughNoVoterReachesAllNodes(t *testing.T) {
	cluster := startFaultCluster(t, "--nodes", "9", "--racks", "9", "--profile", "6+3", "--tablets", "1",
		"--repair-delay", "1h")
	run := newFaultRun(cluster, erasure.Nested, []int64{12 * mebibyte})
	run.startProxies()
	var flows []flow
	names := listNodeNames(run.readManifest().Nodes)
	for index := 0; index < len(names); index += 2 {
		flows = append(flows, listAllFlows(names[index], names[(index+1)%len(names)])...)
	}
	run.network.setBlockedFlows(flows)
	run.runAdminCommand("scrub", "--wait", "--timeout", "45s")
	run.network.setBlockedFlows(nil)
	run.verifyObjects(run.objects)
}

// A write needs all 9 nodes, so neither end of the link can be excluded.
func TestSweepFinishesAlthoughTheRootLeaderCannotReachANode(t *testing.T) {
	cluster := startFaultCluster(t, "--nodes", "9", "--racks", "9", "--profile", "6+3", "--tablets", "1",
		"--repair-delay", "1h")
	run := newFaultRun(cluster, erasure.Nested, []int64{12 * mebibyte})
	run.runAdminCommand("gc", "--wait")
	run.startProxies()
	tablets := run.getStatus().Tablets
	names := slices.DeleteFunc(run.listChunkNodes(), func(name string) bool {
		return name == tablets[0].Leader || name == tablets[1].Leader
	})
	run.network.setBlockedFlows(listAllFlows(tablets[0].Leader, names[0]))
	run.runAdminCommand("gc", "--wait")
	run.network.setBlockedFlows(nil)
	run.verifyObjects(run.objects)
}

// detectionDuration exceeds the time in which the root marks an unreachable node down.
const detectionDuration = 10 * time.Second

func (run *faultRun) listNodesInState(state string) (names []string) {
	for _, node := range run.getStatus().Nodes {
		if node.State == state {
			names = append(names, node.Name)
		}
	}
	return names
}

// The leader keeps its quorum, and all other nodes reach each other.
func TestNodesThatOnlyRootLeaderCannotReachStayUp(t *testing.T) {
	run := newFaultRun(startFaultCluster(t, "--nodes", "22", "--tablets", "1", "--repair-delay", "1h"), erasure.Nested,
		[]int64{mebibyte})
	run.startProxies()
	leader, rootMembers := run.findLeader(true), run.getStatus().Tablets[0].Members
	peers := run.listShuffledNodes(func(node devcluster.Node) bool {
		return !slices.Contains(rootMembers, node.Name)
	})[:10]
	var flows []flow
	for _, peer := range peers {
		flows = append(flows, listAllFlows(leader.Name, peer.Name)...)
	}
	run.network.setBlockedFlows(flows)
	time.Sleep(detectionDuration)
	run.verifyAvailability([]devcluster.Node{leader}, "during/")
	require.Subset(t, run.listNodesInState("up"), listNodeNames(peers))
	run.network.setBlockedFlows(nil)
	run.waitUntilHealthy()
}

func TestPausedNodeKeepsItsEpochAndRestartedNodeDoesNot(t *testing.T) {
	run := newFaultRun(startFaultCluster(t, "--tablets", "1", "--repair-delay", "1h"), erasure.Nested,
		[]int64{mebibyte})
	getMap := run.newMapGetter()
	nodes := run.listShuffledNodes(func(node devcluster.Node) bool { return node.S3Address == "" })[:2]
	pausedName, restartedName := nodes[0].Name, nodes[1].Name
	listEpochs := func() map[string]uint64 {
		epochs := map[string]uint64{}
		for _, node := range getMap().Nodes {
			epochs[node.Name] = node.Epoch
		}
		return epochs
	}
	expected := listEpochs()
	require.NoError(t, run.control.PauseNodes(pausedName))
	require.NoError(t, run.control.KillNodes(restartedName))
	waitUntil(t, "both nodes are down", func() bool { return len(run.listNodesInState("down")) == len(nodes) })
	require.NoError(t, run.control.ResumeNodes(pausedName))
	run.restartNodes([]string{restartedName})
	waitUntil(t, "both nodes are up", func() bool { return len(run.listNodesInState("down")) == 0 })
	expected[restartedName]++
	require.Equal(t, expected, listEpochs())
	run.waitUntilHealthy()
	run.verifyObjects(run.objects)
}
