package test

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/devcluster"
	"restripe/internal/metadata"
)

// routeRecoveryTimeout is how long a gateway may still refuse requests after its partition has ended: it has to
// time out the probes that were lost.
const routeRecoveryTimeout = 2 * time.Second

// networkFault blocks flows between each of some faulty nodes and each of their peers.
type networkFault struct {
	name        string
	selectNodes func(run *faultRun, roundIndex int) (faultyNodes, peers []devcluster.Node)
	listFlows   func(faultyName, peerName string) []flow
}

// nodePartitions separate 3 nodes from all others. Their gateways may refuse requests.
var nodePartitions = []networkFault{
	{"full partition", selectPartitionedNodes, listAllFlows},
	{
		"no inbound connections", selectPartitionedNodes, func(faultyName, peerName string) []flow {
			return listDialFlows(peerName, faultyName)
		},
	},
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

// runNetworkRound starts a wave to profile, and injects fault during it.
func (run *faultRun) runNetworkRound(index int, fault networkFault, profile string) {
	faultyNodes, peers := fault.selectNodes(run, index)
	run.startWave(index, profile)
	// Some faults end before they are detected, and some last until the wave has finished.
	endTime := time.Now().Add(time.Duration(run.random.Int64N(int64(4 * faultRepairDelay))))
	awaitsWave := run.random.IntN(3) == 0
	run.injectNetworkFault(index, fault, faultyNodes, peers, func() {
		if time.Sleep(time.Until(endTime)); awaitsWave {
			run.logEvent("waiting for the wave")
			run.convertAndWait(profile)
		}
	})
}

// injectNetworkFault blocks the flows of fault, verifies that reads and writes succeed, and unblocks them after
// waitForEnd.
func (run *faultRun) injectNetworkFault(
	roundIndex int, fault networkFault, faultyNodes, peers []devcluster.Node, waitForEnd func(),
) {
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

// findLeader returns the leader of the root tablet, or of another one.
func (run *faultRun) findLeader(isRoot bool) devcluster.Node {
	var leaders []devcluster.Node
	waitUntil(run.t, "the tablet has a leader", func() bool {
		for _, tablet := range run.getStatus().Tablets {
			if (tablet.ID == uint32(metadata.RootTablet)) == isRoot {
				leaders = append(leaders, run.listShuffledNodes(func(node devcluster.Node) bool {
					return node.Name == tablet.Leader
				})...)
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
	return []devcluster.Node{leader}, run.listShuffledNodes(func(node devcluster.Node) bool {
		return node.Rack == rack
	})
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
