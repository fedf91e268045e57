package test

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

// routeRecoveryTimeout is how long a gateway may still refuse requests after its partition has ended: it has to
// time out the probes that were lost.
const routeRecoveryTimeout = 2 * time.Second

// firstParityPattern captures the tablet and volume number in the name of a parity shard that covers slot 0.
var firstParityPattern = regexp.MustCompile(`^(\d+-\d+p?)-\d+-p\d-00-`)

// networkFault blocks flows between each of some faulty nodes and each of their peers.
type networkFault struct {
	name        string
	selectNodes func(run *faultRun, roundIndex int) (faultyNodes, peers []devcluster.Node)
	listFlows   func(faultyName, peerName string) []flow
}

// nodePartitions separate 3 nodes from all others. Their gateways may refuse requests.
var nodePartitions = []networkFault{
	{"full partition", selectPartitionedNodes, listAllFlows},
	{"no inbound connections", selectPartitionedNodes, func(faultyName, peerName string) []flow { return listDialFlows(peerName, faultyName) }},
	{"no outbound connections", selectPartitionedNodes, listDialFlows},
	{"lost replies", selectPartitionedNodes, func(faultyName, peerName string) []flow {
		return []flow{{faultyName, peerName, true}, {peerName, faultyName, true}}
	}},
}

// linkCuts leave every node connected to most others, so no gateway may refuse a request.
var linkCuts = []networkFault{
	{"gateway and 3 storage nodes", selectGatewayLinks, listAllFlows},
	{"tablet leader and 3 storage nodes", selectTabletLeaderLinks, listAllFlows},
	{"root leader and a rack", selectRootLeaderLinks, listAllFlows},
	{"two storage nodes", selectStorageLink, listAllFlows},
}

func TestWavesFinishDuringNetworkFaults(t *testing.T) {
	// The cap is 1.25 MB/s per node, so that each fault interrupts the builds of a small split.
	cluster := startFaultCluster(t, "--chunk-size", "256KiB", "--tablets", "1", "--garbage-delay", "1s", "--repair-delay", "1s", "--conversion-cap", "0.1%")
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
	run := newFaultRun(startFaultCluster(t, "--chunk-size", "64KiB", "--repair-delay", "1s"), erasure.Nested, []int64{mebibyte})
	run.startProxies()
	gateways, peers := selectGatewayLinks(run, 0)
	client := run.newGatewayClient("http://" + gateways[0].S3Address)
	traffic := client.StartTraffic(t.Context(), workload.TrafficOptions{
		Seed: *faultSeed, WorkerCount: 4, KeyCount: 32, RequestInterval: 50 * time.Millisecond, MaxObjectSize: 256 * kibibyte,
	})
	t.Cleanup(traffic.StopWorkers)
	run.injectNetworkFault(0, linkCuts[0], gateways, peers, func() {
		waitUntil(t, "the gateway counts as down", func() bool {
			return slices.ContainsFunc(run.getStatus().Nodes, func(node admin.NodeStatus) bool { return node.Name == gateways[0].Name && node.State != "up" })
		})
		run.convertAndWait("12+3")
		require.GreaterOrEqual(t, run.getStatus().LogicalBytesByProfile["12+3"], sumSizes(run.objects))
	})
	run.verifyTraffic(traffic)
	waitUntil(t, "the policy merges the later volumes", func() bool { return run.getStatus().LogicalBytesOffPolicy == 0 })
	run.verifyObjects(run.objects)
}

