package liveness

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
)

// testProbe takes ProbeTimeout, and is answered if failure is nil.
type testProbe struct {
	from        machine
	startSecond int
	failure     *probeFailure
}

var (
	resetFailure       = &probeFailure{Reason: cluster.NoAnswer}
	unreachableFailure = &probeFailure{Reason: cluster.NoAnswer, IsConclusive: true}
	diskFailure        = &probeFailure{Reason: cluster.DiskFailed, IsConclusive: true}
)

func TestObservationVerdict(t *testing.T) {
	const repairDelay = time.Minute
	reset, unreachable := resetFailure, unreachableFailure
	answeredPing := &probeFailure{Reason: cluster.NoAnswer, IsConclusive: true, AnswerAge: 5 * time.Second}
	for name, testCase := range map[string]struct {
		probes   []testProbe
		expected cluster.NodeState
	}{
		"failed disk": {[]testProbe{{"a", 0, diskFailure}}, cluster.NodeDown},
		"unreachable from one machine": {
			[]testProbe{{"a", 0, unreachable}, {"a", 3, unreachable}, {"a", 100, unreachable}}, cluster.NodeUp,
		},
		"unreachable from two machines": {
			[]testProbe{{"a", 0, unreachable}, {"b", 1, unreachable}}, cluster.NodeDown,
		},
		"overlapping resets": {[]testProbe{{"a", 0, reset}, {"b", 1, reset}}, cluster.NodeUp},
		"consecutive resets": {[]testProbe{{"a", 0, reset}, {"b", 3, reset}}, cluster.NodeDown},
		"answer to the witness": {
			[]testProbe{{"a", 0, reset}, {"b", 3, nil}, {"a", 4, reset}, {"a", 7, reset}}, cluster.NodeUp,
		},
		"failure that precedes a new answer": {
			[]testProbe{{"a", 5, nil}, {"b", 4, unreachable}, {"c", 4, unreachable}}, cluster.NodeUp,
		},
		"late answer": {
			[]testProbe{{"a", 1, unreachable}, {"b", 2, unreachable}, {"c", 0, nil}}, cluster.NodeUp,
		},
		"repair delay at both machines": {
			[]testProbe{{"a", 0, unreachable}, {"b", 0, unreachable}, {"a", 60, unreachable}, {"b", 60, unreachable}},
			cluster.NodeLost,
		},
		"repair delay at one machine": {
			[]testProbe{{"a", 0, unreachable}, {"b", 0, unreachable}, {"a", 60, unreachable}, {"a", 90, unreachable}},
			cluster.NodeDown,
		},
		"answer to another call": {
			[]testProbe{
				{"a", 0, unreachable}, {"b", 0, unreachable}, {"a", 30, answeredPing}, {"b", 80, unreachable},
				{"a", 80, unreachable},
			},
			cluster.NodeDown,
		},
	} {
		var seen observation
		for _, entry := range testCase.probes {
			result := probeResult{Failure: entry.failure, Duration: ProbeTimeout}
			if entry.failure == nil {
				result.Reply = &ProbeReply{}
			}
			seen.addResult(entry.from, time.Unix(int64(entry.startSecond), 0), result)
		}
		require.Equal(t, testCase.expected,
			seen.applyEvidence(cluster.Node{State: cluster.NodeUp, Epoch: 1}, repairDelay, release.Level5).State, name)
	}
}

