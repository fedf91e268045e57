package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

// testProbe takes probeTimeout, and is answered if failure is nil.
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
		"failed disk":                        {[]testProbe{{"a", 0, diskFailure}}, cluster.NodeDown},
		"unreachable from one machine":       {[]testProbe{{"a", 0, unreachable}, {"a", 3, unreachable}, {"a", 100, unreachable}}, cluster.NodeUp},
		"unreachable from two machines":      {[]testProbe{{"a", 0, unreachable}, {"b", 1, unreachable}}, cluster.NodeDown},
		"overlapping resets":                 {[]testProbe{{"a", 0, reset}, {"b", 1, reset}}, cluster.NodeUp},
		"consecutive resets":                 {[]testProbe{{"a", 0, reset}, {"b", 3, reset}}, cluster.NodeDown},
		"answer to the witness":              {[]testProbe{{"a", 0, reset}, {"b", 3, nil}, {"a", 4, reset}, {"a", 7, reset}}, cluster.NodeUp},
		"failure that precedes a new answer": {[]testProbe{{"a", 5, nil}, {"b", 4, unreachable}, {"c", 4, unreachable}}, cluster.NodeUp},
		"late answer":                        {[]testProbe{{"a", 1, unreachable}, {"b", 2, unreachable}, {"c", 0, nil}}, cluster.NodeUp},
		"repair delay at both machines":      {[]testProbe{{"a", 0, unreachable}, {"b", 0, unreachable}, {"a", 60, unreachable}, {"b", 60, unreachable}}, cluster.NodeLost},
		"repair delay at one machine":        {[]testProbe{{"a", 0, unreachable}, {"b", 0, unreachable}, {"a", 60, unreachable}, {"a", 90, unreachable}}, cluster.NodeDown},
		"answer to another call": {
			[]testProbe{{"a", 0, unreachable}, {"b", 0, unreachable}, {"a", 30, answeredPing}, {"b", 80, unreachable}, {"a", 80, unreachable}}, cluster.NodeDown,
		},
	} {
		var seen observation
		for _, entry := range testCase.probes {
			result := probeResult{Failure: entry.failure, Duration: probeTimeout}
			if entry.failure == nil {
				result.Reply = &ProbeReply{}
			}
			seen.addResult(entry.from, time.Unix(int64(entry.startSecond), 0), result)
		}
		require.Equal(t, testCase.expected, seen.applyEvidence(cluster.Node{State: cluster.NodeUp, Epoch: 1}, repairDelay).State, name)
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
		next := applyInfo(cluster.Node{NodeInfo: recorded, State: testCase.state, Epoch: 3}, testCase.info)
		require.Equal(t, cluster.NodeUp, next.State, name)
		require.Equal(t, testCase.expectedEpoch, next.Epoch, name)
		require.Equal(t, testCase.expectedGeneration, next.GetGeneration(), name)
	}
}

func TestRestoreGivesRunningNodesNewEpochs(t *testing.T) {
	info := cluster.NodeInfo{ID: 1, Name: "n1", Incarnation: 7}
	leader := tablettest.StartLeader(t)
	backup := cluster.Delta{Config: &cluster.Config{Settings: metadata.NewDefaultSettings()}, Nodes: []cluster.Node{{NodeInfo: info, State: cluster.NodeUp, Epoch: 3}}}
	_, err := finishRestore(t.Context(), leader, tablet.RequestID{}, RestoredMap{backup, []cluster.NodeInfo{info}})
	require.NoError(t, err)
	restored, err := newMapStore().viewMap(t.Context(), leader)
	require.NoError(t, err)
	require.EqualValues(t, 4, restored.Nodes[info.ID].Epoch)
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
		candidates = append(candidates, witnessCandidate{delegate: newDelegate(node.GetPeer()), machine: getMachine(id), isResponsive: id != 3})
	}
	witness, exists := selectWitness(candidates, clusterMap.Nodes[4], getMachine(1), "")
	require.True(t, exists)
	require.EqualValues(t, 3, witness.ID)
}

func TestNodesOfFailedDelegateMoveToTheirSecondary(t *testing.T) {
	const serverCount, nodeCount = 33, 3960
	var seeds []string
	var delegates delegateSet
	for index := range serverCount {
		seeds = append(seeds, fmt.Sprintf("10.0.%d.1:7100", index))
		delegates = append(delegates, newDelegate(topology.Peer{ID: topology.NodeID(index + 1), Address: seeds[index]}))
	}
	groupSizes := map[topology.Peer]int{}
	for index := range nodeCount {
		node := cluster.Node{NodeInfo: cluster.NodeInfo{Address: fmt.Sprintf("10.1.%d.%d:%d", index%33, index/132, 7100+index/33%4)}}
		primary, secondary := delegates.selectDelegates(node)
		groupSizes[primary]++
		require.Equal(t, []string{primary.Address, secondary.Address}, RankSeeds(node.Address, seeds)[:2])
		expected := primary
		if primary == delegates[0].peer {
			expected = secondary
		}
		afterFailure, _ := delegates[1:].selectDelegates(node)
		require.Equal(t, expected, afterFailure)
	}
	for _, entry := range delegates {
		require.InEpsilon(t, nodeCount/serverCount, groupSizes[entry.peer], 0.3)
	}
}

func TestWaveCountersSpanRestarts(t *testing.T) {
	newReply := func(incarnation uint64, sentBytes, receivedBytes int64) *ProbeReply {
		traffic := ClassTraffic{Conversion: volumemeta.Traffic{NetworkBytes: sentBytes}, ConversionReceivedBytes: receivedBytes}
		return &ProbeReply{Info: cluster.NodeInfo{Incarnation: incarnation}, Traffic: traffic}
	}
	clusterMap := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{1: {NodeInfo: cluster.NodeInfo{Name: "n1"}}, 2: {NodeInfo: cluster.NodeInfo{Name: "n2"}}}}
	counters := newWaveCounters(clusterMap, map[topology.NodeID]*ProbeReply{1: newReply(7, 1000, 0), 2: newReply(8, 0, 1000)})
	counters.addReplies(map[topology.NodeID]*ProbeReply{1: newReply(7, 1010, 0), 2: newReply(8, 0, 1010)})
	counters.addReplies(map[topology.NodeID]*ProbeReply{1: newReply(7, 1010, 0), 2: newReply(9, 30, 0)})
	require.EqualValues(t, 40, counters.Measured.Conversion.NetworkBytes)
	expected := NodeLoad{BusiestName: "n2", Busiest: volumemeta.Traffic{NetworkBytes: 40}, Mean: volumemeta.Traffic{NetworkBytes: 25}, NodeCount: 2}
	require.Equal(t, expected, counters.getNodeLoad(clusterMap))
}
