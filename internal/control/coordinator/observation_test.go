package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
)

func TestObservationVerdict(t *testing.T) {
	type probe struct {
		prober      topology.NodeID
		startSecond int
		failure     *probeFailure
	}
	timeout, refusal := &probeFailure{Reason: cluster.NoAnswer}, &probeFailure{Reason: cluster.NoAnswer, IsConclusive: true}
	for name, testCase := range map[string]struct {
		probes []probe
		isDown bool
	}{
		"refusal":                            {[]probe{{1, 0, refusal}}, true},
		"overlapping timeouts":               {[]probe{{0, 0, timeout}, {0, 1, timeout}}, false},
		"consecutive timeouts":               {[]probe{{0, 0, timeout}, {0, 3, timeout}}, true},
		"timeouts at one delegate":           {[]probe{{1, 0, timeout}, {1, 3, timeout}, {1, 6, timeout}}, false},
		"overlapping at two delegates":       {[]probe{{1, 0, timeout}, {2, 1, timeout}}, false},
		"consecutive at two delegates":       {[]probe{{1, 0, timeout}, {2, 3, timeout}}, true},
		"answer at the secondary delegate":   {[]probe{{1, 0, timeout}, {2, 3, nil}, {1, 4, timeout}, {1, 7, timeout}}, false},
		"failure that precedes a new answer": {[]probe{{1, 5, nil}, {2, 4, refusal}}, false},
	} {
		var seen observation
		for _, entry := range testCase.probes {
			result := probeResult{Failure: entry.failure, Duration: probeTimeout}
			if entry.failure == nil {
				result.Reply = &ProbeReply{}
			}
			seen.addResult(entry.prober, time.Unix(int64(entry.startSecond), 0), result)
		}
		require.Equal(t, testCase.isDown, seen.isDown, name)
	}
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
		traffic := ClassTraffic{Conversion: metadata.Traffic{NetworkBytes: sentBytes}, ConversionReceivedBytes: receivedBytes}
		return &ProbeReply{Info: cluster.NodeInfo{Incarnation: incarnation}, Traffic: traffic}
	}
	clusterMap := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{1: {NodeInfo: cluster.NodeInfo{Name: "n1"}}, 2: {NodeInfo: cluster.NodeInfo{Name: "n2"}}}}
	counters := newWaveCounters(clusterMap, map[topology.NodeID]*ProbeReply{1: newReply(7, 1000, 0), 2: newReply(8, 0, 1000)})
	counters.addReplies(map[topology.NodeID]*ProbeReply{1: newReply(7, 1010, 0), 2: newReply(8, 0, 1010)})
	counters.addReplies(map[topology.NodeID]*ProbeReply{1: newReply(7, 1010, 0), 2: newReply(9, 30, 0)})
	require.EqualValues(t, 40, counters.Measured.Conversion.NetworkBytes)
	expected := NodeLoad{BusiestName: "n2", Busiest: metadata.Traffic{NetworkBytes: 40}, Mean: metadata.Traffic{NetworkBytes: 25}, NodeCount: 2}
	require.Equal(t, expected, counters.getNodeLoad(clusterMap))
}