func TestEpochRisesOnlyAfterRestartOrFailedDiskCheck(t *testing.T) {
	recorded := cluster.NodeInfo{Incarnation: 7}
	for name, testCase := range map[string]struct {
		state                             cluster.NodeState
		info                              cluster.NodeInfo
		expectedEpoch, expectedGeneration uint64
	}{
		"still up":                   {cluster.NodeUp, recorded, 3, 3},
		"was down":                   {cluster.NodeDown, recorded, 3, 4},
		"was lost":                   {cluster.NodeLost, recorded, 3, 4},
		"was replaced":               {cluster.NodeReplaced, recorded, 4, 4},
		"restarted while down":       {cluster.NodeDown, cluster.NodeInfo{Incarnation: 8}, 4, 4},
		"restarted between probes":   {cluster.NodeUp, cluster.NodeInfo{Incarnation: 8}, 4, 4},
		"unreported failure of disk": {cluster.NodeUp, cluster.NodeInfo{Incarnation: 7, DiskFailureCount: 1}, 4, 4},
	} {
		next := mapstore.ApplyInfo(cluster.Node{NodeInfo: recorded, State: testCase.state, Epoch: 3}, testCase.info, release.Level5)
		require.Equal(t, cluster.NodeUp, next.State, name)
		require.Equal(t, testCase.expectedEpoch, next.Epoch, name)
		require.Equal(t, testCase.expectedGeneration, next.GetGeneration(), name)
	}
}

func TestWitnessIsOnAnotherMachine(t *testing.T) {
	clusterMap := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{}}
	for index, address := range []string{"10.0.0.1:1", "10.0.0.1:2", "10.0.0.2:1", "10.0.0.3:1"} {
		id := topology.NodeID(index + 1)
		clusterMap.Nodes[id] = cluster.Node{NodeInfo: cluster.NodeInfo{ID: id, Address: address}}
	}
	getMachine := newMachineLookup(clusterMap)
	var candidates []witnessCandidate
	for id, node := range clusterMap.Nodes {
		candidates = append(candidates,
			witnessCandidate{Delegate: NewDelegate(node.GetPeer()), machine: getMachine(id), isResponsive: id != 3})
	}
	witness, exists := selectWitness(candidates, clusterMap.Nodes[4], getMachine(1), "")
	require.True(t, exists)
	require.EqualValues(t, 3, witness.ID)
}

func TestNodesOfFailedDelegateMoveToTheirSecondary(t *testing.T) {
	const serverCount, nodeCount = 33, 3960
	var seeds []string
	var delegates Delegates
	for index := range serverCount {
		seeds = append(seeds, fmt.Sprintf("10.0.%d.1:7100", index))
		delegates = append(delegates, NewDelegate(topology.Peer{ID: topology.NodeID(index + 1), Address: seeds[index]}))
	}
	groupSizes := map[topology.Peer]int{}
	for index := range nodeCount {
		node := cluster.Node{
			NodeInfo: cluster.NodeInfo{Address: fmt.Sprintf("10.1.%d.%d:%d", index%33, index/132, 7100+index/33%4)},
		}
		primary, secondary := delegates.SelectDelegates(node)
		groupSizes[primary]++
		require.Equal(t, []string{primary.Address, secondary.Address}, RankSeeds(node.Address, seeds)[:2])
		expected := primary
		if primary == delegates[0].peer {
			expected = secondary
		}
		afterFailure, _ := delegates[1:].SelectDelegates(node)
		require.Equal(t, expected, afterFailure)
	}
	for _, entry := range delegates {
		require.InEpsilon(t, nodeCount/serverCount, groupSizes[entry.peer], 0.3)
	}
}

func TestReportOmitsTheLastReplyOfRemovedNodes(t *testing.T) {
	const upID, replacedID, unlistedID topology.NodeID = 1, 2, 3
	reply := &ProbeReply{Disk: DiskReport{IsSlow: true}, CertificateFailure: "expired"}
	m := &Monitor{
		observations: map[topology.NodeID]*observation{
			upID: {reply: reply}, replacedID: {reply: reply}, unlistedID: {reply: reply},
		},
	}
	clusterMap := &cluster.Map{
		Nodes: map[topology.NodeID]cluster.Node{
			upID: {State: cluster.NodeUp}, replacedID: {State: cluster.NodeReplaced},
		},
	}

	require.Equal(t, map[topology.NodeID]DiskReport{upID: reply.Disk}, m.ListDiskReports(clusterMap))
	require.Equal(t, map[topology.NodeID]string{upID: reply.CertificateFailure}, m.ListCertificateFailures(clusterMap))
}