// The object tablet keeps its quorum and the root loses its own, so no node is marked down.
func TestSilentNodesBeyondToleranceGiveServiceUnavailable(t *testing.T) {
	run := newFaultRun(startFaultCluster(t, "--racks", "3", "--tablets", "1", "--repair-delay", "1h"), erasure.Nested, []int64{3 * mebibyte})
	var members, shared []string
	waitUntil(t, "6 voters of the object tablet are no members of the root", func() bool {
		tablets := run.getStatus().Tablets
		members = slices.DeleteFunc(tablets[1].Members, func(name string) bool { return slices.Contains(tablets[0].Members, name) })
		shared = slices.DeleteFunc(run.getStatus().Tablets[1].Members, func(name string) bool { return slices.Contains(members, name) })
		return len(members) == 6 && len(shared) == 6 && tablets[1].CurrentVoterCount == 12
	})
	gateways, _ := selectGatewayLinks(run, 0)
	client, runningNames := run.newGatewayClient("http://"+gateways[0].S3Address), []string{gateways[0].Name, run.findLeader(false).Name}
	run.addObjects(client, "before/")
	runningNames = append(runningNames, members...)
	if !slices.ContainsFunc(shared, func(name string) bool { return slices.Contains(runningNames, name) }) {
		runningNames = append(runningNames, shared[0])
	}
	silentNames := listNodeNames(run.listShuffledNodes(func(node devcluster.Node) bool { return !slices.Contains(runningNames, node.Name) }))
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

// runNetworkRound starts a wave to profile, and injects fault during it.
func (run *faultRun) runNetworkRound(index int, fault networkFault, profile string) {
	faultyNodes, peers := fault.selectNodes(run, index)
	run.startWave(index, profile)
	// Some faults end before they are detected, and some last until the wave has finished.
	endTime, awaitsWave := time.Now().Add(time.Duration(run.random.Int64N(int64(4*faultRepairDelay)))), run.random.IntN(3) == 0
	run.injectNetworkFault(index, fault, faultyNodes, peers, func() {
		if time.Sleep(time.Until(endTime)); awaitsWave {
			run.logEvent("waiting for the wave")
			run.convertAndWait(profile)
		}
	})
}

// injectNetworkFault blocks the flows of fault, verifies that reads and writes succeed, and unblocks them after waitForEnd.
func (run *faultRun) injectNetworkFault(roundIndex int, fault networkFault, faultyNodes, peers []devcluster.Node, waitForEnd func()) {
	var flows []flow
	for _, faultyNode := range faultyNodes {
		for _, peer := range peers {
			flows = append(flows, fault.listFlows(faultyNode.Name, peer.Name)...)
		}
	}
	var partitionedNodes []devcluster.Node
	if len(peers) > maxFaultyNodeCount {
		partitionedNodes = faultyNodes
	}
	run.logEvent("round %d: %s: %v and %v", roundIndex, fault.name, listNodeNames(faultyNodes), listNodeNames(peers))
	startTime := time.Now()
	run.network.setBlockedFlows(flows)
	run.verifyAvailability(partitionedNodes, fmt.Sprintf("during/%d/", roundIndex))
	waitForEnd()
	run.network.setBlockedFlows(nil)
	run.logEvent("the network fault has ended")
	if slices.ContainsFunc(partitionedNodes, func(node devcluster.Node) bool { return node.S3Address != "" }) {
		time.Sleep(routeRecoveryTimeout)
		run.recordOutages(partitionedNodes, startTime, time.Now())
	}
}

// listDialFlows returns both directions of the connections from dialerName to listenerName.
func listDialFlows(dialerName, listenerName string) []flow {
	return []flow{{dialerName, listenerName, false}, {dialerName, listenerName, true}}
}

func listAllFlows(faultyName, peerName string) []flow {
	return append(listDialFlows(faultyName, peerName), listDialFlows(peerName, faultyName)...)
}

// listShuffledNodes returns the nodes for which isSelected holds, in random order.
func (run *faultRun) listShuffledNodes(isSelected func(devcluster.Node) bool) []devcluster.Node {
	nodes := run.readManifest().Nodes
	run.random.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	return slices.DeleteFunc(nodes, func(node devcluster.Node) bool { return !isSelected(node) })
}

func (run *faultRun) listOtherNodes(excludedNodes ...devcluster.Node) []devcluster.Node {
	return run.listShuffledNodes(func(node devcluster.Node) bool { return !slices.Contains(listNodeNames(excludedNodes), node.Name) })
}

// findLeader returns the leader of the root tablet, or of another one.
func (run *faultRun) findLeader(isRoot bool) devcluster.Node {
	var leaders []devcluster.Node
	waitUntil(run.t, "the tablet has a leader", func() bool {
		for _, tablet := range run.getStatus().Tablets {
			if (tablet.ID == uint32(metadata.RootTablet)) == isRoot {
				leaders = append(leaders, run.listShuffledNodes(func(node devcluster.Node) bool { return node.Name == tablet.Leader })...)
			}
		}
		return len(leaders) > 0
	})
	return leaders[0]
}

func selectPartitionedNodes(run *faultRun, roundIndex int) (faultyNodes, peers []devcluster.Node) {
	faultyNodes = run.selectNodes(roundIndex)
	return faultyNodes, run.listOtherNodes(faultyNodes...)
}

func selectGatewayLinks(run *faultRun, _ int) (faultyNodes, peers []devcluster.Node) {
	gateways := run.listShuffledNodes(func(node devcluster.Node) bool { return node.S3Address != "" })
	return gateways[:1], run.listOtherNodes(gateways...)[:maxFaultyNodeCount]
}

func selectTabletLeaderLinks(run *faultRun, _ int) (faultyNodes, peers []devcluster.Node) {
	leader := run.findLeader(false)
	return []devcluster.Node{leader}, run.listOtherNodes(leader)[:maxFaultyNodeCount]
}

func selectRootLeaderLinks(run *faultRun, _ int) (faultyNodes, peers []devcluster.Node) {
	leader := run.findLeader(true)
	rack := run.listShuffledNodes(func(node devcluster.Node) bool { return node.Rack != leader.Rack })[0].Rack
	return []devcluster.Node{leader}, run.listShuffledNodes(func(node devcluster.Node) bool { return node.Rack == rack })
}

// selectStorageLink returns the nodes of two parity shards of one volume, which exchange data in its split.
func selectStorageLink(run *faultRun, _ int) (faultyNodes, peers []devcluster.Node) {
	nodesByVolume := map[string][]devcluster.Node{}
	var largestVolume string
	var largestSize int64
	for _, node := range run.readManifest().Nodes {
		for _, file := range listShardFiles(run.t, node) {
			match := firstParityPattern.FindStringSubmatch(filepath.Base(file.path))
			if match == nil || slices.Contains(listNodeNames(nodesByVolume[match[1]]), node.Name) {
				continue
			}
			nodesByVolume[match[1]] = append(nodesByVolume[match[1]], node)
			if len(nodesByVolume[match[1]]) > 1 && file.status.Blocks > largestSize {
				largestVolume, largestSize = match[1], file.status.Blocks
			}
		}
	}
	require.NotEmpty(run.t, largestVolume, "no volume has two parity shards")
	return nodesByVolume[largestVolume][:1], nodesByVolume[largestVolume][1:2]
}
